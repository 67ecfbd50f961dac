package io.beacon.runtime;

/** A failure timeout that stays above the recent delays of peers that had not failed, as on a contended host. */
public final class AdaptiveTimeout {
    /** The timeout is this multiple of the longest recent delay. */
    private static final double DELAY_FACTOR = 2.5;

    private static final double DECAY_NANOS = 15e9;

    private final RunClock clock;
    private final long minNanos;
    private final long maxNanos;
    private double raisedNanos;
    private long raiseTimeNanos;

    public AdaptiveTimeout(RunClock clock, long minNanos, long maxNanos) {
        this.clock = clock;
        this.minNanos = minNanos;
        this.maxNanos = maxNanos;
    }

    /** Records a silence or a wait that ended with a response. */
    public void recordDelay(long delayNanos) {
        double requiredNanos = Math.min(DELAY_FACTOR * delayNanos, (double) maxNanos);
        if (requiredNanos > minNanos && requiredNanos > getNanos()) {
            raisedNanos = requiredNanos;
            raiseTimeNanos = clock.getNanos();
        }
    }

    public long getNanos() {
        return Math.max(
                minNanos, (long) (raisedNanos * StrictMath.exp((raiseTimeNanos - clock.getNanos()) / DECAY_NANOS)));
    }
}
