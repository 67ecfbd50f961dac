package io.beacon.coordinator.admin;

import io.beacon.protocol.codec.MigrationPhase;
import java.util.List;

/**
 * One migration: why it was ordered, and what its source has reported.
 *
 * @param sourceEpoch the epoch in which the source owned the pair
 * @param automatic whether the policy ordered it, and not an operator or a drain
 * @param explanation the decision and the figures behind it
 * @param thresholdEpochNanos when the load first passed the policy's threshold, or 0 for other triggers and for later moves in the same surge
 * @param requestEpochNanos when the coordinator ordered it
 */
public record MigrationRecord(
        long migrationId,
        int pairId,
        String symbol,
        int sourcePartitionId,
        int targetPartitionId,
        long sourceEpoch,
        boolean automatic,
        Trigger trigger,
        String explanation,
        long thresholdEpochNanos,
        long requestEpochNanos,
        Progress progress) {

    /** The answer to a history request, oldest first. */
    public record History(List<MigrationRecord> migrations) {}

    public enum Trigger {
        /** A hot pair leaves a shared partition. */
        SURGE,
        /** A pair that is not hot leaves an overloaded partition. */
        OVERLOAD,
        /** A pair that is not hot returns to its home partition, or vacates a spare. */
        RETURN,
        /** The partition is draining. In an automatic migration, it is slow. */
        DRAIN,
        OPERATOR,
        /** The source reported a migration that the store has no record of. */
        UNKNOWN;

        public boolean isAutomatic() {
            return this == SURGE || this == OVERLOAD || this == RETURN;
        }
    }

    /**
     * The source's figures. Each time is the start of a phase on the source's wall clock, or 0.
     *
     * @param phase NONE until the source has answered
     * @param abortReason NONE, an AbortReason of cluster.xml, SOURCE_FAILED or NOT_STARTED
     */
    public record Progress(
            MigrationPhase phase,
            String abortReason,
            long prepareEpochNanos,
            long snapshotEpochNanos,
            long catchUpEpochNanos,
            long cutoverEpochNanos,
            long endEpochNanos,
            long restingOrderCount,
            long intakePerSecond,
            long snapshotBytes,
            long snapshotMaxPauseNanos,
            long lagEntryCount,
            long replayPerSecond,
            long throttlePerSecond,
            boolean throttled) {
        public static final Progress NOT_STARTED =
                new Progress(MigrationPhase.NONE, "NONE", 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false);

        public Progress withEnd(MigrationPhase finalPhase, String reason, long epochNanos) {
            return new Progress(
                    finalPhase,
                    reason,
                    prepareEpochNanos,
                    snapshotEpochNanos,
                    catchUpEpochNanos,
                    cutoverEpochNanos,
                    epochNanos,
                    restingOrderCount,
                    intakePerSecond,
                    snapshotBytes,
                    snapshotMaxPauseNanos,
                    lagEntryCount,
                    replayPerSecond,
                    0,
                    throttled);
        }
    }

    public boolean isCompleted() {
        return progress.phase() == MigrationPhase.COMPLETED;
    }

    /** Returns whether the migration has completed or was aborted. */
    public boolean isFinished() {
        return isCompleted() || progress.phase() == MigrationPhase.ABORTED;
    }

    /** Returns the time from the start of the first phase to the end, or 0 if either is unknown. */
    public long getDurationNanos() {
        return isFinished() && progress.prepareEpochNanos() != 0
                ? progress.endEpochNanos() - progress.prepareEpochNanos()
                : 0;
    }

    /** Returns the time from the threshold to the start of the first phase, or 0 if either is unknown. */
    public long getDetectionNanos() {
        return thresholdEpochNanos != 0 && progress.prepareEpochNanos() != 0
                ? progress.prepareEpochNanos() - thresholdEpochNanos
                : 0;
    }

    public MigrationRecord withProgress(Progress newProgress) {
        return new MigrationRecord(
                migrationId,
                pairId,
                symbol,
                sourcePartitionId,
                targetPartitionId,
                sourceEpoch,
                automatic,
                trigger,
                explanation,
                thresholdEpochNanos,
                requestEpochNanos,
                newProgress);
    }
}
