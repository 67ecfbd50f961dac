package io.beacon.runtime;

/** A failure timeout that stays above the recent delays of peers that had not failed, as on a contended host. */
public final class AdaptiveTimeout {
    private static final double DECAY_NANOS = 15e9;

    private final RunClock clock;
    private final double delayFactor;
    private final long minNanos;
    private final long maxNanos;
    private double raisedNanos;
    private long raiseTimeNanos;

    /** The timeout is delayFactor times the longest recent delay. */
    public AdaptiveTimeout(RunClock clock, double delayFactor, long minNanos, long maxNanos) {
        this.delayFactor = delayFactor;
        this.clock = clock;
        this.minNanos = minNanos;
        this.maxNanos = maxNanos;
    }

    /** Records a silence or a wait that ended with a response. */
    public void recordDelay(long delayNanos) {
        double requiredNanos = Math.min(delayFactor * delayNanos, (double) maxNanos);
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
