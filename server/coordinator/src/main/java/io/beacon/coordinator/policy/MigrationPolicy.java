package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides which pairs move where, as docs/migration-policy.md describes. It has no clock and performs no I/O. */
public final class MigrationPolicy {
    /** The explanation names the rule and the figures. */
    public record Decision(int pairId, int targetPartitionId, Trigger trigger, String explanation) {}

    private final PolicySettings settings;
    private final Map<Integer, PairHistory> histories = new HashMap<>();

    public MigrationPolicy(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns the migrations to start now. With automatic false, only those of drains. */
    public List<Decision> decideMigrations(
            long nowNanos, List<PartitionLoad> partitions, List<PairLoad> pairs, boolean automatic) {
        MigrationPlan plan = new MigrationPlan(settings, this::getHistory, nowNanos, partitions, pairs);
        RebalancingRules rebalancing = new RebalancingRules(plan);
        if (automatic) {
            new SurgeRules(plan).moveHotPairs();
        }
        rebalancing.drainPartitions();
        if (automatic) {
            rebalancing.relieveOverloadedPartitions();
            rebalancing.returnCoolPairs();
        }
        return plan.decisions;
    }

    /** Returns the target for an operator's request that names none, or -1: a free spare, else the least loaded. */
    public int chooseTarget(long nowNanos, List<PartitionLoad> partitions, List<PairLoad> pairs, PairLoad pair) {
        MigrationPlan plan = new MigrationPlan(settings, this::getHistory, nowNanos, partitions, pairs);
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
}
