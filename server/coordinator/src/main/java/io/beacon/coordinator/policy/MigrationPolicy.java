package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.protocol.codec.AbortReason;
import io.beacon.protocol.codec.PeerStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Decides which pairs move where, as docs/migration-policy.md describes. It has no clock and performs no I/O. */
public final class MigrationPolicy {
    /** The explanation has the figures behind the decision. */
    public record Decision(int pairId, int targetPartitionId, Trigger trigger, String explanation) {}

    /**
     * Returns how fast the partition commits to the pair's journal group. LATE is too slow for the cutover's bound, and SLOW
     * may be too slow for the handoff timeout.
     */
    public interface JournalStatuses {
        PeerStatus getStatus(int partitionId, int pairId);
    }

    /** A slow target may still be fast enough, which only a handoff shows, so it is retried after this many exclusion periods. */
    private static final int SLOW_TARGET_PERIOD_COUNT = 5;

    final MoveBudget budget;
    final Evacuations evacuations;
    final Explanations explanations = new Explanations();

    private final PolicySettings settings;
    private final JournalStatuses journalStatuses;

    /** The partitions that did not confirm their last handoff. Each further one would stall a pair until its timeout. */
    private final Map<Integer, Long> unconfirmedNanosByTargetId = new HashMap<>();

    private final Set<Integer> confirmedTargetIds = new HashSet<>();

    private final Map<Integer, PairHistory> histories = new HashMap<>();

    public MigrationPolicy(
            PolicySettings settings, MoveBudget budget, Evacuations evacuations, JournalStatuses journalStatuses) {
        this.evacuations = evacuations;
        this.journalStatuses = journalStatuses;
        this.budget = budget;
        this.settings = settings;
    }

    /** Returns which of the pairs start to migrate now. With automatic false, only those of drains. */
    public List<Decision> decideMigrations(long nowNanos, PlacementPlan plan, List<PairLoad> pairs, boolean automatic) {
        return new MigrationRound(this, settings, plan, pairs, nowNanos).decideMigrations(automatic);
    }

    /** Returns the target for an operator's request that names none, or -1: the best partition for a hot pair. */
    public int chooseTarget(long nowNanos, PlacementPlan plan, int pairId) {
        PlannedPartition target = plan.findTarget(
                plan.getPair(pairId),
                PlacementCost.Role.DEDICATED_OWNER,
                partition -> !isExcluded(pairId, partition.getId(), nowNanos));
        return target == null ? -1 : target.getId();
    }

    public void recordResult(MigrationRecord migration, long nowNanos) {
        PairHistory history = getHistory(migration.pairId());
        if (migration.isCompleted()) {
            history.recordCompletion(migration, nowNanos);
            if (migration.trigger() != Trigger.DRAIN) {
                evacuations.endReturn(migration.pairId());
            }
            unconfirmedNanosByTargetId.remove(migration.targetPartitionId());
            confirmedTargetIds.add(migration.targetPartitionId());
        } else {
            history.recordAbort(migration, nowNanos);
            confirmedTargetIds.remove(migration.targetPartitionId());
            if (migration.progress().abortReason().equals(AbortReason.HANDOFF_UNCONFIRMED.name())) {
                unconfirmedNanosByTargetId.put(migration.targetPartitionId(), nowNanos);
            }
        }
    }

    public void recordOperatorAbort(int pairId, long nowNanos) {
        getHistory(pairId).holdUntil(nowNanos + MILLISECONDS.toNanos(settings.operatorAbortHoldMillis()));
    }

    boolean isExcluded(int pairId, int partitionId, long nowNanos) {
        long slowExclusionNanos = SLOW_TARGET_PERIOD_COUNT * MILLISECONDS.toNanos(settings.targetExclusionMillis());
        return getHistory(pairId).isExcluded(partitionId, nowNanos)
                || (unconfirmedNanosByTargetId.getOrDefault(partitionId, Long.MIN_VALUE) > nowNanos - slowExclusionNanos
                        && journalStatuses.getStatus(partitionId, pairId).value() >= PeerStatus.SLOW.value());
    }

    /** Returns whether the partition's commits of the pair would be too slow, while those of its owner are not. */
    boolean hasSlowerJournal(PairLoad pair, int partitionId) {
        return journalStatuses.getStatus(partitionId, pair.pairId()) != PeerStatus.RESPONSIVE
                && journalStatuses.getStatus(pair.ownerPartitionId(), pair.pairId()) == PeerStatus.RESPONSIVE;
    }

    /** Returns whether the last migration to the partition completed. */
    boolean isConfirmedTarget(int partitionId) {
        return confirmedTargetIds.contains(partitionId);
    }

    PairHistory getHistory(int pairId) {
        return histories.computeIfAbsent(pairId, key -> new PairHistory(settings));
    }
}
