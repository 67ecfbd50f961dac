package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.SurgeDetector.State;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** The rules that follow those for hot pairs: drains, overloads that no hot pair's move ends, and returns. */
final class RebalancingRules {
    /** An overload without a hot pair must last this long before pairs move. */
    private static final long SUSTAINED_OVERLOAD_NANOS = MILLISECONDS.toNanos(1_000);
    /** A pair with at most this fraction of a partition's rate fits on it, unless it is overloaded. */
    private static final double SMALL_RATE_FRACTION = 0.25;

    private final MigrationPlan plan;
    private final PolicySettings settings;

    RebalancingRules(MigrationPlan plan) {
        this.plan = plan;
        settings = plan.settings;
    }

    void drainPartitions() {
        for (PairLoad pair : plan.pairs) {
            PlannedPartition source = plan.getSource(pair);
            if (!source.reported.draining() || source.sending || !plan.isMovable(pair)) {
                continue;
            }
            PlannedPartition target = pair.state().isHot()
                    ? plan.findTarget(pair, PlannedPartition::isFreeSpare)
                    : plan.findTarget(pair, home -> home.getId() == pair.homePartitionId() && hasRoom(pair, home));
            if (target == null) {
                target = plan.findTarget(pair, candidate -> !candidate.reported.spare() && hasRoom(pair, candidate));
            }
            if (target == null) {
                target = plan.findTarget(pair, candidate -> true);
            }
            if (target != null && !target.receiving) {
                plan.addDecision(pair, target, Trigger.DRAIN, "the source is draining");
            }
        }
    }

    void relieveOverloadedPartitions() {
        for (PlannedPartition source : plan.partitions.values()) {
            boolean needsRelief = source.countHotPairs() > 0
                    ? plan.isOverloaded(source)
                    : source.reported.overloadNanos() >= SUSTAINED_OVERLOAD_NANOS
                            && source.pairs.stream().noneMatch(pair -> pair.state() == State.BULK_LOADING);
            if (needsRelief
                    && !source.sending
                    && source.getUtilization() >= settings.overloadUtilization()
                    && source.countTradingPairs() > 1) {
                moveLargestCoolPair(source);
            }
        }
    }

    private void moveLargestCoolPair(PlannedPartition source) {
        List<PairLoad> candidates = source.pairs.stream()
                .filter(pair -> pair.state() == State.COOL && !pair.pinned() && pair.commandsPerSecond() >= 1)
                .filter(pair -> plan.isMovable(pair) && plan.getHistory(pair).isSettled(plan.nowNanos))
                .sorted(Comparator.comparingDouble(PairLoad::load).reversed())
                .toList();
        for (PairLoad pair : candidates) {
            Predicate<PlannedPartition> fits = candidate -> !candidate.receiving
                    && candidate.countHotPairs() == 0
                    && plan.isImprovement(pair, source, candidate);
            PlannedPartition target = plan.findTarget(pair, fits.and(candidate -> !candidate.reported.spare()));
            if (target == null && source.countHotPairs() == 0) {
                target = plan.findTarget(pair, fits);
            }
            if (target != null) {
                plan.addDecision(pair, target, Trigger.OVERLOAD, "a cool pair leaves an overloaded partition");
                return;
            }
        }
    }

    void returnCoolPairs() {
        for (PairLoad pair : plan.pairs) {
            if (pair.ownerPartitionId() == pair.homePartitionId() || pair.state() != State.COOL || pair.pinned()) {
                continue;
            }
            PlannedPartition source = plan.getSource(pair);
            PairHistory history = plan.getHistory(pair);
            if (source.sending
                    || !plan.isMovable(pair)
                    || pair.coolNanos() < history.getCoolDownNanos()
                    || !history.isSettled(plan.nowNanos)) {
                continue;
            }
            Predicate<PlannedPartition> suitable = candidate -> hasRoom(pair, candidate)
                    && candidate.reported.readyNanos() >= MILLISECONDS.toNanos(settings.coolDownMillis());
            PlannedPartition target =
                    plan.findTarget(pair, suitable.and(home -> home.getId() == pair.homePartitionId()));
            String rule = "cool pair returns home";
            // A spare with a cool pair counts as free, so a brief problem at home is no reason for a second move.
            if (target == null && source.reported.spare() && pair.coolNanos() >= 2 * history.getCoolDownNanos()) {
                target = plan.findTarget(pair, suitable.and(candidate -> !candidate.reported.spare()));
                rule = "cool pair vacates a spare, and its home partition cannot take it";
            }
            if (target != null && !target.receiving) {
                plan.addDecision(pair, target, Trigger.RETURN, rule);
            }
        }
    }

    private boolean hasRoom(PairLoad pair, PlannedPartition target) {
        return !plan.isOverloaded(target)
                && target.countHotPairs() == 0
                && (target.getUtilization() + pair.load() <= settings.targetUtilization()
                        || pair.commandsPerSecond() <= SMALL_RATE_FRACTION * target.getCommandsPerSecond());
    }
}
