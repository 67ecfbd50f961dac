package io.beacon.partition.admission;

import io.beacon.protocol.Records;
import java.util.function.IntSupplier;

/**
 * Chooses how many unresolved commands each gateway shard may have on a pair. A forwarded command can be neither refused
 * nor overtaken, so the credits bound the time that a cancel or a refusal waits behind the owner's queue. See
 * journal/overload.md.
 */
public final class CreditController {
    /** The work that all shards together may have outstanding on an expensive pair. */
    private static final double MAX_OUTSTANDING_WORK_UNITS = 32_768;

    /** Lets ordinary commands pass at a useful rate next to an expensive one. */
    private static final int MIN_CREDIT_LIMIT = 256;

    /** Ordinary commands cost 1 to 3 work units on average. */
    private static final double EXPENSIVE_UNITS_PER_ENTRY = 8;

    /** The average is over entries, not time, so that after one large command a busy pair recovers at once. */
    private static final double AVERAGED_ENTRY_COUNT = 1024;

    /** A shorter backlog is a burst, which the full credits absorb. */
    private static final long SATURATION_NANOS = 25_000_000;

    /** The queue that a saturated matcher keeps, so that it never waits for a commit. */
    private static final long TARGET_QUEUE_DELAY_NANOS = 4_000_000;

    private static final double MIN_STEP_FACTOR = 0.5;

    /** The limits suit commits that take up to this long. A slower network needs more in flight for the same rate. */
    private static final double BASE_COMMIT_LATENCY_NANOS = 2_000_000;

    private static final int MAX_LATENCY_FACTOR = 4;

    private final IntSupplier countSenders;
    private final CommitLatencyMeter commitLatency;
    private long lastWorkUnitCount;
    private long lastAppliedSequence;
    private long lastIdleNanos;
    private double unitsPerEntry;
    private long periodStartNanos;
    private long periodStartSequence;
    private long periodMinBacklogCount = Long.MAX_VALUE;
    private double saturatedLimit = Double.MAX_VALUE;

    /** countSenders returns the number of shards that have sent a command. */
    public CreditController(
            IntSupplier countSenders,
            CommitLatencyMeter commitLatency,
            long nowNanos,
            long workUnitCount,
            long appliedSequence) {
        this.countSenders = countSenders;
        this.commitLatency = commitLatency;
        lastIdleNanos = nowNanos;
        lastWorkUnitCount = workUnitCount;
        lastAppliedSequence = appliedSequence;
        periodStartNanos = nowNanos;
        periodStartSequence = appliedSequence;
    }

    /** Records the end of a round. backlogCount is the number of committed entries that wait for the matcher. */
    public void recordRound(long nowNanos, long workUnitCount, long appliedSequence, long backlogCount) {
        long entryCount = appliedSequence - lastAppliedSequence;
        unitsPerEntry = unitsPerEntry * Math.max(0, 1 - entryCount / AVERAGED_ENTRY_COUNT)
                + (workUnitCount - lastWorkUnitCount) / Math.max(AVERAGED_ENTRY_COUNT, (double) entryCount);
        lastWorkUnitCount = workUnitCount;
        lastAppliedSequence = appliedSequence;
        if (backlogCount == 0) {
            lastIdleNanos = nowNanos;
        }
        periodMinBacklogCount = Math.min(periodMinBacklogCount, backlogCount);
        // A new limit shows in the backlog after a round trip to the gateways and one to the journal.
        if (nowNanos - periodStartNanos >= TARGET_QUEUE_DELAY_NANOS + 2 * commitLatency.getAverageNanos()) {
            adjustSaturatedLimit(nowNanos, appliedSequence - periodStartSequence);
            periodStartNanos = nowNanos;
            periodStartSequence = appliedSequence;
            periodMinBacklogCount = Long.MAX_VALUE;
        }
    }

    public int computeCreditLimit() {
        double limit = saturatedLimit;
        if (unitsPerEntry > EXPENSIVE_UNITS_PER_ENTRY) {
            double totalCredits = getLatencyFactor() * MAX_OUTSTANDING_WORK_UNITS / unitsPerEntry;
            limit = Math.min(limit, totalCredits / Math.max(1, countSenders.getAsInt()));
        }
        return (int) Math.min(Math.max(MIN_CREDIT_LIMIT, limit), getMaxLimit());
    }

    /** Steers the smallest backlog of a period toward the target delay, whatever the demand of each shard is. */
    private void adjustSaturatedLimit(long nowNanos, long appliedCount) {
        double periodNanos = (double) (nowNanos - periodStartNanos);
        double queueDelayNanos = periodNanos * periodMinBacklogCount / Math.max(1, appliedCount);
        double factor = (periodNanos + TARGET_QUEUE_DELAY_NANOS) / (periodNanos + queueDelayNanos);
        if (factor >= 1 || nowNanos - lastIdleNanos > getLatencyFactor() * SATURATION_NANOS) {
            double limit = Math.min(saturatedLimit, getMaxLimit()) * Math.max(MIN_STEP_FACTOR, factor);
            saturatedLimit = limit >= getMaxLimit() ? Double.MAX_VALUE : Math.max(MIN_CREDIT_LIMIT, limit);
        }
    }

    private int getMaxLimit() {
        return getLatencyFactor() * Records.DEFAULT_CREDIT_LIMIT;
    }

    private int getLatencyFactor() {
        long factor = Math.round(commitLatency.getAverageNanos() / BASE_COMMIT_LATENCY_NANOS);
        return (int) Math.max(1, Math.min(factor, MAX_LATENCY_FACTOR));
    }
}
