package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.MigrationPolicy.Decision;
import io.beacon.coordinator.policy.PlacementCost.Role;
import io.beacon.coordinator.policy.SurgeDetector.State;
import io.beacon.runtime.PeerLiveness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One evaluation of the policy: each pair with a reason to move does so if that lowers its cost. */
final class MigrationRound {
    /** A hot pair displaces a spare's pair whose expected demand is lower by this factor. */
    private static final int DISPLACEMENT_FACTOR = 2;

    private static final double MAX_RETURN_DELAYED_FRACTION = 0.3;

    private final PolicySettings settings;
    private final PlacementPlan plan;
    private final IntFunction<PairHistory> histories;
    private final Explanations explanations;
    private final long nowNanos;
    private final List<Decision> decisions = new ArrayList<>();
    private long remainingCount;

    MigrationRound(
            PolicySettings settings,
            PlacementPlan plan,
            IntFunction<PairHistory> histories,
            Explanations explanations,
            long nowNanos) {
        this.explanations = explanations;
        this.settings = settings;
        this.plan = plan;
        this.histories = histories;
        this.nowNanos = nowNanos;
        remainingCount = settings.maxConcurrentMigrationCount()
                - plan.partitions.values().stream()
                        .mapToLong(partition -> partition.leavingCount)
                        .sum();
    }

    /** With automatic false, it decides only the migrations of drains. */
    List<Decision> decideMigrations(boolean automatic) {
        List<PairLoad> candidates = plan.pairs.values().stream()
                .filter(pair -> findTrigger(pair, automatic) != null)
                .sorted(Comparator.comparingDouble(this::computePriority).reversed())
                .toList();
        for (PairLoad pair : candidates) {
            Trigger trigger = Objects.requireNonNull(findTrigger(pair, automatic));
            if (trigger == Trigger.OVERLOAD && isSaturationEnding(getSource(pair))) {
                continue;
            }
            boolean urgent = (trigger == Trigger.SURGE || trigger == Trigger.OVERLOAD)
                    && !getSource(pair).lacksMemoryFor(pair);
            if ((!urgent && getSource(pair).leavingCount > 0) || !isMovable(pair)) {
                continue;
            }
            Role role = Role.getOwnerRole(pair);
            PlannedPartition target = plan.findTarget(pair, role, createTargetFilter(pair, role, trigger));
            if (target != null && (urgent || target.arrivingCount == 0)) {
                addDecision(pair, target, trigger);
            } else if (target == null && trigger == Trigger.SURGE) {
                displaceSmallerPair(pair);
            }
        }
        return decisions;
    }

    /** Returns null if the pair has no reason to move. */
    private @Nullable Trigger findTrigger(PairLoad pair, boolean automatic) {
        PlannedPartition source = plan.findOwner(pair);
        if (source == null || pair.targetPartitionId() >= 0) {
            return null;
        }
        if (source.reported.draining()) {
            return Trigger.DRAIN;
        }
        if (!automatic || pair.pinned()) {
            return null;
        }
        if (source.lacksMemoryFor(pair)) {
            return Trigger.OVERLOAD;
        }
        if (pair.state() == State.SURGING) {
            return Trigger.SURGE;
        }
        if (pair.state() == State.COOL && pair.demand() > 1 && isOverloadLasting(source)) {
            return Trigger.OVERLOAD;
        }
        boolean returns = pair.state() == State.COOL
                && pair.ownerPartitionId() != pair.homePartitionId()
                && pair.coolNanos() >= getHistory(pair).getCoolDownNanos()
                && getHistory(pair).isSettled(nowNanos)
                && !getHistory(pair).isReturnHeld(nowNanos);
        return returns ? Trigger.RETURN : null;
    }

    /** A short saturation without a hot pair is usually a pause, or a checkpoint, and ends before any move would. */
    private boolean isOverloadLasting(PlannedPartition partition) {
        return partition.getThroughput().contended()
                || (partition.getThroughput().saturated() && partition.ownsHotPair);
    }

    /** Each further migration would slow those that end the saturation. A contention that remains is handled afterwards. */
    private boolean isSaturationEnding(PlannedPartition source) {
        return source.getThroughput().saturated()
                && plan.costs.estimateUtilization(source) < settings.overloadUtilization();
    }

    private Predicate<PlannedPartition> createTargetFilter(PairLoad pair, Role role, Trigger trigger) {
        PlannedPartition source = getSource(pair);
        PairHistory history = getHistory(pair);
        Predicate<PlannedPartition> filter = target -> !history.isExcluded(target.getId(), nowNanos);
        if (trigger == Trigger.DRAIN) {
            return filter;
        }
        if (source.lacksMemoryFor(pair)) {
            // A book returns no memory, so one that was once full exceeds its share on every partition.
            long requiredGrowthBytes = Math.min(
                    0,
                    source.computeGrowthBytes(0) + (long) ((PlacementCost.HYSTERESIS_FACTOR - 1) * pair.sizeBytes()));
            return filter.and(target -> target.computeGrowthBytes(pair.sizeBytes()) > requiredGrowthBytes);
        }
        long minGrowthBytes = Math.min(0, source.computeGrowthBytes(0));
        double sourceCost = plan.computeCost(pair, role, source);
        return filter.and(target -> target.computeGrowthBytes(pair.sizeBytes()) >= minGrowthBytes
                && (trigger != Trigger.RETURN || hasRecovered(target.reported, source.reported))
                && (source.getThroughput().saturated() || !history.isReversal(target.getId(), nowNanos))
                && !isAwaitedByLargerPair(target, pair)
                && !(trigger == Trigger.OVERLOAD && isReservedForStandby(target))
                && plan.computeCost(pair, role, target) * PlacementCost.HYSTERESIS_FACTOR < sourceCost);
    }

    /** A partition that lost its pairs for being slow looks idle afterwards. */
    private boolean hasRecovered(PartitionLoad partition, PartitionLoad source) {
        return partition.readyNanos() >= MILLISECONDS.toNanos(settings.coolDownMillis())
                && partition.throughput().delayedFraction() <= MAX_RETURN_DELAYED_FRACTION
                && partition.responseTimeNanos()
                        < Math.max(
                                PartitionLoad.MIN_SLOW_RESPONSE_NANOS,
                                PeerLiveness.SLOW_FACTOR * source.responseTimeNanos());
    }

    /** Cool pairs there would send the standby's pair elsewhere in its surge, by snapshot. They use another spare. */
    private boolean isReservedForStandby(PlannedPartition target) {
        return target.reported.spare()
                && target.standbyCount > 0
                && plan.partitions.values().stream()
                        .anyMatch(other ->
                                other.reported.spare() && !other.reported.draining() && other.standbyCount == 0);
    }

    /** A second pair on an occupied spare would keep a much busier pair from displacing the first. */
    private boolean isAwaitedByLargerPair(PlannedPartition target, PairLoad pair) {
        return target.reported.spare()
                && !target.pairs.isEmpty()
                && plan.partitions.values().stream()
                        .filter(partition -> !partition.reported.spare() && partition.pairs.size() > 1)
                        .flatMap(partition -> partition.pairs.stream())
                        .anyMatch(other -> other.state() == State.SURGING
                                && !other.pinned()
                                && other.demand() >= DISPLACEMENT_FACTOR * Math.max(pair.demand(), target.demand));
    }

    /** No single move lowers a cost while a small surge occupies the spare of a large one, so both pairs move. */
    private void displaceSmallerPair(PairLoad pair) {
        PlannedPartition source = getSource(pair);
        if (source.reported.spare() || source.demand == pair.demand() || remainingCount < 2) {
            return;
        }
        plan.partitions.values().stream()
                .filter(spare -> spare.reported.spare()
                        && !spare.reported.draining()
                        && !spare.getThroughput().overloaded()
                        && spare.pairs.size() == 1
                        && spare.expectedDemand * DISPLACEMENT_FACTOR <= pair.demand()
                        && spare.canHost(pair)
                        && !getHistory(pair).isExcluded(spare.getId(), nowNanos)
                        && isDisplaceable(spare.pairs.get(0)))
                .min(Comparator.comparingLong(spare -> spare.expectedDemand))
                .ifPresent(spare -> {
                    PairLoad occupant = spare.pairs.get(0);
                    PlannedPartition target = plan.findTarget(
                            occupant,
                            Role.getOwnerRole(occupant),
                            candidate -> !getHistory(occupant).isExcluded(candidate.getId(), nowNanos)
                                    && (candidate == source || candidate.demand + occupant.demand() < pair.demand()));
                    if (target != null) {
                        addDecision(occupant, target, Trigger.OVERLOAD);
                        addDecision(pair, spare, Trigger.SURGE);
                    }
                });
    }

    private boolean isDisplaceable(PairLoad pair) {
        return pair.targetPartitionId() < 0
                && !pair.pinned()
                && isMovable(pair)
                && getHistory(pair).hasStayed(MILLISECONDS.toNanos(settings.coolDownMillis()) / 2, nowNanos);
    }

    private boolean isMovable(PairLoad pair) {
        return remainingCount > 0
                && !getHistory(pair).isHeld(nowNanos)
                && decisions.stream().noneMatch(decision -> decision.pairId() == pair.pairId());
    }

    /** The pair that interferes most with its neighbors goes first. One that has just moved defers to them. */
    private double computePriority(PairLoad pair) {
        double interference = (double) pair.demand() * (getSource(pair).demand - pair.demand() + 1);
        return getHistory(pair).isSettled(nowNanos) ? interference : interference / 2;
    }

    private void addDecision(PairLoad pair, PlannedPartition target, Trigger trigger) {
        String explanation = explanations.explainMigration(pair, trigger, getSource(pair), target);
        decisions.add(new Decision(pair.pairId(), target.getId(), trigger, explanation));
        plan.movePair(pair, target);
        remainingCount--;
    }

    private PlannedPartition getSource(PairLoad pair) {
        return Objects.requireNonNull(plan.findOwner(pair));
    }

    private PairHistory getHistory(PairLoad pair) {
        return histories.apply(pair.pairId());
    }
}
