package io.beacon.partition.admission;

/**
 * Keeps the reduction of an {@link AdmissionWindow} only if it costs no throughput. A queue in the event loop or the journal looks
 * like a fixed delay, so only a trial tells them apart: consecutive intervals use windows of different sizes, and the larger one wins
 * if it serves clearly more.
 */
final class WindowScale {
    private static final double STEP_FACTOR = 1.4;
    private static final double MAX_DELAY_RATIO = 1.5;
    private static final double MIN_GAIN_FACTOR = 1.15;

    /** A window of this duration misses the bound on a response, so it grows only if the throughput is nearly proportional to it. */
    private static final long LONG_DURATION_NANOS = 40_000_000;

    private static final double MIN_LONG_GAIN_FACTOR = 1.3;

    /** An interval lasts this many durations of the window. The first still has the work of the previous interval. */
    private static final int INTERVAL_DURATION_COUNT = 4;

    private static final double DECAY_NANOS = 500_000_000;

    private double factor = 1;
    private double previousFactor;
    private double previousRate;
    private long elapsedNanos;
    private long measuredNanos;
    private long backloggedNanos;
    private long fullNanos;
    private long measuredWork;
    private double expectedWork;

    double getFactor() {
        return factor;
    }

    /** Call without an overload. The factor decays for undelayedNanos, while the window's base delay takes its part. */
    void reset(long undelayedNanos) {
        factor = 1 + (factor - 1) * StrictMath.exp(-undelayedNanos / DECAY_NANOS);
        previousFactor = 0;
        startInterval();
    }

    /** The trials then reduce the window step by step. */
    void raiseFactor(double multiplier) {
        factor *= Math.max(1, multiplier);
    }

    /** Call during an overload. capacity is the rate that the window assumes, and full is whether the demand exceeds the window. */
    void recordPeriod(
            long periodNanos, long work, double capacity, long durationNanos, boolean backlogged, boolean full) {
        if (elapsedNanos >= durationNanos) {
            measuredNanos += periodNanos;
            measuredWork += work;
            expectedWork += capacity * periodNanos;
            backloggedNanos += backlogged ? periodNanos : 0;
            fullNanos += full ? periodNanos : 0;
        }
        elapsedNanos += periodNanos;
        if (measuredNanos < (INTERVAL_DURATION_COUNT - 1) * durationNanos || work == 0) {
            return;
        }
        double rate = (double) measuredWork / measuredNanos;
        double nextFactor = factor;
        if (2 * backloggedNanos > measuredNanos) {
            nextFactor = Math.max(1, factor / STEP_FACTOR); // A backlog shows that the window is large enough.
        } else if (2 * fullNanos > measuredNanos) {
            // By Little's law, this is the time to a result divided by the duration. Above 1, the window keeps
            // shrinking.
            double delayRatio = expectedWork / measuredWork;
            nextFactor = delayRatio > MAX_DELAY_RATIO
                    ? factor * delayRatio * STEP_FACTOR
                    : selectFactor(rate, durationNanos);
        }
        previousFactor = factor;
        previousRate = rate;
        factor = nextFactor;
        startInterval();
    }

    private double selectFactor(double rate, long durationNanos) {
        double minGain = durationNanos < LONG_DURATION_NANOS ? MIN_GAIN_FACTOR : MIN_LONG_GAIN_FACTOR;
        boolean largerWins = factor >= previousFactor ? rate > minGain * previousRate : previousRate > minGain * rate;
        boolean comparable = previousFactor != 0 && previousFactor != factor;
        return !comparable || largerWins || factor == 1 ? factor * STEP_FACTOR : Math.max(1, factor / STEP_FACTOR);
    }

    private void startInterval() {
        elapsedNanos = 0;
        measuredNanos = 0;
        backloggedNanos = 0;
        fullNanos = 0;
        measuredWork = 0;
        expectedWork = 0;
    }
}
