package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.SurgeDetector.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which pairs move where, as docs/migration-policy.md describes. It has no clock and performs no I/O. */
public final class MigrationPolicy {
    /** The explanation names the rule and the figures. */
    public record Decision(int pairId, int targetPartitionId, Trigger trigger, String explanation) {}

    /** An overload without a hot pair must last this long before pairs move. */
    private static final long SUSTAINED_OVERLOAD_NANOS = MILLISECONDS.toNanos(1_000);
    /** A move between shared partitions must lower the higher of their utilizations by this much. */
    private static final double MIN_IMPROVEMENT = 0.1;
    /** A hot pair with at least this load displaces one from a spare, if it has DISPLACEMENT_FACTOR times its load and rate. */
    private static final double MIN_DISPLACING_LOAD = 0.2;

    private static final double DISPLACEMENT_FACTOR = 2;

    /** A pair with at most this fraction of a partition's rate fits on it, unless it is overloaded. */
    private static final double SMALL_RATE_FRACTION = 0.25;

    private final PolicySettings settings;
    private final Map<Integer, PairHistory> histories = new HashMap<>();

    public MigrationPolicy(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns the migrations to start now. With automatic false, only those of drains. */
    public List<Decision> decideMigrations(
            long nowNanos, List<PartitionLoad> partitions, List<PairLoad> pairs, boolean automatic) {
        Plan plan = new Plan(nowNanos, partitions, pairs);
        if (automatic) {
            plan.moveHotPairs();
        }
        plan.drainPartitions();
        if (automatic) {
            plan.relieveOverloadedPartitions();
            plan.returnCoolPairs();
        }
        return plan.decisions;
    }

    /** Returns the target for an operator's request that names none, or -1: a free spare, else the least loaded. */
    public int chooseTarget(long nowNanos, List<PartitionLoad> partitions, List<PairLoad> pairs, PairLoad pair) {
        Plan plan = new Plan(nowNanos, partitions, pairs);
        PlannedPartition target = plan.findTarget(pair, PlannedPartition::isFreeSpare);
        if (target == null) {
            target = plan.findTarget(pair, partition -> true);
        }
        return target == null ? -1 : target.getId();
    }

    public void recordResult(MigrationRecord migration, long nowNanos) {
        PairHistory history = getHistory(migration.pairId());
        if (migration.isCompleted()) {
            history.recordCompletion(migration.trigger(), nowNanos);
        } else {
            history.recordAbort(migration.targetPartitionId(), nowNanos);
        }
    }

    public void recordOperatorAbort(int pairId, long nowNanos) {
        getHistory(pairId).holdUntil(nowNanos + MILLISECONDS.toNanos(settings.operatorAbortHoldMillis()));
    }

    private PairHistory getHistory(int pairId) {
        return histories.computeIfAbsent(pairId, key -> new PairHistory(settings));
    }

    /** One evaluation. Each decision updates the planned partitions, so that later rules see its effect. */
    private final class Plan {
        private final long nowNanos;
        private final List<PairLoad> pairs;
        private final Map<Integer, PlannedPartition> partitions = new LinkedHashMap<>();
        private final List<Decision> decisions = new ArrayList<>();
        private int activeCount;

        Plan(long nowNanos, List<PartitionLoad> partitionLoads, List<PairLoad> pairLoads) {
            this.nowNanos = nowNanos;
            partitionLoads.forEach(load -> partitions.put(load.partitionId(), new PlannedPartition(load)));
            pairs = pairLoads.stream()
                    .filter(pair -> partitions.containsKey(pair.ownerPartitionId()))
                    .toList();
            for (PairLoad pair : pairs) {
                PlannedPartition source = getSource(pair);
                source.pairs.add(pair);
                PlannedPartition target = partitions.get(pair.targetPartitionId());
                if (target != null && target != source) {
                    activeCount++;
                    source.movePair(pair, target);
                }
            }
        }

        void moveHotPairs() {
            List<PairLoad> ranked = pairs.stream()
                    .filter(pair -> pair.state() == State.SURGING && !pair.pinned() && pair.targetPartitionId() < 0)
                    .sorted(Comparator.comparingDouble(this::computeHarm).reversed())
                    .toList();
            for (PairLoad pair : ranked) {
                PlannedPartition source = getSource(pair);
                boolean shared = source.reported.spare() ? source.countHotPairs() > 1 : source.countTradingPairs() > 1;
                if (!shared || !isMovable(pair)) {
                    continue;
                }
                PlannedPartition target = findTarget(pair, PlannedPartition::isFreeSpare);
                String rule = "hot pair moves to a free spare";
                PairHistory history = getHistory(pair.pairId());
                boolean settled =
                        isOverloaded(source) ? history.canLeaveOverload(nowNanos) : history.isSettled(nowNanos);
                if (target == null && settled && displaceSmallerPair(pair)) {
                    continue;
                }
                if (target == null
                        && settled
                        && isOverloaded(source)
                        && source.utilization > settings.targetUtilization()) {
                    target = findTarget(pair, candidate -> isImprovement(pair, source, candidate));
                    rule = "no spare is free, so the hot pair moves to the least loaded partition";
                }
                if (target != null) {
                    addDecision(pair, target, Trigger.SURGE, rule);
                }
            }
        }

        /** The first surge to be confirmed gets a spare, and need not be the largest. Returns whether it decided. */
        private boolean displaceSmallerPair(PairLoad pair) {
            PlannedPartition source = getSource(pair);
            if (pair.load() < MIN_DISPLACING_LOAD || activeCount + 2 > settings.maxConcurrentMigrationCount()) {
                return false;
            }
            List<PairLoad> occupants = pairs.stream()
                    .filter(other -> other.state().isHot() && !other.pinned() && isMovable(other))
                    .filter(other -> other.load() * DISPLACEMENT_FACTOR <= pair.load())
                    // Loads on different partitions are too noisy to compare by themselves.
                    .filter(other -> other.commandsPerSecond() * DISPLACEMENT_FACTOR <= pair.commandsPerSecond())
                    .filter(other -> getSource(other).reported.spare()
                            && getSource(other).countHotPairs() == 1)
                    .sorted(Comparator.comparingDouble(PairLoad::load))
                    .toList();
            for (PairLoad occupant : occupants) {
                PlannedPartition spare = findTarget(pair, candidate -> candidate == getSource(occupant));
                Predicate<PlannedPartition> fits = candidate -> !candidate.reported.spare()
                        && (candidate == source || isImprovement(occupant, source, candidate));
                PlannedPartition target = findTarget(
                        occupant, fits.and(home -> home.getId() == occupant.homePartitionId() && home != source));
                if (target == null) {
                    target = findTarget(occupant, fits);
                }
                if (spare != null && target != null) {
                    addDecision(
                            pair,
                            spare,
                            Trigger.SURGE,
                            "hot pair displaces pairId=" + occupant.pairId() + " from a spare");
                    addDecision(
                            occupant, target, Trigger.OVERLOAD, "hot pair yields its spare to pairId=" + pair.pairId());
                    return true;
                }
            }
            return false;
        }

        void drainPartitions() {
            for (PairLoad pair : pairs) {
                PlannedPartition source = getSource(pair);
                if (!source.reported.draining() || source.sending || !isMovable(pair)) {
                    continue;
                }
                PlannedPartition target = pair.state().isHot()
                        ? findTarget(pair, PlannedPartition::isFreeSpare)
                        : findTarget(pair, home -> home.getId() == pair.homePartitionId() && hasRoom(pair, home));
                if (target == null) {
                    target = findTarget(pair, candidate -> !candidate.reported.spare() && hasRoom(pair, candidate));
                }
                if (target == null) {
                    target = findTarget(pair, candidate -> true);
                }
                if (target != null && !target.receiving) {
                    addDecision(pair, target, Trigger.DRAIN, "the source is draining");
                }
            }
        }

        void relieveOverloadedPartitions() {
            for (PlannedPartition source : partitions.values()) {
                boolean needsRelief = source.countHotPairs() > 0
                        ? isOverloaded(source)
                        : source.reported.overloadNanos() >= SUSTAINED_OVERLOAD_NANOS
                                && source.pairs.stream().noneMatch(pair -> pair.state() == State.BULK_LOADING);
                if (needsRelief
                        && !source.sending
                        && source.utilization >= settings.overloadUtilization()
                        && source.countTradingPairs() > 1) {
                    moveLargestCoolPair(source);
                }
            }
        }

        private void moveLargestCoolPair(PlannedPartition source) {
            List<PairLoad> candidates = source.pairs.stream()
                    .filter(pair -> pair.state() == State.COOL && !pair.pinned() && pair.commandsPerSecond() >= 1)
                    .filter(pair -> isMovable(pair) && getHistory(pair.pairId()).isSettled(nowNanos))
                    .sorted(Comparator.comparingDouble(PairLoad::load).reversed())
                    .toList();
            for (PairLoad pair : candidates) {
                Predicate<PlannedPartition> fits = candidate -> !candidate.receiving
                        && candidate.countHotPairs() == 0
                        && isImprovement(pair, source, candidate);
                PlannedPartition target = findTarget(pair, fits.and(candidate -> !candidate.reported.spare()));
                if (target == null && source.countHotPairs() == 0) {
                    target = findTarget(pair, fits);
                }
                if (target != null) {
                    addDecision(pair, target, Trigger.OVERLOAD, "a cool pair leaves an overloaded partition");
                    return;
                }
            }
        }

        void returnCoolPairs() {
            for (PairLoad pair : pairs) {
                if (pair.ownerPartitionId() == pair.homePartitionId() || pair.state() != State.COOL || pair.pinned()) {
                    continue;
                }
                PlannedPartition source = getSource(pair);
                PairHistory history = getHistory(pair.pairId());
                if (source.sending
                        || !isMovable(pair)
                        || pair.coolNanos() < history.getCoolDownNanos()
                        || !history.isSettled(nowNanos)) {
                    continue;
                }
                Predicate<PlannedPartition> suitable = candidate -> hasRoom(pair, candidate)
                        && candidate.reported.readyNanos() >= MILLISECONDS.toNanos(settings.coolDownMillis());
                PlannedPartition target =
                        findTarget(pair, suitable.and(home -> home.getId() == pair.homePartitionId()));
                String rule = "cool pair returns home";
                // A spare with a cool pair counts as free, so a brief problem at home is no reason for a second move.
                if (target == null && source.reported.spare() && pair.coolNanos() >= 2 * history.getCoolDownNanos()) {
                    target = findTarget(pair, suitable.and(candidate -> !candidate.reported.spare()));
                    rule = "cool pair vacates a spare, and its home partition cannot take it";
                }
                if (target != null && !target.receiving) {
                    addDecision(pair, target, Trigger.RETURN, rule);
                }
            }
        }

        /** Returns the least loaded partition that passes the filter. Among spares, an empty one comes first. */
        @Nullable
        PlannedPartition findTarget(PairLoad pair, Predicate<PlannedPartition> filter) {
            PairHistory history = getHistory(pair.pairId());
            return partitions.values().stream()
                    .filter(candidate -> candidate.getId() != pair.ownerPartitionId()
                            && candidate.canReceive()
                            && !history.isExcluded(candidate.getId(), nowNanos)
                            && filter.test(candidate))
                    .min(Comparator.comparing((PlannedPartition candidate) -> !candidate.pairs.isEmpty())
                            // Utilizations in the same tenth count as equal, so that noise does not decide.
                            .thenComparingInt(candidate -> (int) (candidate.utilization * 10))
                            .thenComparing(candidate -> pair.copyPartitionIds().contains(candidate.getId()))
                            .thenComparingInt(candidate -> candidate.pairs.size()))
                    .orElse(null);
        }

        /** Grows with the pair's load, the number of pairs that it delays, and how long they wait. */
        private double computeHarm(PairLoad pair) {
            PlannedPartition source = getSource(pair);
            double delayFactor = 1
                    + (double) source.reported.queueDelayNanos()
                            / Math.max(1, MICROSECONDS.toNanos(settings.overloadQueueDelayMicros()));
            return pair.load() * (source.countTradingPairs() - 1) * delayFactor;
        }

        private boolean isMovable(PairLoad pair) {
            return pair.targetPartitionId() < 0
                    && activeCount < settings.maxConcurrentMigrationCount()
                    && !getHistory(pair.pairId()).isHeld(nowNanos)
                    && decisions.stream().noneMatch(decision -> decision.pairId() == pair.pairId());
        }

        private boolean isOverloaded(PlannedPartition partition) {
            return partition.reported.overloadNanos() >= MILLISECONDS.toNanos(settings.confirmationMillis());
        }

        private boolean isImprovement(PairLoad pair, PlannedPartition source, PlannedPartition target) {
            double utilization = target.utilization + pair.load();
            return !isOverloaded(target)
                    && utilization <= settings.targetUtilization()
                    && utilization <= source.utilization - MIN_IMPROVEMENT;
        }

        private boolean hasRoom(PairLoad pair, PlannedPartition target) {
            return !isOverloaded(target)
                    && target.countHotPairs() == 0
                    && (target.utilization + pair.load() <= settings.targetUtilization()
                            || pair.commandsPerSecond() <= SMALL_RATE_FRACTION * target.getCommandsPerSecond());
        }

        private void addDecision(PairLoad pair, PlannedPartition target, Trigger trigger, String rule) {
            PlannedPartition source = getSource(pair);
            String explanation = String.format(
                    Locale.ROOT,
                    "%s: commandsPerSecond=%.0f, thresholdPerSecond=%.0f, pairLoad=%.2f, sourceUtilization=%.2f,"
                            + " sourceQueueDelayMicros=%d, sourcePairCount=%d, targetUtilization=%.2f",
                    rule,
                    pair.commandsPerSecond(),
                    pair.thresholdPerSecond(),
                    pair.load(),
                    source.utilization,
                    source.reported.queueDelayNanos() / 1_000,
                    source.countTradingPairs(),
                    target.utilization);
            decisions.add(new Decision(pair.pairId(), target.getId(), trigger, explanation));
            source.movePair(pair, target);
            activeCount++;
        }

        private PlannedPartition getSource(PairLoad pair) {
            return Objects.requireNonNull(partitions.get(pair.ownerPartitionId()));
        }
    }
}
