package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.MigrationPolicy.Decision;
import io.beacon.coordinator.policy.MoveBudget.Priority;
import io.beacon.coordinator.policy.SurgeDetector.State;
import io.beacon.runtime.PeerLiveness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One evaluation of the policy: a pair with a trigger moves if that has a gain, and the budget has a token for it. */
final class MigrationRound {
    /** What a migration is taken to cost, in time of a matching thread. */
    private static final long MOVE_COST_NANOS = MILLISECONDS.toNanos(50);

    /** A surge that has not repaid a move within this time is too small for a spare. Afterwards only an overload counts. */
    private static final long MAX_REPAYMENT_NANOS = SECONDS.toNanos(3);
    /** A hot pair with this share of its partition's demand does not wait until its move has repaid that cost. */
    private static final double DOMINANT_SHARE = 0.25;

    /** A hot pair displaces a spare's pair whose expected demand is lower by this factor. */
    private static final int DISPLACEMENT_FACTOR = 2;

    /** After this time on a spare, a pair's expected demand shows how large its surge is. */
    private static final long MIN_STAY_NANOS = SECONDS.toNanos(1);

    private final MigrationPolicy policy;
    private final PolicySettings settings;
    private final PlacementPlan plan;
    private final List<PairLoad> pairs;
    private final long nowNanos;
    private final List<Decision> decisions = new ArrayList<>();
    private final Set<Integer> movedPairIds = new HashSet<>();
    private long remainingCount;

    MigrationRound(
            MigrationPolicy policy, PolicySettings settings, PlacementPlan plan, List<PairLoad> pairs, long nowNanos) {
        this.policy = policy;
        this.settings = settings;
        this.plan = plan;
        this.pairs = pairs;
        this.nowNanos = nowNanos;
        remainingCount = settings.maxConcurrentMigrationCount()
                - plan.partitions.values().stream()
                        .filter(partition -> !partition.isEvacuating())
                        .mapToLong(partition -> partition.leavingCount)
                        .sum();
    }

    /** With automatic false, it decides only the migrations of drains. */
    List<Decision> decideMigrations(boolean automatic) {
        List<PairLoad> candidates = pairs.stream()
                .filter(pair -> findTrigger(pair, automatic) != null)
                .sorted(Comparator.comparingDouble(this::computeInterference).reversed())
                .toList();
        for (PairLoad pair : candidates) {
            // The moves so far may have removed the trigger.
            Trigger trigger = findTrigger(pair, automatic);
            if (trigger != null && getSource(pair).isEvacuating()) {
                evacuatePair(pair);
                continue;
            }
            if (trigger == null || !isMovable(pair) || countAvailableMoves(pair, trigger) == 0) {
                continue;
            }
            PlannedPartition target = plan.findTarget(pair, partition -> isValidTarget(pair, trigger, partition));
            if (target != null && canStartNow(pair, trigger, target)) {
                addDecision(pair, target, trigger, getPriority(pair, trigger));
            } else if (target == null && trigger == Trigger.SURGE) {
                displaceSmallerPair(pair);
            }
        }
        return decisions;
    }

    /** A handoff to a standby copies nothing, so all of them start at once. A snapshot needs the slow source's time. */
    private void evacuatePair(PairLoad pair) {
        PlannedPartition source = getSource(pair);
        if (!isMovable(pair) || !policy.evacuations.canMovePair(source.getId(), Priority.SURGE)) {
            return;
        }
        Predicate<PlannedPartition> hasGain = target -> !policy.isExcluded(pair.pairId(), target.getId(), nowNanos)
                && !policy.hasSlowerJournal(pair, target.getId())
                && !target.isReservedAgainst(pair)
                && !target.getThroughput().overloaded()
                && (target.pairCount == 0
                        || (target.demand + pair.demand()) / plan.costs.estimateCapacity(target)
                                <= settings.contentionUtilization());
        PlannedPartition target = plan.findTarget(
                pair, hasGain.and(other -> pair.getCopyState(other).isLoaded()));
        if (target == null && source.leavingCount < settings.maxConcurrentMigrationCount()) {
            target = plan.findTarget(pair, hasGain);
        }
        if (target != null) {
            policy.evacuations.recordMove(
                    source.getId(), Priority.SURGE, pair.pairId(), source.getId() == pair.homePartitionId());
            recordDecision(pair, target, Trigger.DRAIN);
        }
    }

    /** Returns null if the pair has no reason to move. */
    private @Nullable Trigger findTrigger(PairLoad pair, boolean automatic) {
        PlannedPartition source = plan.findOwner(pair);
        if (source == null || pair.targetPartitionId() >= 0) {
            return null;
        }
        if (source.reported.draining() || (automatic && source.isEvacuating())) {
            return Trigger.DRAIN;
        }
        if (!automatic || pair.pinned()) {
            return null;
        }
        if (source.lacksMemoryFor(pair)) {
            return Trigger.OVERLOAD;
        }
        long overloadedNanos = source.getThroughput().overloadedNanos();
        if (pair.state().isHot()) {
            long surgeNanos = pair.stateNanos() < MAX_REPAYMENT_NANOS ? pair.stateNanos() : 0;
            boolean due =
                    isDominant(pair) || isRepaid(pair, (double) pair.demand(), Math.max(surgeNanos, overloadedNanos));
            return pair.state() == State.SURGING && due ? Trigger.SURGE : null;
        }
        if (hasExcess(source) && isRepaid(pair, (double) pair.demand(), overloadedNanos)) {
            return Trigger.OVERLOAD;
        }
        long coolDownNanos = policy.getHistory(pair.pairId()).getCoolDownNanos();
        boolean returns = pair.ownerPartitionId() != pair.homePartitionId()
                && pair.stateNanos() >= coolDownNanos
                && policy.getHistory(pair.pairId()).hasStayed(coolDownNanos, nowNanos);
        return returns ? Trigger.RETURN : null;
    }

    /** Returns whether a demand of the pair has used more of its owner's time within durationNanos than a move costs. */
    private boolean isRepaid(PairLoad pair, double demand, long durationNanos) {
        return demand / plan.costs.estimateCapacity(getSource(pair)) * durationNanos >= MOVE_COST_NANOS;
    }

    private boolean isDominant(PairLoad pair) {
        return pair.demand()
                >= DOMINANT_SHARE * getSource(pair).reported.occupancy().demand();
    }

    /** Each further migration would slow those that end a saturation. A contention that remains is handled afterwards. */
    private boolean hasExcess(PlannedPartition source) {
        return source.getThroughput().overloaded()
                && source.demand / plan.costs.estimateCapacity(source)
                        > (source.getThroughput().saturated()
                                ? settings.overloadUtilization()
                                : settings.contentionUtilization());
    }

    private boolean isValidTarget(PairLoad pair, Trigger trigger, PlannedPartition target) {
        PlannedPartition source = getSource(pair);
        if (policy.isExcluded(pair.pairId(), target.getId(), nowNanos)) {
            return false;
        }
        if (trigger == Trigger.DRAIN) {
            return true;
        }
        long growthBytes = target.computeGrowthBytes(pair.sizeBytes());
        if (source.lacksMemoryFor(pair)) {
            // A book returns no memory, so one that was once full exceeds its share on every partition.
            long marginBytes = (long) ((PlacementCost.HYSTERESIS_FACTOR - 1) * pair.sizeBytes());
            return growthBytes > Math.min(0, source.computeGrowthBytes(0) + marginBytes);
        }
        if (growthBytes < Math.min(0, source.computeGrowthBytes(0))
                || plan.computeCost(pair, target) * PlacementCost.HYSTERESIS_FACTOR >= plan.computeCost(pair, source)) {
            return false;
        }
        if (trigger == Trigger.RETURN) {
            return hasRecovered(target.reported, source.reported)
                    && !policy.hasSlowerJournal(pair, target.getId())
                    && (isReturnPaid(pair)
                            ? target.getId() == pair.homePartitionId()
                            : isReturnWorthwhile(pair, source, target));
        }
        return (source.getThroughput().saturated() || !isReversal(pair, target))
                && !isAwaitedByLargerPair(target, pair)
                && !(trigger == Trigger.OVERLOAD && isReservedForStandby(target));
    }

    /** Moves that can wait run one at a time, except that a drain or its reversal sends several small pairs to a target that works. */
    private boolean canStartNow(PairLoad pair, Trigger trigger, PlannedPartition target) {
        boolean alone = getSource(pair).leavingCount == 0 && target.arrivingCount == 0;
        boolean joinsOthers =
                !pair.isLarge() && (target.arrivingCount == 0 || policy.isConfirmedTarget(target.getId()));
        return switch (trigger) {
            case DRAIN -> alone || joinsOthers;
            case RETURN -> alone || (isReturnPaid(pair) && joinsOthers);
            default -> alone || !getSource(pair).lacksMemoryFor(pair);
        };
    }

    private boolean isReturnPaid(PairLoad pair) {
        return policy.evacuations.isReturning(pair.pairId());
    }

    /** A return must help to free a spare, or even out the load by enough to repay it. */
    private boolean isReturnWorthwhile(PairLoad pair, PlannedPartition source, PlannedPartition target) {
        if (source.reported.spare() && source.pairCount <= settings.maxConcurrentMigrationCount()) {
            return true;
        }
        return (source.reported.spare() || target.demand + pair.usualDemand() < source.demand)
                && isRepaid(pair, pair.usualDemand(), Math.min(pair.stateNanos(), target.reported.readyNanos()));
    }

    /** A partition that lost its pairs for being slow looks idle afterwards. */
    private boolean hasRecovered(PartitionLoad partition, PartitionLoad source) {
        return partition.readyNanos() >= MILLISECONDS.toNanos(settings.coolDownMillis())
                && !partition.throughput().hasLastingDelay()
                && partition.responseTimeNanos()
                        < Math.max(
                                PartitionLoad.MIN_SLOW_RESPONSE_NANOS,
                                PeerLiveness.SLOW_FACTOR * source.responseTimeNanos());
    }

    private boolean isReversal(PairLoad pair, PlannedPartition target) {
        return policy.getHistory(pair.pairId()).isReversal(target.getId(), nowNanos);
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
                && target.pairCount > 0
                && plan.partitions.values().stream()
                        .anyMatch(other -> !other.reported.spare()
                                && other.pairCount > 1
                                && other.hotPairCount > 0
                                && other.reported.occupancy().largestSurgeDemand()
                                        >= DISPLACEMENT_FACTOR * Math.max(pair.demand(), target.demand));
    }

    /** No single move lowers a cost while a small surge occupies the spare of a large one, so both pairs move. */
    private void displaceSmallerPair(PairLoad pair) {
        PlannedPartition source = getSource(pair);
        if (source.reported.spare()
                || source.demand == pair.demand()
                || !isDominant(pair)
                || countAvailableMoves(pair, Trigger.SURGE) < 2) {
            return;
        }
        List<PairLoad> occupants = pairs.stream()
                .filter(occupant -> canDisplace(pair, occupant))
                .sorted(Comparator.comparingLong(PairLoad::expectedDemand))
                .toList();
        for (PairLoad occupant : occupants) {
            PlannedPartition target = plan.findTarget(
                    occupant,
                    candidate -> !policy.isExcluded(occupant.pairId(), candidate.getId(), nowNanos)
                            && !isReversal(occupant, candidate)
                            && !(candidate.reported.spare() && candidate.pairCount > 0)
                            && (candidate == source || candidate.demand + occupant.demand() < pair.demand()));
            if (target != null) {
                addDecision(occupant, target, Trigger.OVERLOAD, Priority.SURGE);
                addDecision(pair, getSource(occupant), Trigger.SURGE, Priority.SURGE);
                return;
            }
        }
    }

    private boolean canDisplace(PairLoad pair, PairLoad occupant) {
        PlannedPartition spare = plan.findOwner(occupant);
        return spare != null
                && spare.reported.spare()
                && spare.pairCount == 1
                && spare.acceptsMoves()
                && !spare.getThroughput().overloaded()
                && spare.expectedDemand * DISPLACEMENT_FACTOR <= pair.demand()
                && spare.canHost(pair)
                && (getSource(pair).getThroughput().saturated() || !isReversal(pair, spare))
                && !policy.isExcluded(pair.pairId(), spare.getId(), nowNanos)
                && occupant.targetPartitionId() < 0
                && !occupant.pinned()
                && isMovable(occupant)
                && policy.getHistory(occupant.pairId()).hasStayed(MIN_STAY_NANOS, nowNanos);
    }

    private boolean isMovable(PairLoad pair) {
        return !policy.getHistory(pair.pairId()).isHeld(nowNanos) && !movedPairIds.contains(pair.pairId());
    }

    private long countAvailableMoves(PairLoad pair, Trigger trigger) {
        Priority priority = getPriority(pair, trigger);
        return Math.max(
                0,
                priority == null
                        ? remainingCount
                        : Math.min(remainingCount, policy.budget.countAvailableMoves(priority)));
    }

    /** Returns null for a drain, which an operator or a quarantine requires, and for the return of an evacuated pair. */
    private @Nullable Priority getPriority(PairLoad pair, Trigger trigger) {
        return switch (trigger) {
            case DRAIN -> null;
            case RETURN -> isReturnPaid(pair) ? null : Priority.REBALANCE;
            default -> trigger == Trigger.SURGE && isDominant(pair) ? Priority.SURGE : Priority.RELIEF;
        };
    }

    /** The pair that interferes most with its neighbors goes first. One that has just moved defers to them. */
    private double computeInterference(PairLoad pair) {
        double interference = (double) pair.demand() * (getSource(pair).demand - pair.demand() + 1);
        PairHistory history = policy.getHistory(pair.pairId());
        return history.hasStayed(history.getCoolDownNanos(), nowNanos) ? interference : interference / 2;
    }

    private void addDecision(PairLoad pair, PlannedPartition target, Trigger trigger, @Nullable Priority priority) {
        if (priority == null || policy.budget.tryAcquireMove(priority)) {
            recordDecision(pair, target, trigger);
            remainingCount--;
        }
    }

    private void recordDecision(PairLoad pair, PlannedPartition target, Trigger trigger) {
        String explanation = policy.explanations.explainMigration(pair, trigger, getSource(pair), target);
        decisions.add(new Decision(pair.pairId(), target.getId(), trigger, explanation));
        movedPairIds.add(pair.pairId());
        plan.movePair(pair, target);
    }

    private PlannedPartition getSource(PairLoad pair) {
        return Objects.requireNonNull(plan.findOwner(pair));
    }
}
