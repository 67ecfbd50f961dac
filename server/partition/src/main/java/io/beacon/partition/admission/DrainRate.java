package io.beacon.partition.admission;

/**
 * Measures how many entries per second a pair can get from its partition. Only a saturated pair shows that rate: one
 * whose matcher or event loop had no idle moment in a period. At any other time the estimate grows without limit.
 */
final class DrainRate {
    private static final long PERIOD_NANOS = 5_000_000;

    /** Until saturation is noticed the credits bound nothing, so a backlog this old ends the period at once. */
    private static final long ONSET_NANOS = 3_000_000;

    private static final double SATURATED_UTILIZATION = 0.98;

    /** A round reads all input, so a busy event loop with shorter rounds has no queue, and gains from larger batches. */
    private static final long SATURATED_ROUND_NANOS = 2_000_000;

    /** The time constant of the average during saturation, and of the growth after it. */
    private static final double ADAPTATION_NANOS = 20_000_000;

    private static final double THROUGHPUT_AVERAGE_NANOS = 50_000_000;

    private long periodStartNanos;
    private long periodStartSequence;
    private long periodStartBusyNanos;
    private long periodRoundCount;
    private long lastIdleNanos;
    private long lastIdleSequence;

    /** Decaying sums over the current run of saturated periods. */
    private double saturatedEntryCount;

    private double saturatedNanos;
    private double capacityPerSecond = Double.POSITIVE_INFINITY;
    private double throughputPerSecond;

    DrainRate(long nowNanos, long appliedSequence, long loopBusyNanos) {
        periodStartNanos = nowNanos;
        periodStartSequence = appliedSequence;
        periodStartBusyNanos = loopBusyNanos;
        lastIdleNanos = nowNanos;
        lastIdleSequence = appliedSequence;
    }

    /** Returns true if the round ended a period. */
    boolean recordRound(long nowNanos, long appliedSequence, boolean matcherIdle, long loopBusyNanos) {
        periodRoundCount++;
        if (matcherIdle) {
            lastIdleNanos = nowNanos;
            lastIdleSequence = appliedSequence;
        }
        boolean onset = !isSaturated() && nowNanos - lastIdleNanos >= ONSET_NANOS;
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < (onset ? 1 : PERIOD_NANOS)) {
            return false;
        }
        long entryCount = appliedSequence - periodStartSequence;
        double decay = StrictMath.exp(-periodNanos / ADAPTATION_NANOS);
        boolean loopSaturated = periodNanos >= periodRoundCount * SATURATED_ROUND_NANOS
                && (double) (loopBusyNanos - periodStartBusyNanos) >= SATURATED_UTILIZATION * periodNanos;
        if (onset) {
            saturatedEntryCount = (double) (appliedSequence - lastIdleSequence);
            saturatedNanos = (double) (nowNanos - lastIdleNanos);
        } else if (lastIdleNanos < periodStartNanos || loopSaturated) {
            saturatedEntryCount = saturatedEntryCount * decay + entryCount;
            saturatedNanos = saturatedNanos * decay + periodNanos;

        } else {
            saturatedEntryCount = 0;
            saturatedNanos = 0;
            capacityPerSecond = Math.max(capacityPerSecond, entryCount * 1e9 / periodNanos) / decay;
        }
        if (isSaturated()) {
            capacityPerSecond = Math.max(1, saturatedEntryCount) * 1e9 / saturatedNanos;
        }
        throughputPerSecond += (entryCount * 1e9 / periodNanos - throughputPerSecond)
                * Math.min(1, periodNanos / THROUGHPUT_AVERAGE_NANOS);
        periodStartNanos = nowNanos;
        periodStartSequence = appliedSequence;
        periodStartBusyNanos = loopBusyNanos;

        periodRoundCount = 0;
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
