package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which pairs move where, as docs/migration-policy.md describes. It has no clock and performs no I/O. */
public final class MigrationPolicy {
    /** The explanation has the figures behind the decision. */
    public record Decision(int pairId, int targetPartitionId, Trigger trigger, String explanation) {}

    /** Returns whether the partition's current round trips are short enough for a handoff of the pair. */
    public interface HandoffPredicate {
        boolean canConfirmHandoff(int partitionId, int pairId);
    }

    private final PolicySettings settings;
    private final HandoffPredicate handoffPredicate;
    /** The partitions that did not confirm their last handoff. Each further one would stall a pair until its timeout. */
    private final Set<Integer> unconfirmedTargetIds = new HashSet<>();

    private final Map<Integer, PairHistory> histories = new HashMap<>();
    private final Explanations explanations = new Explanations();

    public MigrationPolicy(PolicySettings settings, HandoffPredicate handoffPredicate) {
        this.handoffPredicate = handoffPredicate;
        this.settings = settings;
    }

    /** Returns the migrations to start now. With automatic false, only those of drains. */
    public List<Decision> decideMigrations(long nowNanos, PlacementPlan plan, boolean automatic) {
        return new MigrationRound(settings, plan, this::getHistory, explanations, nowNanos).decideMigrations(automatic);
    }

    /** Returns the target for an operator's request that names none, or -1: the best partition for a hot pair. */
    public int chooseTarget(long nowNanos, PlacementPlan plan, int pairId) {
        PlannedPartition target = plan.findTarget(
                plan.getPair(pairId), PlacementCost.Role.DEDICATED_OWNER, partition -> !getHistory(pairId)
                        .isExcluded(partition.getId(), nowNanos));
        return target == null ? -1 : target.getId();
    }

    public void recordResult(MigrationRecord migration, long nowNanos) {
        PairHistory history = getHistory(migration.pairId());
        if (migration.isCompleted()) {
            history.recordCompletion(migration, nowNanos);
            unconfirmedTargetIds.remove(migration.targetPartitionId());
        } else {
            history.recordAbort(migration, nowNanos);
            if (PairHistory.isHandoffUnconfirmed(migration)) {
                unconfirmedTargetIds.add(migration.targetPartitionId());
            }
        }
    }

    public void recordOperatorAbort(int pairId, long nowNanos) {
        getHistory(pairId).holdUntil(nowNanos + MILLISECONDS.toNanos(settings.operatorAbortHoldMillis()));
    }

    private PairHistory getHistory(int pairId) {
        return histories.computeIfAbsent(
                pairId,
                key -> new PairHistory(
                        settings,
                        partitionId -> unconfirmedTargetIds.contains(partitionId)
                                && !handoffPredicate.canConfirmHandoff(partitionId, pairId)));
    }
}
