package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;

/** Classifies one pair from its owner's load reports, as docs/migration-policy.md describes. */
public final class SurgeDetector {
    public enum State {
        COOL,
        /** Nearly every command adds a resting order. */
        BULK_LOADING,
        SURGING,
        /** Hot, but below half of its threshold at the moment. */
        SUBSIDING;

        public boolean isHot() {
            return this == SURGING || this == SUBSIDING;
        }
    }

    /**
     * The changes between two reports.
     *
     * @param load the part of the partition's utilization that is attributed to this pair
     * @param busyFraction the part of the interval that the partition spent on this pair's commands
     * @param dominant whether the pair had at least half of the partition's commands
     * @param overloadsOthers whether the partition is overloaded and has commands for other pairs
     * @param saturated whether the partition is near its capacity and has commands for other pairs
     * @param marketActive whether any pair of the cluster is trading
     */
    public record Sample(
            long endEpochNanos,
            long intervalNanos,
            long commandCount,
            long addedOrderCount,
            double load,
            double busyFraction,
            boolean dominant,
            boolean overloadsOthers,
            boolean saturated,
            boolean marketActive) {}

    /** One late report must not confirm a surge or an overload by itself. */
    static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(60);

    private static final long BUCKET_NANOS = MILLISECONDS.toNanos(500);
    private static final int BASELINE_BUCKET_COUNT = 64;
    private static final int MIN_BASELINE_BUCKET_COUNT = 3;
    private static final int CALM_BUCKET_COUNT = 2;
    private static final double MIN_TRADING_RATE = 20;
    private static final double BULK_ORDER_FRACTION = 0.8;
    private static final int BULK_CONFIRMATION_FACTOR = 10;
    private static final int SATURATION_CONFIRMATION_FACTOR = 3;
    private static final double DOMINANT_LOAD = 0.3;

    private final PolicySettings settings;
    private final boolean canSurge;
    private final long confirmationNanos;
    private final MovingAverage rate = new MovingAverage();
    private final MovingAverage addedOrderRate = new MovingAverage();
    private final MovingAverage load = new MovingAverage();
    private final double[] bucketRates = new double[BASELINE_BUCKET_COUNT];
    private long storedBucketCount;
    private double baselineRate = -1;
    private long bucketNanos;
    private long bucketCommandCount;
    private long bucketAddedOrderCount;
    private boolean trading;
    private boolean dominant;
    private long aboveThresholdNanos;
    private long thresholdEpochNanos;
    private boolean hot;
    private double calmRate;
    private int calmBucketCount;
    private long coolNanos;

    /** Without canSurge it only measures. A login storm is over before the session registry could use a spare. */
    public SurgeDetector(PolicySettings settings, boolean canSurge) {
        this.settings = settings;
        this.canSurge = canSurge;
        confirmationNanos = MILLISECONDS.toNanos(settings.confirmationMillis());
    }

    /** Returns whether this sample made the pair hot. */
    public boolean addSample(Sample sample) {
        boolean wasHot = hot;
        long intervalNanos = sample.intervalNanos();
        double sampleRate = sample.commandCount() * 1e9 / intervalNanos;
        rate.addSample(sampleRate, intervalNanos);
        addedOrderRate.addSample(sample.addedOrderCount() * 1e9 / intervalNanos, intervalNanos);
        load.addSample(sample.load(), intervalNanos);
        coolNanos = hot ? 0 : coolNanos + intervalNanos;

        dominant = sample.dominant();
        long creditNanos = getCreditNanos(sample, sampleRate);
        if (creditNanos > 0 && aboveThresholdNanos == 0 && !hot) {
            thresholdEpochNanos = sample.endEpochNanos() - intervalNanos;
        }
        aboveThresholdNanos = Math.max(0, Math.min(aboveThresholdNanos + creditNanos, confirmationNanos));
        if (!hot && aboveThresholdNanos == confirmationNanos) {
            markHot(Math.min(getThresholdRate(), rate.getValue()) / 2);
        }
        addToBucket(sample);
        return hot && !wasHot;
    }

    /** Adopts a previous leader's finding, which matters if this detector has not seen the start of the surge. */
    public void restoreSurge(double storedBaselineRate, long storedThresholdEpochNanos) {
        double storedCalmRate = computeThresholdRate(storedBaselineRate, true) / 2;
        if (!hot && rate.getValue() >= storedCalmRate) {
            baselineRate = storedBaselineRate;
            storedBucketCount = storedBaselineRate < 0 ? 0 : BASELINE_BUCKET_COUNT;
            Arrays.fill(bucketRates, storedBaselineRate);
            markHot(storedCalmRate);
        }
        if (hot) {
            thresholdEpochNanos = storedThresholdEpochNanos;
        }
    }

    public State getState() {
        if (hot) {
            return aboveThresholdNanos > 0 ? State.SURGING : State.SUBSIDING;
        }
        return isBulkLoading() ? State.BULK_LOADING : State.COOL;
    }

    public double getRate() {
        return rate.getValue();
    }

    public double getLoad() {
        return load.getValue();
    }

    /** Returns the median rate outside surges, or -1 while it is unknown. */
    public double getBaselineRate() {
        return baselineRate;
    }

    public double getThresholdRate() {
        return computeThresholdRate(baselineRate, dominant);
    }

    /** Returns the start of the first sample of the latest surge. */
    public long getThresholdEpochNanos() {
        return thresholdEpochNanos;
    }

    /** Returns for how long the pair has been observed since it was last hot. */
    public long getCoolNanos() {
        return coolNanos;
    }

    /** Returns whether the last complete bucket had commands other than a bulk load. */
    public boolean isTrading() {
        return trading;
    }

    /** A high rate alone does not single out one of several equally busy pairs. */
    private double computeThresholdRate(double baseline, boolean dominantPair) {
        double maxRate = settings.hotCommandsPerSecond() * (dominantPair ? 1 : settings.surgeFactor());
        return baseline < 0
                ? maxRate
                : Math.min(
                        Math.max(baseline * settings.surgeFactor(), (double) settings.minHotCommandsPerSecond()),
                        maxRate);
    }

    /** Returns what the sample adds to the time above the threshold. A sample below it subtracts double. */
    private long getCreditNanos(Sample sample, double sampleRate) {
        long stepNanos = Math.min(sample.intervalNanos(), MAX_SAMPLE_NANOS);
        if (hot) {
            return sampleRate >= calmRate ? stepNanos : -2 * stepNanos;
        }
        boolean causesOverload = sample.overloadsOthers()
                && sample.load() >= DOMINANT_LOAD
                && (sampleRate >= settings.minHotCommandsPerSecond() || sample.busyFraction() >= DOMINANT_LOAD);
        if (isBulkLoading()) {
            return causesOverload ? stepNanos / BULK_CONFIRMATION_FACTOR : -2 * stepNanos;
        }
        boolean aboveThreshold = sampleRate >= getThresholdRate();
        if (aboveThreshold && sample.saturated() && (sample.dominant() || sample.load() >= DOMINANT_LOAD)) {
            // Other pairs are about to wait. Two reports remain the minimum.
            return Math.max(stepNanos, Math.min(SATURATION_CONFIRMATION_FACTOR * stepNanos, confirmationNanos / 2));
        }
        return causesOverload || aboveThreshold ? stepNanos : -2 * stepNanos;
    }

    private boolean isBulkLoading() {
        return rate.getValue() >= MIN_TRADING_RATE
                && addedOrderRate.getValue() >= BULK_ORDER_FRACTION * rate.getValue();
    }

    private void markHot(double newCalmRate) {
        hot = canSurge;
        calmRate = newCalmRate;
        calmBucketCount = 0;
        coolNanos = 0;
    }

    private void addToBucket(Sample sample) {
        bucketNanos += sample.intervalNanos();
        bucketCommandCount += sample.commandCount();
        bucketAddedOrderCount += sample.addedOrderCount();
        if (bucketNanos < BUCKET_NANOS) {
            return;
        }
        double bucketRate = bucketCommandCount * 1e9 / bucketNanos;
        boolean bulk =
                bucketRate >= MIN_TRADING_RATE && bucketAddedOrderCount >= BULK_ORDER_FRACTION * bucketCommandCount;
        trading = !bulk && bucketRate >= MIN_TRADING_RATE;
        if (hot) {
            calmBucketCount = bucketRate <= calmRate ? calmBucketCount + 1 : 0;
            if (calmBucketCount == CALM_BUCKET_COUNT) {
                hot = false;
                aboveThresholdNanos = 0;
            }
        } else if (trading || (!bulk && sample.marketActive())) {
            addBaselineBucket(bucketRate);
        }
        bucketNanos = 0;
        bucketCommandCount = 0;
        bucketAddedOrderCount = 0;
    }

    private void addBaselineBucket(double bucketRate) {
        bucketRates[(int) (storedBucketCount++ % BASELINE_BUCKET_COUNT)] = bucketRate;
        if (storedBucketCount >= MIN_BASELINE_BUCKET_COUNT) {
            double[] sorted = Arrays.copyOf(bucketRates, (int) Math.min(storedBucketCount, BASELINE_BUCKET_COUNT));
            Arrays.sort(sorted);
            baselineRate = sorted[sorted.length / 2];
        }
    }
}
