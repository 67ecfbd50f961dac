package io.beacon.partition;

import io.beacon.protocol.Records;
import java.util.function.IntSupplier;

/**
 * Chooses how many unresolved commands each gateway shard may have on a pair. A forwarded command can be neither refused
 * nor overtaken, so the credits bound the time that a cancel waits at the owner. See journal/overload.md.
 */
final class CreditController {
    /** The work that all shards together may have outstanding on a saturated or expensive pair. */
    private static final double MAX_OUTSTANDING_WORK_UNITS = 32_768;

    /** Lets ordinary commands pass at a useful rate next to an expensive one. */
    private static final int MIN_CREDIT_LIMIT = 256;

    /** Ordinary commands cost 1 to 3 work units on average. */
    private static final double EXPENSIVE_UNITS_PER_ENTRY = 8;

    /** The average is over entries, not time, so that after one large command a busy pair recovers at once. */
    private static final double AVERAGED_ENTRY_COUNT = 1024;

    private static final long SATURATION_NANOS = 25_000_000;

    /** The limits suit commits that take up to this long. A slower network needs more in flight for the same rate. */
    private static final double BASE_COMMIT_LATENCY_NANOS = 2_000_000;

    private static final int MAX_LATENCY_FACTOR = 4;
    private static final double AVERAGED_COMMIT_COUNT = 16;

    private final IntSupplier countSenders;
    private long lastWorkUnitCount;
    private long lastAppliedSequence;
    private long lastIdleNanos;
    private double unitsPerEntry;
    private double latencyFactor = 1;

    /** countSenders returns the number of shards that have sent a command. */
    CreditController(IntSupplier countSenders, long nowNanos, long workUnitCount, long appliedSequence) {
        this.countSenders = countSenders;
        lastIdleNanos = nowNanos;
        lastWorkUnitCount = workUnitCount;
        lastAppliedSequence = appliedSequence;
    }

    /** Records the end of a round. hasBacklog is whether committed entries still wait for the matcher. */
    void recordRound(long nowNanos, long workUnitCount, long appliedSequence, boolean hasBacklog) {
        long entryCount = appliedSequence - lastAppliedSequence;
        unitsPerEntry = unitsPerEntry * Math.max(0, 1 - entryCount / AVERAGED_ENTRY_COUNT)
                + (workUnitCount - lastWorkUnitCount) / Math.max(AVERAGED_ENTRY_COUNT, (double) entryCount);
        lastWorkUnitCount = workUnitCount;
        lastAppliedSequence = appliedSequence;
        if (!hasBacklog) {
            lastIdleNanos = nowNanos;
        }
    }

    /** Records the time from an append to its commit. A single stall changes the limits little. */
    void recordCommitLatency(long latencyNanos) {
        double factor = Math.max(1, Math.min(latencyNanos / BASE_COMMIT_LATENCY_NANOS, MAX_LATENCY_FACTOR));
        latencyFactor += (factor - latencyFactor) / AVERAGED_COMMIT_COUNT;
    }

    int computeCreditLimit(long nowNanos) {
        int factor = (int) Math.round(latencyFactor);
        int maxLimit = factor * Records.DEFAULT_CREDIT_LIMIT;
        if (unitsPerEntry <= EXPENSIVE_UNITS_PER_ENTRY && nowNanos - lastIdleNanos <= factor * SATURATION_NANOS) {
            return maxLimit;
        }
        long totalCredits = (long) (factor * MAX_OUTSTANDING_WORK_UNITS / Math.max(1, unitsPerEntry));
        long share = totalCredits / Math.max(1, countSenders.getAsInt());
        return (int) Math.min(Math.max(MIN_CREDIT_LIMIT, share), maxLimit);
    }
}
