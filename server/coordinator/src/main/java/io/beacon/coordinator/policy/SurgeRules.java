package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.SurgeDetector.State;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Places hot pairs. The peak of a new surge is unknown, so its pair goes to a spare at once, even an occupied one. If
 * that spare becomes contended, its smallest pairs leave: their load is known, and they are the cheapest to move.
 */
final class SurgeRules {
    /** A pair displaces those whose rate is lower by this factor. Loads alone are too noisy to compare. */
    private static final double DISPLACEMENT_FACTOR = 1.5;
    /** Relief leaves room for a ramp that continues: a later move would start from a nearly saturated spare. */
    private static final double RELIEVED_FRACTION = 0.7;

    private final MigrationPlan plan;
    private final PolicySettings settings;

    SurgeRules(MigrationPlan plan) {
        this.plan = plan;
        settings = plan.settings;
    }

    void moveHotPairs() {
        plan.pairs.forEach(pair -> plan.getHistory(pair).recordState(pair.state(), plan.nowNanos));
        List<PairLoad> ranked = plan.pairs.stream()
                .filter(pair -> pair.state() == State.SURGING && !pair.pinned() && pair.targetPartitionId() < 0)
                .sorted(Comparator.comparingDouble(this::computeHarm).reversed())
                .toList();
        for (PairLoad pair : ranked) {
            if (sharesPartition(pair) && plan.isMovable(pair)) {
                moveHotPair(pair);
            }
        }
        for (PlannedPartition partition : plan.partitions.values()) {
            if (partition.reported.spare() && isContended(partition)) {
                relieveSpare(partition);
            }
        }
    }

    private boolean sharesPartition(PairLoad pair) {
        PlannedPartition source = plan.getSource(pair);
        return source.reported.spare() ? source.countHotPairs() > 1 : source.countTradingPairs() > 1;
    }

    private void moveHotPair(PairLoad pair) {
        if (tryMove(pair, PlannedPartition::isFreeSpare, "hot pair moves to a free spare")) {
            return;
        }
        PlannedPartition source = plan.getSource(pair);
        PairHistory history = plan.getHistory(pair);
        boolean mustLeave = isContended(source) && history.canLeaveOverload(plan.nowNanos);
        if (source.reported.spare() || !(mustLeave || history.isNewSurge(plan.nowNanos))) {
            return;
        }
        if (tryMove(
                        pair,
                        spare -> spare.reported.spare() && fitsWithoutContention(pair, spare),
                        "no spare is free, so the hot pair shares one")
                || tryMove(pair, spare -> canDisplace(pair, spare), "hot pair displaces smaller ones from a spare")) {
            return;
        }
        boolean overloaded = plan.isOverloaded(source) && source.getUtilization() > settings.targetUtilization();
        if (mustLeave && (overloaded || source.countHotPairs() > 1)) {
            tryMove(
                    pair,
                    target -> (overloaded || target.countHotPairs() == 0) && plan.isImprovement(pair, source, target),
                    "no spare has room, so the hot pair moves to the least loaded partition");
        }
    }

    private boolean tryMove(PairLoad pair, Predicate<PlannedPartition> filter, String rule) {
        PlannedPartition target = plan.findTarget(pair, filter);
        if (target != null) {
            plan.addDecision(pair, target, Trigger.SURGE, rule);
        }
        return target != null;
    }

    /** Returns whether the pair would be alone on the spare, or fit there, once the smaller pairs have left. */
    private boolean canDisplace(PairLoad pair, PlannedPartition spare) {
        if (!spare.reported.spare() || !plan.canStartMigrations(2)) {
            return false;
        }
        List<PairLoad> remaining = spare.pairs.stream()
                .filter(other -> other.state().isHot() && !isDisplacedBy(other, pair))
                .toList();
        double load = remaining.stream().mapToDouble(PairLoad::load).sum() + pair.load();
        return remaining.isEmpty() || load <= settings.contentionUtilization();
    }

    private boolean isDisplacedBy(PairLoad occupant, PairLoad pair) {
        return !occupant.pinned()
                && plan.isMovable(occupant)
                && occupant.load() < pair.load()
                && occupant.commandsPerSecond() * DISPLACEMENT_FACTOR <= pair.commandsPerSecond();
    }

    /** Moves hot pairs other than the largest off a contended spare, in ascending order of load. */
    private void relieveSpare(PlannedPartition spare) {
        List<PairLoad> occupants = spare.pairs.stream()
                .filter(pair -> pair.state().isHot())
                .sorted(Comparator.comparingDouble(PairLoad::load))
                .toList();
        double relievedLoad = RELIEVED_FRACTION * settings.contentionUtilization();
        for (int index = 0; index < occupants.size() - 1 && spare.getPairLoad() > relievedLoad; index++) {
            PairLoad pair = occupants.get(index);
            if (pair.state() != State.SURGING || pair.pinned() || !plan.isMovable(pair)) {
                continue;
            }
            // The overload of a partition that the larger pair is leaving is about to end.
            Predicate<PlannedPartition> improves = target ->
                    (target.sending || !plan.isOverloaded(target)) && plan.lowersUtilization(pair, spare, target);
            // Going home saves the later return.
            PlannedPartition target = plan.findTarget(
                    pair, improves.and(home -> home.getId() == pair.homePartitionId() && home.countHotPairs() == 0));
            if (target == null) {
                boolean mayChangeSpare = plan.getHistory(pair).canLeaveOverload(plan.nowNanos);
                target = plan.findTarget(pair, improves.and(other -> mayChangeSpare || !other.reported.spare()));
            }
            if (target != null) {
                plan.addDecision(pair, target, Trigger.OVERLOAD, "the smaller hot pair leaves a contended spare");
            }
        }
    }

    private boolean isContended(PlannedPartition partition) {
        return partition.getPairLoad() > settings.contentionUtilization();
    }

    private boolean fitsWithoutContention(PairLoad pair, PlannedPartition target) {
        return target.getPairLoad() + pair.load() <= settings.contentionUtilization();
    }

    /** Grows with the pair's load, the number of pairs that it delays, and how long they wait. */
    private double computeHarm(PairLoad pair) {
        PlannedPartition source = plan.getSource(pair);
        double delayFactor = 1
                + (double) source.reported.queueDelayNanos()
                        / Math.max(1, MICROSECONDS.toNanos(settings.overloadQueueDelayMicros()));
        return pair.load() * (source.countTradingPairs() - 1) * delayFactor;
    }
}
