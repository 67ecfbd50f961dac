package io.beacon.partition.admission;

/**
 * Measures how much work per second a partition can do. Only a saturated partition shows that rate: one that has had
 * a queue in every recent round. At any other time the estimate grows without limit.
 */
final class DrainRate {
    private static final long PERIOD_NANOS = 5_000_000;

    /** Until saturation is noticed the credits bound nothing, so a queue this old ends the period at once. */
    private static final long ONSET_NANOS = 4_000_000;

    /**
     * A round reads all input, so only one that is busy for this long shows a queue in the sockets. No round counts as longer,
     * because a single long one may be a pause of the process.
     */
    private static final long LONG_ROUND_NANOS = 2_000_000;

    /** The time constant of the averages, and of the growth after a saturation. */
    private static final double ADAPTATION_NANOS = 20_000_000;

    /** A saturation of this length is no single pause, so its mean rate is the capacity. */
    private static final double SUSTAINED_NANOS = 200_000_000;

    /** Credits keep the queue short, so an overloaded partition is idle at times. A shorter gap does not end its overload. */
    private static final long MAX_GAP_NANOS = 100_000_000;

    private long controlDelayNanos;
    private long overloadStartNanos;
    private long lastSaturatedNanos;
    private long periodStartNanos;
    private long lastRoundNanos;
    private long lastRoundBusyNanos;
    private long queuedNanos;
    private long periodWork;
    private long periodRunningNanos;
    private long lastIdleNanos;
    private long workSinceIdle;

    /** Decaying sums over the current run of saturated periods. */
    private double saturatedWork;

    private double saturatedNanos;
    /** The same sums with the time constant SUSTAINED_NANOS. */
    private double sustainedWork;

    private double sustainedNanos;
    private double capacityPerSecond = Double.POSITIVE_INFINITY;
    private double throughputPerSecond;

    DrainRate(long nowNanos, long loopBusyNanos) {
        periodStartNanos = nowNanos;
        lastRoundNanos = nowNanos;
        lastRoundBusyNanos = loopBusyNanos;
        lastIdleNanos = nowNanos;
        overloadStartNanos = nowNanos;
        lastSaturatedNanos = nowNanos - MAX_GAP_NANOS;
    }

    /** Returns the duration of the period that this round has ended, or 0. */
    long recordRound(long nowNanos, long work, boolean matcherIdle, long loopBusyNanos) {

        periodWork += work;
        workSinceIdle += work;
        long roundNanos = Math.min(nowNanos - lastRoundNanos, LONG_ROUND_NANOS);
        queuedNanos += roundNanos;
        periodRunningNanos += roundNanos;
        if (matcherIdle && loopBusyNanos - lastRoundBusyNanos < LONG_ROUND_NANOS) {
            lastIdleNanos = nowNanos;
            workSinceIdle = 0;
            queuedNanos = 0;
        }
        lastRoundNanos = nowNanos;
        lastRoundBusyNanos = loopBusyNanos;
        boolean onset = !isSaturated() && queuedNanos >= ONSET_NANOS;
        long periodNanos = nowNanos - periodStartNanos;
        if (periodNanos < (onset ? 1 : PERIOD_NANOS)) {
            return 0;
        }

        double decay = StrictMath.exp(-periodNanos / (ADAPTATION_NANOS + controlDelayNanos));
        double periodRate = periodWork * 1e9 / periodNanos;
        throughputPerSecond = throughputPerSecond * decay + periodRate * (1 - decay);

        double grownCapacityPerSecond = capacityPerSecond * StrictMath.exp(periodRunningNanos / ADAPTATION_NANOS);
        if (onset) {
            saturatedWork = (double) workSinceIdle;
            saturatedNanos = (double) (nowNanos - lastIdleNanos);
        } else if (queuedNanos >= ONSET_NANOS) {
            saturatedWork = saturatedWork * decay + periodWork;
            saturatedNanos = saturatedNanos * decay + periodNanos;
        } else {
            saturatedWork = 0;
            saturatedNanos = 0;
            // A pause is no evidence of spare capacity.
            capacityPerSecond =
                    Math.max(capacityPerSecond, periodRate) * StrictMath.exp(periodRunningNanos / ADAPTATION_NANOS);
        }
        boolean overloaded = nowNanos - lastSaturatedNanos < MAX_GAP_NANOS;
        overloadStartNanos = overloaded ? overloadStartNanos : nowNanos;
        lastSaturatedNanos = isSaturated() ? nowNanos : lastSaturatedNanos;
        double sustainedDecay = overloaded ? StrictMath.exp(-periodNanos / SUSTAINED_NANOS) : 0;
        sustainedWork = sustainedWork * sustainedDecay + periodWork;
        sustainedNanos = sustainedNanos * sustainedDecay + periodNanos;
        if (isSaturated()) {
            // A saturation that starts with a pause has measured only that pause.
            capacityPerSecond = Math.max(throughputPerSecond, Math.max(1, saturatedWork) * 1e9 / saturatedNanos);
        }
        if (isSaturated() && isOverloadSustained()) {
            // The rate between two pauses is no evidence of more capacity.
            capacityPerSecond = Math.min(capacityPerSecond, Math.max(grownCapacityPerSecond, getSustainedPerSecond()));
        }
        periodStartNanos = nowNanos;

        periodWork = 0;
        periodRunningNanos = 0;
        return periodNanos;
    }

    /** Lengthens the averages by the time in which credits take effect, because a shorter pause has ended by then. */
    void setControlDelayNanos(long delayNanos) {
        controlDelayNanos = delayNanos;
    }

    boolean isSaturated() {
        return saturatedNanos > 0;
    }

    /** Returns whether the partition has been saturated within {@link #MAX_GAP_NANOS}. */
    boolean isOverloaded() {
        return lastRoundNanos - lastSaturatedNanos < MAX_GAP_NANOS;
    }

    double getCapacityPerSecond() {
        return capacityPerSecond;
    }

    /** Returns the mean rate of a long saturation, or infinity without one. */
    double getSustainedPerSecond() {
        return isOverloadSustained() ? sustainedWork * 1e9 / sustainedNanos : Double.POSITIVE_INFINITY;
    }

    private boolean isOverloadSustained() {
        return lastSaturatedNanos - overloadStartNanos >= SUSTAINED_NANOS;
    }
}
