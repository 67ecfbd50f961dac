package io.beacon.coordinator.policy;

import static io.beacon.cluster.CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS;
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
     * @param backgroundDelayNanos the typical {@link #getRecentDelayNanos} of the other partitions
     */
    public record Sample(
            long intervalNanos,
            long busyNanos,
            long matchingNanos,
            long offeredWorkCount,
            long servedWorkCount,
            long queueDelayNanos,
            long backgroundDelayNanos) {}

    /** How close to saturation the last sample was. It may be the machine's fault, unless a pair's demand explains it. */
    public enum Pressure {
        NONE,
        /** The thread was busy for more than the contention utilization. */
        BUSY,
        /** Commands or a report had the delay of an overload within two heartbeats. */
        DELAYED,
        /** That delay was longer than the pause of a cutover, so waiting for more evidence costs more than a needless move. */
        STALLING
    }

    /** The speed of a matcher whose time is not measurable, and the capacity of one that was never saturated. */
    static final double MAX_SPEED = 1e9;

    /** Below this rate, the matching time is mostly that of cold caches. */
    private static final double MIN_MEASURED_RATE = 1_000;
    /** One interval with a backlog may be a pause. */
    private static final int MIN_BACKLOG_SAMPLE_COUNT = 2;
    /** Commands arrive in batches, so a growing backlog may shrink in a short sample. */
    private static final long MAX_INTERRUPTION_NANOS = MILLISECONDS.toNanos(20);
    /** With less matching, a constant queue delay comes from the machine, and shows no capacity. */
    private static final double MIN_STANDING_QUEUE_MATCHING_FRACTION = 0.25;
    /** Longer than the confirmation of a surge, whose pair should move before its neighbors do. */
    private static final int CONTENTION_CONFIRMATION_FACTOR = 3;
    /** A delay that the other partitions have too comes from a shared machine, and no move would end it. */
    private static final int BACKGROUND_DELAY_FACTOR = 4;

    private static final long CUTOVER_PAUSE_NANOS = MILLISECONDS.toNanos(10);
    private static final long DELAY_DECAY_MILLIS = 2_000;
    private static final long SPEED_DECAY_MILLIS = 30_000;
    /** A measured capacity expires with a time constant of this multiple of its saturation's duration. */
    private static final int CAPACITY_DECAY_FACTOR = 10;

    private final PolicySettings settings;
    private final MovingAverage busyFraction = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage matchingFraction = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage servedRate = new MovingAverage(SurgeDetector.SHORT_AVERAGE_MILLIS);
    private final MovingAverage peakSpeed = new MovingAverage(SPEED_DECAY_MILLIS);
    private final MovingAverage recentDelayNanos = new MovingAverage(DELAY_DECAY_MILLIS);
    private final MovingAverage delayedFraction = new MovingAverage(DELAY_DECAY_MILLIS);
    private double capacityDecayNanos = SPEED_DECAY_MILLIS * 1e6;
    private double saturatedCapacity = MAX_SPEED;
    private double saturatedSpeed = MAX_SPEED;
    private boolean saturated;
    private boolean delayed;
    private Pressure pressure = Pressure.NONE;
    private long undelayedNanos = Long.MAX_VALUE / 2;
    private long unstalledNanos = Long.MAX_VALUE / 2;
    private long contendedNanos;
    private long standingQueueNanos;

    /** The totals of the consecutive samples in which the backlog has grown. */
    private int backlogSampleCount;

    private long interruptionNanos;
    private long backlogNanos;
    private long backlogReportedNanos;
    private double precedingServedRate;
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
        if (backlogSampleCount == 0) {
            precedingServedRate = servedRate.getValue();
        }
        long delayNanos = Math.max(sample.queueDelayNanos(), intervalNanos - PARTITION_HEARTBEAT_INTERVAL_NANOS);
        recentDelayNanos.addPeakSample((double) delayNanos, intervalNanos);
        delayed = delayNanos >= getOverloadDelayNanos(sample);
        boolean commandsWaited = delayNanos >= MICROSECONDS.toNanos(settings.overloadQueueDelayMicros());
        undelayedNanos = commandsWaited ? 0 : undelayedNanos + intervalNanos;
        unstalledNanos = commandsWaited && delayNanos >= CUTOVER_PAUSE_NANOS ? 0 : unstalledNanos + intervalNanos;
        pressure = classifyPressure(busy);
        delayedFraction.addSample(delayed ? 1 : 0, Math.min(intervalNanos, SurgeDetector.MAX_SAMPLE_NANOS));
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
            capacityDecayNanos = Math.min(
                    (double) CAPACITY_DECAY_FACTOR * Math.max(backlogNanos, standingQueueNanos),
                    SPEED_DECAY_MILLIS * 1e6);
        } else {
            expireMeasurements(sample);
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

    public double getServedWorkPerSecond() {
        return servedRate.getValue();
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

    /** Returns whether the last sample had the delay of an overload. */
    public boolean isDelayed() {
        return delayed;
    }

    public Pressure getPressure() {
        return pressure;
    }

    public PartitionLoad.Throughput getThroughput() {
        long confirmationNanos = MILLISECONDS.toNanos(settings.confirmationMillis());
        boolean contended = contendedNanos >= CONTENTION_CONFIRMATION_FACTOR * confirmationNanos;
        return new PartitionLoad.Throughput(
                peakSpeed.getValue(),
                saturatedSpeed,
                saturatedCapacity,
                delayedFraction.getValue(),
                saturated,
                saturated || contended,
                contendedNanos);
    }

    /** Returns the longest recent queue delay or lateness of a report. An idle partition has the latter too. */
    public long getRecentDelayNanos() {
        return (long) recentDelayNanos.getValue();
    }

    private Pressure classifyPressure(double busy) {
        if (unstalledNanos < 2 * PARTITION_HEARTBEAT_INTERVAL_NANOS) {
            return Pressure.STALLING;
        }
        if (undelayedNanos < 2 * PARTITION_HEARTBEAT_INTERVAL_NANOS) {
            return Pressure.DELAYED;
        }
        return busy >= settings.contentionUtilization() ? Pressure.BUSY : Pressure.NONE;
    }

    private void expireMeasurements(Sample sample) {
        long intervalNanos = sample.intervalNanos();
        double provenCapacity = sample.servedWorkCount() * 1e9 / Math.max(sample.busyNanos(), intervalNanos / 2);
        saturatedCapacity *= 1 + intervalNanos / capacityDecayNanos;
        saturatedCapacity = Math.min(Math.max(saturatedCapacity, provenCapacity), MAX_SPEED);
        saturatedSpeed *= 1 + intervalNanos / (SPEED_DECAY_MILLIS * 1e6);
        saturatedSpeed = Math.min(Math.max(saturatedSpeed, provenCapacity), MAX_SPEED);
    }

    /** Returns whether the unserved work of consecutive samples shows a saturation. */
    private boolean updateBacklog(Sample sample, boolean threadBusy) {
        long unservedCount = sample.offeredWorkCount() - sample.servedWorkCount();
        boolean growing = threadBusy && unservedCount > 0;
        interruptionNanos = growing ? 0 : interruptionNanos + sample.intervalNanos();
        if (!growing
                && (backlogSampleCount == 0
                        || interruptionNanos > MAX_INTERRUPTION_NANOS
                        || backlogUnservedCount + unservedCount <= 0)) {
            backlogSampleCount = 0;
            backlogNanos = 0;
            backlogReportedNanos = 0;
            backlogServedCount = 0;
            backlogUnservedCount = 0;
            return false;
        }
        backlogSampleCount++;
        backlogNanos += sample.intervalNanos();
        backlogReportedNanos += Math.min(sample.intervalNanos(), PARTITION_HEARTBEAT_INTERVAL_NANOS);
        backlogServedCount += sample.servedWorkCount();
        backlogUnservedCount += unservedCount;
        double addedDelayNanos = (double) backlogUnservedCount / backlogServedCount * backlogNanos;
        // A partition that serves less than before has become slow, which must last longer than a pause would.
        boolean slowed = backlogServedCount * 1e9 / backlogNanos < precedingServedRate;
        long minDurationNanos = Math.max(
                BACKGROUND_DELAY_FACTOR * sample.backgroundDelayNanos(),
                slowed ? MILLISECONDS.toNanos(settings.confirmationMillis()) / 2 : 0);
        // Commands also accumulate before a slow journal, but then none waits for the matcher.
        return (growing || saturated)
                && backlogSampleCount >= MIN_BACKLOG_SAMPLE_COUNT
                && backlogReportedNanos >= minDurationNanos
                && addedDelayNanos >= getOverloadDelayNanos(sample)
                && (saturated || BACKGROUND_DELAY_FACTOR * sample.queueDelayNanos() >= getOverloadDelayNanos(sample));
    }

    /** Clients that wait for their results offer no more than is served, so only the queue delay shows their demand. */
    private boolean updateStandingQueue(Sample sample, boolean threadBusy) {
        boolean queued = threadBusy
                && sample.queueDelayNanos() >= getOverloadDelayNanos(sample)
                && matchingFraction.getValue() >= MIN_STANDING_QUEUE_MATCHING_FRACTION;
        standingQueueNanos =
                queued ? standingQueueNanos + Math.min(sample.intervalNanos(), PARTITION_HEARTBEAT_INTERVAL_NANOS) : 0;
        return standingQueueNanos >= MILLISECONDS.toNanos(settings.confirmationMillis());
    }

    private long getOverloadDelayNanos(Sample sample) {
        return Math.max(
                MICROSECONDS.toNanos(settings.overloadQueueDelayMicros()),
                BACKGROUND_DELAY_FACTOR * sample.backgroundDelayNanos());
    }
}
