package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.coordinator.admin.MigrationRecord.Trigger;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.codec.AbortReason;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** What the policy remembers of one pair's migrations, so that it neither repeats a failure nor oscillates. */
final class PairHistory {
    private static final int MAX_DOUBLING_COUNT = 6;
    /** A pair that leaves within this many cool-down periods of its return has returned too early. */
    private static final int RECURRENCE_FACTOR = 4;

    private final PolicySettings settings;
    private final IntPredicate isTargetTooSlow;
    private final Map<Integer, Long> exclusionEndNanos = new HashMap<>();
    private long retryNanos = Long.MIN_VALUE;
    private int abortCount;
    private long returnRetryNanos = Long.MIN_VALUE;
    private int unconfirmedReturnCount;
    private int earlyReturnCount;
    private int consecutiveMoveCount;
    private long movedNanos = Long.MIN_VALUE;
    private long arrivalEpoch;
    private int previousPartitionId = -1;
    private boolean returned;

    PairHistory(PolicySettings settings, IntPredicate isTargetTooSlow) {
        this.isTargetTooSlow = isTargetTooSlow;
        this.settings = settings;
    }

    /** Pairs would keep exchanging partitions when all are too slow, so each move for load doubles the next one's delay. */
    void recordCompletion(MigrationRecord migration, long nowNanos) {
        Trigger trigger = migration.trigger();
        // The move after a takeover corrects its placement, and is no oscillation.
        boolean followsMigration = migration.sourceEpoch() == arrivalEpoch;
        arrivalEpoch = Epochs.getNextHandoffEpoch(migration.sourceEpoch());
        if (trigger == Trigger.SURGE || trigger == Trigger.OVERLOAD) {
            boolean recurring = movedNanos > nowNanos - RECURRENCE_FACTOR * getCoolDownNanos();
            if (returned) {
                earlyReturnCount = recurring ? Math.min(earlyReturnCount + 1, MAX_DOUBLING_COUNT) : 0;
            }
            consecutiveMoveCount = recurring && followsMigration && !returned
                    ? Math.min(consecutiveMoveCount + 1, MAX_DOUBLING_COUNT)
                    : 0;
            holdUntil(nowNanos + (MILLISECONDS.toNanos(settings.retryDelayMillis()) << consecutiveMoveCount));
        }
        returned = trigger == Trigger.RETURN;
        movedNanos = nowNanos;
        previousPartitionId = trigger.isAutomatic() ? migration.sourcePartitionId() : -1;
        abortCount = 0;
        unconfirmedReturnCount = 0;
    }

    /** An unconfirmed handoff stalls the pair, and a return is optional, so each such return doubles the next one's delay. */
    void recordAbort(MigrationRecord migration, long nowNanos) {
        if (migration.trigger() == Trigger.RETURN && isHandoffUnconfirmed(migration)) {
            returnRetryNanos = nowNanos + (MILLISECONDS.toNanos(settings.coolDownMillis()) << unconfirmedReturnCount);
            unconfirmedReturnCount = Math.min(unconfirmedReturnCount + 1, MAX_DOUBLING_COUNT);
        }
        exclusionEndNanos.put(
                migration.targetPartitionId(), nowNanos + MILLISECONDS.toNanos(settings.targetExclusionMillis()));
        holdUntil(nowNanos + (MILLISECONDS.toNanos(settings.retryDelayMillis()) << abortCount));
        abortCount = Math.min(abortCount + 1, MAX_DOUBLING_COUNT);
    }

    static boolean isHandoffUnconfirmed(MigrationRecord migration) {
        return migration.progress().abortReason().equals(AbortReason.HANDOFF_UNCONFIRMED.name());
    }

    void holdUntil(long endNanos) {
        retryNanos = Math.max(retryNanos, endNanos);
    }

    boolean isHeld(long nowNanos) {
        return nowNanos < retryNanos;
    }

    boolean isReturnHeld(long nowNanos) {
        return nowNanos < returnRetryNanos;
    }

    boolean isExcluded(int partitionId, long nowNanos) {
        return nowNanos < exclusionEndNanos.getOrDefault(partitionId, Long.MIN_VALUE)
                || isTargetTooSlow.test(partitionId);
    }

    /** Returns whether a move to partitionId would undo one of the current cool-down period. */
    boolean isReversal(int partitionId, long nowNanos) {
        return partitionId == previousPartitionId && !returned && !isSettled(nowNanos);
    }

    /** Returns whether the pair has stayed on its partition for its cool-down period. */
    boolean isSettled(long nowNanos) {
        return hasStayed(getCoolDownNanos(), nowNanos);
    }

    boolean hasStayed(long durationNanos, long nowNanos) {
        return movedNanos <= nowNanos - durationNanos;
    }

    long getCoolDownNanos() {
        return MILLISECONDS.toNanos(settings.coolDownMillis()) << earlyReturnCount;
    }
}
