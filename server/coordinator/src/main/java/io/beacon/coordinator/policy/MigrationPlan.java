package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.policy.MigrationPolicy.Decision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One evaluation of the policy. Each decision updates the planned partitions, so that later rules see its effect. */
final class MigrationPlan {
    /** A move between shared partitions must lower the higher of their utilizations by this much. */
    private static final double MIN_IMPROVEMENT = 0.1;

    final PolicySettings settings;
    final long nowNanos;
    final List<PairLoad> pairs;
    final Map<Integer, PlannedPartition> partitions = new LinkedHashMap<>();
    final List<Decision> decisions = new ArrayList<>();

    private final IntFunction<PairHistory> histories;
    private int activeCount;

    MigrationPlan(
            PolicySettings settings,
            IntFunction<PairHistory> histories,
            long nowNanos,
            List<PartitionLoad> partitionLoads,
            List<PairLoad> pairLoads) {
        this.settings = settings;
        this.histories = histories;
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

    PairHistory getHistory(PairLoad pair) {
        return histories.apply(pair.pairId());
    }

    boolean canStartMigrations(int migrationCount) {
        return activeCount + migrationCount <= settings.maxConcurrentMigrationCount();
    }

    /** Returns the least loaded partition that passes the filter. Among spares, an empty one comes first. */
    @Nullable
    PlannedPartition findTarget(PairLoad pair, Predicate<PlannedPartition> filter) {
        PairHistory history = getHistory(pair);
        return partitions.values().stream()
                .filter(candidate -> candidate.getId() != pair.ownerPartitionId()
                        && candidate.canReceive()
                        && !history.isExcluded(candidate.getId(), nowNanos)
                        && filter.test(candidate))
                .min(Comparator.comparing((PlannedPartition candidate) -> !candidate.pairs.isEmpty())
                        // Utilizations in the same tenth count as equal, so that noise does not decide.
                        .thenComparingInt(candidate -> (int) (candidate.getUtilization() * 10))
                        .thenComparing(candidate -> pair.copyPartitionIds().contains(candidate.getId()))
                        .thenComparingInt(candidate -> candidate.pairs.size()))
                .orElse(null);
    }

    boolean isMovable(PairLoad pair) {
        return pair.targetPartitionId() < 0
                && canStartMigrations(1)
                && !getHistory(pair).isHeld(nowNanos)
                && decisions.stream().noneMatch(decision -> decision.pairId() == pair.pairId());
    }

    boolean isOverloaded(PlannedPartition partition) {
        return partition.reported.overloadNanos() >= MILLISECONDS.toNanos(settings.confirmationMillis());
    }

    boolean isImprovement(PairLoad pair, PlannedPartition source, PlannedPartition target) {
        return !isOverloaded(target) && lowersUtilization(pair, source, target);
    }

    boolean lowersUtilization(PairLoad pair, PlannedPartition source, PlannedPartition target) {
        double utilization = target.getUtilization() + pair.load();
        return utilization <= settings.targetUtilization() && utilization <= source.getUtilization() - MIN_IMPROVEMENT;
    }

    void addDecision(PairLoad pair, PlannedPartition target, Trigger trigger, String rule) {
        PlannedPartition source = getSource(pair);
        String explanation = String.format(
                Locale.ROOT,
                "%s: commandsPerSecond=%.0f, thresholdPerSecond=%.0f, pairLoad=%.2f, sourceUtilization=%.2f,"
                        + " sourceQueueDelayMicros=%d, sourcePairCount=%d, targetUtilization=%.2f",
                rule,
                pair.commandsPerSecond(),
                pair.thresholdPerSecond(),
                pair.load(),
                source.getUtilization(),
                source.reported.queueDelayNanos() / 1_000,
                source.countTradingPairs(),
                target.getUtilization());
        decisions.add(new Decision(pair.pairId(), target.getId(), trigger, explanation));
        source.movePair(pair, target);
        activeCount++;
    }

    PlannedPartition getSource(PairLoad pair) {
        return Objects.requireNonNull(partitions.get(pair.ownerPartitionId()));
    }
}
