package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tracks how much of one partition's capacity is in use, and whether it is overloaded. The thread's busy time shows
 * neither: with small batches it is nearly always busy, long before the partition is saturated.
 */
public final class OverloadDetector {
    private static final long MAX_OVERLOAD_NANOS = MILLISECONDS.toNanos(1_500);
    private static final int DECAY_FACTOR = 4;
    /** A saturated partition spends about 45% of its time matching; see journal/migration-policy.md. */
    private static final double WORK_PER_MATCHING_TIME = 1 / 0.45;
    /** The highest rate measured on one partition. It bounds the estimate for commands that are cheap to match. */
    private static final double CAPACITY_PER_SECOND = 2_200_000;
    /** With less work than this, a queue delay comes from the journal or the machine, and no move would help. */
    private static final double MIN_OVERLOAD_WORK = 0.3;

    private final PolicySettings settings;
    private final MovingAverage busyFraction = new MovingAverage();
    private final MovingAverage utilization = new MovingAverage();
    private double sampleUtilization;
    private long overloadNanos;

    public OverloadDetector(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns whether this sample shows overload. matchingNanos is the part of busyNanos spent on the pairs' books. */
    public boolean addSample(
            long intervalNanos, long busyNanos, long matchingNanos, long commandCount, long queueDelayNanos) {
        double busy = Math.min(1, (double) busyNanos / intervalNanos);
        double work = Math.max(
                WORK_PER_MATCHING_TIME * matchingNanos / intervalNanos,
                commandCount * 1e9 / intervalNanos / CAPACITY_PER_SECOND);
        boolean overloaded = busy >= settings.overloadUtilization()
                && work >= MIN_OVERLOAD_WORK
                && queueDelayNanos >= MICROSECONDS.toNanos(settings.overloadQueueDelayMicros());
        sampleUtilization = overloaded ? busy : Math.min(busy, work);
        busyFraction.addSample(busy, intervalNanos);
        utilization.addSample(sampleUtilization, intervalNanos);
        long stepNanos = Math.min(intervalNanos, SurgeDetector.MAX_SAMPLE_NANOS);
        overloadNanos = overloaded
                ? Math.min(overloadNanos + stepNanos, MAX_OVERLOAD_NANOS)
                : Math.max(overloadNanos - DECAY_FACTOR * stepNanos, 0);
        return overloaded;
    }

    /** Returns the recent fraction of time in which the partition's thread was working. */
    public double getBusyFraction() {
        return busyFraction.getValue();
    }

    /** Returns an estimate of the recently used fraction of the partition's capacity. */
    public double getUtilization() {
        return utilization.getValue();
    }

    /** Returns that estimate for the last sample alone. */
    public double getSampleUtilization() {
        return sampleUtilization;
    }

    /** Returns how long the current overload has lasted, up to 1.5 s. */
    public long getOverloadNanos() {
        return overloadNanos;
    }
}
