package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.coordinator.health.Backoff;
import io.beacon.protocol.Epochs;
import java.util.HashMap;
import java.util.Map;

/** What the policy remembers of one pair's migrations, so that it neither repeats a failure nor oscillates. */
final class PairHistory {
    private final PolicySettings settings;
    private final Map<Integer, Long> exclusionEndNanos = new HashMap<>();

    /** Counts the aborted migrations and the moves for load since the pair last returned or was taken over. */
    private final Backoff attempts;

    /** Counts the moves for load that soon follow a return. */
    private final Backoff departures;

    private long retryNanos = Long.MIN_VALUE;
    private long movedNanos = Long.MIN_VALUE;
    private long arrivalEpoch;

    /** The source of the latest migration, if that was a move for load, and otherwise -1. */
    private int previousPartitionId = -1;

    PairHistory(PolicySettings settings) {
        this.settings = settings;
        attempts = new Backoff(MILLISECONDS.toNanos(settings.coolDownMillis()));
        departures = new Backoff(MILLISECONDS.toNanos(settings.coolDownMillis()));
    }

    void recordCompletion(MigrationRecord migration, long nowNanos) {
        boolean forLoad = migration.trigger() == Trigger.SURGE || migration.trigger() == Trigger.OVERLOAD;
        if (!forLoad || migration.sourceEpoch() != arrivalEpoch) {
            attempts.resetFactor();
        }
        if (forLoad) {
            recordAttempt(nowNanos);
            if (previousPartitionId < 0) {
                departures.recordEvent(nowNanos);
            }
        }
        if (migration.trigger() == Trigger.RETURN) {
            departures.restartPeriod(nowNanos);
        }
        arrivalEpoch = Epochs.getNextHandoffEpoch(migration.sourceEpoch());
        movedNanos = nowNanos;
        previousPartitionId = forLoad ? migration.sourcePartitionId() : -1;
    }

    void recordAbort(MigrationRecord migration, long nowNanos) {
        // Otherwise two slow targets would alternate: each exclusion would expire during the migration to the other.
        long durationNanos = Math.max(0, migration.getDurationNanos());
        exclusionEndNanos.replaceAll(
                (partitionId, endNanos) -> endNanos > nowNanos - durationNanos ? endNanos + durationNanos : endNanos);
        recordAttempt(nowNanos);
        exclusionEndNanos.put(
                migration.targetPartitionId(),
                nowNanos + MILLISECONDS.toNanos(settings.targetExclusionMillis()) * attempts.getFactor());
    }

    void holdUntil(long endNanos) {
        retryNanos = Math.max(retryNanos, endNanos);
    }

    boolean isHeld(long nowNanos) {
        return nowNanos < retryNanos;
    }

    boolean isExcluded(int partitionId, long nowNanos) {
        return nowNanos < exclusionEndNanos.getOrDefault(partitionId, Long.MIN_VALUE);
    }

    /** Returns whether a move to partitionId would undo one that is less than half a cool-down period old. */
    boolean isReversal(int partitionId, long nowNanos) {
        return partitionId == previousPartitionId && !hasStayed(getCoolDownNanos() / 2, nowNanos);
    }

    boolean hasStayed(long durationNanos, long nowNanos) {
        return movedNanos <= nowNanos - durationNanos;
    }

    long getCoolDownNanos() {
        return MILLISECONDS.toNanos(settings.coolDownMillis()) * departures.getFactor();
    }

    private void recordAttempt(long nowNanos) {
        attempts.recordEvent(nowNanos);
        holdUntil(nowNanos + MILLISECONDS.toNanos(settings.retryDelayMillis()) * attempts.getFactor());
    }
}
