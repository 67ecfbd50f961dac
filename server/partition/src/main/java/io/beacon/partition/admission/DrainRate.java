package io.beacon.partition.admission;

/**
 * Measures how many entries per second a pair can get from its partition. Only a saturated pair shows that rate: one
 * whose matcher or event loop had no idle moment in a period. At any other time the estimate grows without limit.
 */
final class DrainRate {
    private static final long PERIOD_NANOS = 5_000_000;
    private static final double SATURATED_UTILIZATION = 0.98;

    /** The time constant of the average during saturation, and of the growth after it. */
    private static final double ADAPTATION_NANOS = 20_000_000;

    private static final double THROUGHPUT_AVERAGE_NANOS = 50_000_000;

    private long periodStartNanos;
    private long periodStartSequence;
    private long periodStartBusyNanos;
    private boolean matcherWasIdle = true;

    /** Decaying sums over the current run of saturated periods. */
    private double saturatedEntryCount;

    private double saturatedNanos;
    private double capacityPerSecond = Double.POSITIVE_INFINITY;
    private double throughputPerSecond;

    DrainRate(long nowNanos, long appliedSequence, long loopBusyNanos) {
        periodStartNanos = nowNanos;
        periodStartSequence = appliedSequence;
        periodStartBusyNanos = loopBusyNanos;
    }

    /** Returns true if the round ended a period. */
    boolean recordRound(long nowNanos, long appliedSequence, boolean matcherIdle, long loopBusyNanos) {
        matcherWasIdle |= matcherIdle;
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < PERIOD_NANOS) {
            return false;
        }
        long entryCount = appliedSequence - periodStartSequence;
        double decay = StrictMath.exp(-periodNanos / ADAPTATION_NANOS);
        if (!matcherWasIdle || (double) (loopBusyNanos - periodStartBusyNanos) >= SATURATED_UTILIZATION * periodNanos) {
            saturatedEntryCount = saturatedEntryCount * decay + entryCount;
            saturatedNanos = saturatedNanos * decay + periodNanos;
            capacityPerSecond = Math.max(1, saturatedEntryCount) * 1e9 / saturatedNanos;
        } else {
            saturatedEntryCount = 0;
            saturatedNanos = 0;
            capacityPerSecond = Math.max(capacityPerSecond, entryCount * 1e9 / periodNanos) / decay;
        }
        throughputPerSecond += (entryCount * 1e9 / periodNanos - throughputPerSecond)
                * Math.min(1, periodNanos / THROUGHPUT_AVERAGE_NANOS);
        periodStartNanos = nowNanos;
        periodStartSequence = appliedSequence;
        periodStartBusyNanos = loopBusyNanos;
        matcherWasIdle = matcherIdle;
        return true;
    }

    boolean isSaturated() {
        return saturatedNanos > 0;
    }

    double getCapacityPerSecond() {
        return capacityPerSecond;
    }

    double getThroughputPerSecond() {
        return throughputPerSecond;
    }
}
