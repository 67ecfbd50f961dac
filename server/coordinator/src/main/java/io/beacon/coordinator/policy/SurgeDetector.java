package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates one pair's demand from its owner's load reports, and classifies it as docs/migration-policy.md describes.
 * Demand is offered work per second; an ordinary command is one unit of work.
 */
public final class SurgeDetector {
    public enum State {
        COOL,
        SURGING,
        /** Hot, but below the demand that ends the surge at the moment. */
        SUBSIDING;

        public boolean isHot() {
            return this != COOL;
        }
    }

    /**
     * The changes between two reports.
     *
     * @param commandCount the sequenced commands
     * @param offeredWorkCount the work that arrived at the gateways, including queued and refused commands
     * @param dominant whether the pair had at least half of the partition's offered work
     * @param pressure the partition's, if the pair had at least half of the work that exceeded its pairs' baselines
     * @param saturated see {@link OverloadDetector#isSaturated}
     * @param marketBaselineRate the median of all pairs' measured baselines, or -1
     */
    public record Sample(
            long endEpochNanos,
            long intervalNanos,
            long commandCount,
            long offeredWorkCount,
            boolean dominant,
            OverloadDetector.Pressure pressure,
            boolean saturated,
            double marketBaselineRate) {}

    /** One late report must not confirm a surge or an overload by itself. */
    static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(60);

    static final long SHORT_AVERAGE_MILLIS = 100;

    private static final long LONG_AVERAGE_MILLIS = 500;
    private static final long FORECAST_MILLIS = 2_000;
    private static final long PEAK_DECAY_MILLIS = 2_000;
    private static final double DEFERRAL_DECAY_NANOS = 2e9;
    private static final int MAX_EVIDENCE_FACTOR = 3;
    private static final long SURGE_END_NANOS = MILLISECONDS.toNanos(1_000);

    /** A lower rate is the remainder of an average. */
    private static final double IDLE_RATE = 0.1;

    /** A lower demand counts as 0. One command raises the average by less, so a rarely traded pair needs no further samples. */
    private static final double NEGLIGIBLE_DEMAND = 10;

    private final PolicySettings settings;
    private final boolean canSurge;
    private final long confirmationNanos;
    private final Baseline baseline;
    private final MovingAverage commandRate = new MovingAverage(SHORT_AVERAGE_MILLIS);
    private final MovingAverage demand = new MovingAverage(SHORT_AVERAGE_MILLIS);
    private final MovingAverage laggingDemand = new MovingAverage(LONG_AVERAGE_MILLIS);
    private final MovingAverage peakDemand = new MovingAverage(PEAK_DECAY_MILLIS);
    private boolean dominant;
    private double deferredWorkCount;
    private long aboveThresholdNanos;
    private long thresholdEpochNanos;
    private boolean hot;
    private double surgeEndRate;
    private long subsidedNanos;
    private long stateNanos;
    private boolean suspended;
    private long suspensionStartNanos;

    /** Without canSurge it only measures. A login storm is over before the session registry could use a spare. */
    public SurgeDetector(PolicySettings settings, boolean canSurge) {
        this.settings = settings;
        this.canSurge = canSurge;
        confirmationNanos = MILLISECONDS.toNanos(settings.confirmationMillis());
        baseline = new Baseline(settings.surgeFactor());
    }

    /** Returns whether this sample made the pair hot. */
    public boolean addSample(Sample sample) {
        long intervalNanos = sample.intervalNanos();
        double sampleRate = sample.offeredWorkCount() * 1e9 / intervalNanos;
        double newWorkRate = subtractDeferredWork(sample);
        updateAverages(sample, sampleRate, newWorkRate);
        dominant = sample.dominant();
        long stepNanos = Math.min(intervalNanos, MAX_SAMPLE_NANOS);
        boolean above = hot ? sampleRate >= surgeEndRate : newWorkRate >= getThresholdRate();
        if (above && aboveThresholdNanos == 0 && !hot) {
            thresholdEpochNanos = sample.endEpochNanos() - intervalNanos;
        }
        // A sample without any command during a high demand shows a stall, not the end of that demand.
        boolean stalled = sample.offeredWorkCount() == 0 && demand.getValue() >= getThresholdRate();
        if (!stalled) {

            aboveThresholdNanos +=
                    above ? computeEvidenceNanos(sample.pressure(), sampleRate, stepNanos) : -2 * stepNanos;
            aboveThresholdNanos = Math.max(0, Math.min(aboveThresholdNanos, confirmationNanos));
        }
        stateNanos += intervalNanos;
        if (hot) {
            advanceSurge(demand.getValue() >= surgeEndRate ? -stepNanos : stepNanos);
            return false;
        }
        // A saturation that the pair causes is its own confirmation: other pairs are already waiting.
        if (canSurge && (aboveThresholdNanos == confirmationNanos || (above && dominant && sample.saturated()))) {
            startSurge(Math.min(getThresholdRate(), demand.getValue()) / 2);
            return true;
        }
        baseline.addSample(sample.offeredWorkCount(), intervalNanos, sample.marketBaselineRate());
        return false;
    }

    /** Returns true if further samples without commands may be omitted. {@link #resumeSampling} must precede the next one. */
    public boolean trySuspendSampling(long nowNanos) {
        commandRate.setValue(getRate(nowNanos));
        suspended = !hot
                && aboveThresholdNanos == 0
                && Math.max(demand.getValue(), commandRate.getValue()) < NEGLIGIBLE_DEMAND;
        if (suspended) {
            suspensionStartNanos = nowNanos;
            demand.setValue(0);
        }
        return suspended;
    }

    /** Accounts for the samples that were omitted until nowNanos, if any. */
    public void resumeSampling(long nowNanos, double marketBaselineRate) {
        if (suspended && nowNanos > suspensionStartNanos) {
            double rate = getRate(nowNanos);
            addSample(new Sample(
                    0,
                    nowNanos - suspensionStartNanos,
                    0,
                    0,
                    false,
                    OverloadDetector.Pressure.NONE,
                    false,
                    marketBaselineRate));
            commandRate.setValue(rate);
        }
        suspended = false;
    }

    /** Adopts a previous leader's finding, which matters if this detector has not seen the start of the surge. */
    public void restoreSurge(double storedBaselineRate, long storedThresholdEpochNanos) {
        double storedEndRate = computeThresholdRate(storedBaselineRate, true) / 2;
        if (!hot && demand.getValue() >= storedEndRate) {
            baseline.restoreRate(storedBaselineRate);
            startSurge(storedEndRate);
        }
        if (hot) {
            thresholdEpochNanos = storedThresholdEpochNanos;
        }
    }

    public State getState() {
        if (hot) {
            return aboveThresholdNanos > 0 ? State.SURGING : State.SUBSIDING;
        }
        return State.COOL;
    }

    /** Returns the sequenced commands per second. The average continues to decay while samples are omitted. */
    public double getRate(long nowNanos) {
        long omittedNanos = suspended ? Math.max(0, nowNanos - suspensionStartNanos) : 0;
        double rate = commandRate.getValue() * StrictMath.exp(-omittedNanos / (SHORT_AVERAGE_MILLIS * 1e6));
        return rate < IDLE_RATE ? 0 : rate;
    }

    public long getDemand() {
        return Math.round(demand.getValue());
    }

    /** Returns the demand to leave room for. That of a rising pair follows its trend, and that of a hot one its peak. */
    public long getExpectedDemand() {
        if (!hot && aboveThresholdNanos == 0) {
            return getDemand();
        }
        // On a ramp, each average lags by its time constant.
        double risePerMillisecond =
                (demand.getValue() - laggingDemand.getValue()) / (LONG_AVERAGE_MILLIS - SHORT_AVERAGE_MILLIS);
        return Math.round(Math.max(peakDemand.getValue(), demand.getValue() + risePerMillisecond * FORECAST_MILLIS));
    }

    /** Returns the usual demand, or -1 while it is unknown. */
    public double getBaselineRate() {
        return baseline.getRate();
    }

    /** Returns whether the baseline comes from this pair's own trading. */
    public boolean hasMeasuredBaseline() {
        return baseline.isMeasured();
    }

    public double getThresholdRate() {
        return computeThresholdRate(baseline.getRate(), dominant);
    }

    /** Returns the start of the first sample of the latest surge. */
    public long getThresholdEpochNanos() {
        return thresholdEpochNanos;
    }

    /** Returns for how long the pair has been observed since it became hot, or cool. */
    public long getStateNanos(long nowNanos) {
        return stateNanos + (suspended ? nowNanos - suspensionStartNanos : 0);
    }

    /** Waiting costs more on a busy partition, so a steep surge counts faster there. While commands stall, two reports suffice. */
    private long computeEvidenceNanos(OverloadDetector.Pressure pressure, double rate, long stepNanos) {
        double factor = rate / Math.min(getThresholdRate(), (double) settings.hotCommandsPerSecond());
        if (pressure == OverloadDetector.Pressure.NONE || factor <= 1) {
            return stepNanos;
        }
        long maxNanos = Math.max(stepNanos, confirmationNanos / 2);
        boolean urgent = pressure == OverloadDetector.Pressure.STALLING && factor >= 2;
        // The limit keeps a burst that delays no command from moving a quiet pair.
        return urgent ? maxNanos : Math.min((long) (stepNanos * Math.min(factor, MAX_EVIDENCE_FACTOR)), maxNanos);
    }

    private void updateAverages(Sample sample, double sampleRate, double newWorkRate) {
        long intervalNanos = sample.intervalNanos();
        commandRate.addSample(sample.commandCount() * 1e9 / intervalNanos, intervalNanos);
        demand.addSample(sampleRate, intervalNanos);
        if (sample.saturated() && (hot || newWorkRate >= getThresholdRate())) {
            demand.setValue(Math.max(demand.getValue(), newWorkRate));
        }
        laggingDemand.addSample(sampleRate, intervalNanos);
        if (hot) {
            peakDemand.addPeakSample(demand.getValue(), intervalNanos);
        } else {
            peakDemand.setValue(demand.getValue());
        }
    }

    /** Returns the sample's demand without the work that a preceding stall of the clients or gateways has deferred. */
    private double subtractDeferredWork(Sample sample) {
        double usualRate = hot ? peakDemand.getValue() : baseline.isMeasured() ? baseline.getRate() : 0;
        double excessCount = sample.offeredWorkCount() - usualRate * sample.intervalNanos() / 1e9;
        deferredWorkCount = Math.min(deferredWorkCount, usualRate * DEFERRAL_DECAY_NANOS / 1e9);
        double lateCount = Math.max(0, Math.min(excessCount, deferredWorkCount));
        deferredWorkCount =
                Math.max(0, deferredWorkCount - excessCount) / (1 + sample.intervalNanos() / DEFERRAL_DECAY_NANOS);
        return (sample.offeredWorkCount() - lateCount) * 1e9 / sample.intervalNanos();
    }

    /** A high demand alone does not single out one of several equally busy pairs. */
    private double computeThresholdRate(double baselineRate, boolean dominantPair) {
        double maxRate = settings.hotCommandsPerSecond() * (dominantPair ? 1 : settings.surgeFactor());
        return baselineRate < 0
                ? maxRate
                : Math.min(
                        Math.max(baselineRate * settings.surgeFactor(), (double) settings.minHotCommandsPerSecond()),
                        maxRate);
    }

    private void startSurge(double endRate) {
        hot = true;
        aboveThresholdNanos = confirmationNanos;
        surgeEndRate = endRate;
        subsidedNanos = 0;
        stateNanos = 0;
    }

    private void advanceSurge(long subsidedStepNanos) {
        // Without a baseline, any demand below the threshold may be the usual one, so half of the peak ends the surge.
        if (!baseline.isMeasured()) {
            surgeEndRate = Math.max(
                    surgeEndRate, Math.min(demand.getValue() / 2, computeThresholdRate(baseline.getRate(), true)));
        }
        subsidedNanos = Math.max(0, subsidedNanos + subsidedStepNanos);
        if (subsidedNanos >= SURGE_END_NANOS) {
            hot = false;
            stateNanos = 0;
            deferredWorkCount = 0;
            aboveThresholdNanos = 0;
        }
    }
}
