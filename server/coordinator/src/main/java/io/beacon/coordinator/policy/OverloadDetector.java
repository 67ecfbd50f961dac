package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Measures one partition's speed and capacity in work per second, and detects its saturation. The thread's busy time shows
 * neither: with small batches it is nearly always busy, long before the partition is saturated.
 */
public final class OverloadDetector {
    /**
     * The changes between two reports.
     *
     * @param matchingNanos the part of busyNanos spent on the pairs' books
     * @param offeredWorkCount the work that arrived, including queued and refused commands
     * @param servedWorkCount the work that was matched
     */
    public record Sample(
            long intervalNanos,
            long busyNanos,
            long matchingNanos,
            long offeredWorkCount,
            long servedWorkCount,
            long queueDelayNanos) {}

    /** The speed of a matcher whose time is not measurable, and the capacity of one that was never saturated. */
    static final double MAX_SPEED = 1e9;

    /** Below this rate, the matching time is mostly that of cold caches. */
    private static final double MIN_MEASURED_RATE = 1_000;
    /** One interval with a backlog may be a pause. */
    private static final int MIN_BACKLOG_SAMPLE_COUNT = 2;
    /** With less matching, a constant queue delay comes from the machine, and shows no capacity. */
    private static final double MIN_STANDING_QUEUE_MATCHING_FRACTION = 0.25;
    /** Longer than the confirmation of a surge, whose pair should move before its neighbors do. */
    private static final int CONTENTION_CONFIRMATION_FACTOR = 3;
    /** What a saturation has measured is trusted less over time: the figure doubles in about 20 s. */
    private static final long MEASUREMENT_DECAY_MILLIS = 30_000;

    private final PolicySettings settings;
    private final MovingAverage busyFraction = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage matchingFraction = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage servedRate = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage peakSpeed = new MovingAverage(MEASUREMENT_DECAY_MILLIS);
    private double saturatedCapacity = MAX_SPEED;
    private double saturatedSpeed = MAX_SPEED;
    private boolean saturated;
    private long contendedNanos;
    private long standingQueueNanos;

    /** The totals of the consecutive samples in which the backlog did not shrink. */
    private int backlogSampleCount;

    private long backlogNanos;
    private long backlogServedCount;
    private long backlogUnservedCount;

    public OverloadDetector(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns whether a saturation starts with this sample. */
    public boolean addSample(Sample sample) {
        long intervalNanos = sample.intervalNanos();
        double busy = Math.min(1, (double) sample.busyNanos() / intervalNanos);
        double sampleRate = sample.servedWorkCount() * 1e9 / intervalNanos;
        busyFraction.addSample(busy, intervalNanos);
        matchingFraction.addSample((double) sample.matchingNanos() / intervalNanos, intervalNanos);
        servedRate.addSample(sampleRate, intervalNanos);
        double speed = Math.min(Math.max(servedRate.getValue(), 1) / matchingFraction.getValue(), MAX_SPEED);
        if (servedRate.getValue() >= MIN_MEASURED_RATE) {
            peakSpeed.addPeakSample(speed, intervalNanos);
        }

        boolean wasSaturated = saturated;
        boolean threadBusy = busy >= settings.overloadUtilization() && sample.servedWorkCount() > 0;
        boolean backlogGrowing = updateBacklog(sample, threadBusy);
        boolean queueStanding = updateStandingQueue(sample, threadBusy);
        saturated = backlogGrowing || queueStanding;
        if (saturated) {
            boolean shorterThanAverage = backlogNanos < MILLISECONDS.toNanos(3 * SurgeDetector.SHORT_AVERAGE_MILLIS);
            saturatedCapacity = backlogGrowing && shorterThanAverage
                    ? backlogServedCount * 1e9 / backlogNanos
                    : servedRate.getValue();
            saturatedSpeed = speed;
        } else {
            double growthFactor = 1 + intervalNanos / (MEASUREMENT_DECAY_MILLIS * 1e6);
            double provenCapacity = sample.servedWorkCount() * 1e9 / Math.max(sample.busyNanos(), intervalNanos / 2);
            saturatedCapacity = Math.min(Math.max(saturatedCapacity * growthFactor, provenCapacity), MAX_SPEED);
            saturatedSpeed = Math.min(Math.max(saturatedSpeed * growthFactor, saturatedCapacity), MAX_SPEED);
        }
        contendedNanos = getUtilization() > settings.contentionUtilization()
                ? contendedNanos + Math.min(intervalNanos, SurgeDetector.MAX_SAMPLE_NANOS)
                : 0;
        return saturated && !wasSaturated;
    }

    /** Returns the recent fraction of time in which the partition's thread was working. */
    public double getBusyFraction() {
        return busyFraction.getValue();
    }

    /** Returns the used fraction of the capacity. Until a saturation has measured that, it is a lower bound. */
    public double getUtilization() {
        return saturated
                ? 1
                : Math.min(1, Math.max(matchingFraction.getValue(), servedRate.getValue() / saturatedCapacity));
    }

    /** Returns whether the thread is busy while commands accumulate, or have been waiting for a long time. */
    public boolean isSaturated() {
        return saturated;
    }

    public PartitionLoad.Throughput getThroughput() {
        boolean contended =
                contendedNanos >= CONTENTION_CONFIRMATION_FACTOR * MILLISECONDS.toNanos(settings.confirmationMillis());
        return new PartitionLoad.Throughput(
                peakSpeed.getValue(), saturatedSpeed, saturatedCapacity, saturated, saturated || contended);
    }

    /** Returns whether the unserved work of consecutive samples has reached the overload's queue delay. */
    private boolean updateBacklog(Sample sample, boolean threadBusy) {
        if (!threadBusy || sample.offeredWorkCount() <= sample.servedWorkCount()) {
            backlogSampleCount = 0;
            backlogNanos = 0;
            backlogServedCount = 0;
            backlogUnservedCount = 0;
            return false;
        }
        backlogSampleCount++;
        backlogNanos += sample.intervalNanos();
        backlogServedCount += sample.servedWorkCount();
        backlogUnservedCount += sample.offeredWorkCount() - sample.servedWorkCount();
        double addedDelayNanos = (double) backlogUnservedCount / backlogServedCount * backlogNanos;
        // Commands also accumulate before a slow journal, but then none waits for the matcher.
        return backlogSampleCount >= MIN_BACKLOG_SAMPLE_COUNT
                && addedDelayNanos >= getOverloadDelayNanos()
                && (saturated || 3 * sample.queueDelayNanos() >= getOverloadDelayNanos());
    }

    /** Clients that wait for their results offer no more than is served, so only the queue delay shows their demand. */
    private boolean updateStandingQueue(Sample sample, boolean threadBusy) {
        boolean queued = threadBusy
                && sample.queueDelayNanos() >= getOverloadDelayNanos()
                && matchingFraction.getValue() >= MIN_STANDING_QUEUE_MATCHING_FRACTION;
        standingQueueNanos =
                queued ? standingQueueNanos + Math.min(sample.intervalNanos(), SurgeDetector.MAX_SAMPLE_NANOS) : 0;
        return standingQueueNanos >= MILLISECONDS.toNanos(settings.confirmationMillis());
    }

    private long getOverloadDelayNanos() {
        return MICROSECONDS.toNanos(settings.overloadQueueDelayMicros());
    }
}
