package io.beacon.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Averages the stalls of one process into a {@link StallSummary}. It has no clock. See journal/slow-members.md. */
public final class StallMeter {
    private static final long SHORT_WINDOW_NANOS = MILLISECONDS.toNanos(100);
    private static final long LONG_WINDOW_NANOS = MILLISECONDS.toNanos(1_000);
    private static final double PEAK_DECAY_NANOS = 5e9;
    /** One stall predicts no other, so it adds at most this share of the lowest fraction at which a member is slow. */
    private static final double MAX_STALL_SHARE = 0.75;
    /** The weight that the earlier stalls of a burst keep at each further one. */
    private static final double BURST_DECAY_FACTOR = 0.75;

    private static final class Average {
        private final double windowNanos;
        private final double maxStallNanos;
        private double fraction;
        private double peakFraction;

        Average(long windowNanos, double minSlowFraction) {
            this.windowNanos = (double) windowNanos;
            maxStallNanos = MAX_STALL_SHARE * minSlowFraction * windowNanos;
        }

        void decayFractions(long intervalNanos) {
            fraction *= StrictMath.exp(-intervalNanos / windowNanos);
            peakFraction *= StrictMath.exp(-intervalNanos / PEAK_DECAY_NANOS);
        }

        void addStall(long stallNanos) {
            addFraction(Math.min((double) stallNanos, maxStallNanos) / windowNanos);
        }

        /** Adds a stalled fraction that is spread evenly over the last intervalNanos. */
        void addInterval(double stalledFraction, long intervalNanos) {
            addFraction(stalledFraction * -StrictMath.expm1(-intervalNanos / windowNanos));
        }

        private void addFraction(double addedFraction) {
            fraction = Math.min(1, fraction + addedFraction);
            peakFraction = Math.max(peakFraction, fraction);
        }

        StallSummary.Window createWindow() {
            return new StallSummary.Window(fraction, peakFraction);
        }
    }

    private final Average shortAverage = new Average(SHORT_WINDOW_NANOS, StallSummary.MIN_SHORT_FRACTION);
    private final Average longAverage = new Average(LONG_WINDOW_NANOS, StallSummary.MIN_LONG_FRACTION);
    private long updateNanos;
    private long stallEndNanos;
    private double burstStalledNanos;
    private double burstDurationNanos;
    private long longestStallNanos;
    private long stealSampleNanos;
    private long stalledNanosSinceStealSample;

    public StallMeter(long nowNanos) {
        updateNanos = nowNanos;
        stealSampleNanos = nowNanos;
        stallEndNanos = nowNanos - LONG_WINDOW_NANOS;
    }

    /** Records a stall that ends at nowNanos. */
    public void recordStall(long nowNanos, long stallNanos) {
        decayAverages(nowNanos);
        shortAverage.addStall(stallNanos);
        longAverage.addStall(stallNanos);
        long cycleNanos = nowNanos - stallEndNanos;
        boolean inBurst = cycleNanos - stallNanos < SHORT_WINDOW_NANOS;
        burstStalledNanos = inBurst ? BURST_DECAY_FACTOR * burstStalledNanos + stallNanos : 0;
        burstDurationNanos = inBurst ? BURST_DECAY_FACTOR * burstDurationNanos + cycleNanos : 0;
        stallEndNanos = nowNanos;
        longestStallNanos = Math.max(longestStallNanos, stallNanos);
        stalledNanosSinceStealSample += stallNanos;
    }

    /**
     * Records the machine's steal time since the previous call. The part that the recorded stalls do not explain was on other
     * cores, or in stalls that are too short to measure.
     */
    public void recordStealFraction(long nowNanos, double stealFraction) {
        decayAverages(nowNanos);
        long intervalNanos = nowNanos - stealSampleNanos;
        double excessFraction = stealFraction - (double) stalledNanosSinceStealSample / intervalNanos;
        if (excessFraction > 0) {
            shortAverage.addInterval(excessFraction, intervalNanos);
            longAverage.addInterval(excessFraction, intervalNanos);
        }
        stealSampleNanos = nowNanos;
        stalledNanosSinceStealSample = 0;
    }

    /** Returns the fraction of the short window at the latest stall or sample. */
    double getShortFraction() {
        return shortAverage.fraction;
    }

    /** Also restarts {@link StallSummary#longestStallNanos}. */
    public StallSummary takeSummary(long nowNanos) {
        decayAverages(nowNanos);
        boolean inBurst = burstDurationNanos > 0 && nowNanos - stallEndNanos < SHORT_WINDOW_NANOS;
        StallSummary summary = new StallSummary(
                shortAverage.createWindow(),
                longAverage.createWindow(),
                inBurst ? burstStalledNanos / (burstDurationNanos + (double) (nowNanos - stallEndNanos)) : 0,
                longestStallNanos);
        longestStallNanos = 0;
        return summary;
    }

    private void decayAverages(long nowNanos) {
        shortAverage.decayFractions(nowNanos - updateNanos);
        longAverage.decayFractions(nowNanos - updateNanos);
        updateNanos = nowNanos;
    }
}
