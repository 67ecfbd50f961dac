package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tracks how much of one partition's capacity is in use, and whether it is overloaded. The thread's busy time shows
 * neither: with small batches it is nearly always busy, long before the partition is saturated. The matching
 * time is compared instead with what it was when this partition was last saturated.
 */
public final class OverloadDetector {
    private static final long MAX_OVERLOAD_NANOS = MILLISECONDS.toNanos(1_500);
    private static final int DECAY_FACTOR = 4;
    /** The fraction of a saturated partition's time spent matching, until measured; see journal/migration-policy.md. */
    private static final double INITIAL_MATCHING_FRACTION = 0.45;
    /** The bounds keep a saturation by unusual commands, such as sweeps, from distorting the estimate for long. */
    private static final double MIN_MATCHING_FRACTION = 0.2;

    private static final double MAX_MATCHING_FRACTION = 0.6;
    /** A shorter overload may be the backlog of a pause, and does not show the capacity. */
    private static final long MIN_CALIBRATION_NANOS = MILLISECONDS.toNanos(250);

    private static final double CALIBRATION_WEIGHT = 0.05;
    /** With less matching and a low rate, a queue delay comes from the machine, and no move would help. */
    private static final double MIN_OVERLOAD_MATCHING_FRACTION = 0.135;

    private final PolicySettings settings;
    private final MovingAverage busyFraction = new MovingAverage();
    private final MovingAverage utilization = new MovingAverage();
    private double saturatedMatchingFraction = INITIAL_MATCHING_FRACTION;
    private double sampleUtilization;
    private long overloadNanos;

    public OverloadDetector(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns whether this sample shows overload. matchingNanos is the part of busyNanos spent on the pairs' books. */
    public boolean addSample(
            long intervalNanos, long busyNanos, long matchingNanos, long commandCount, long queueDelayNanos) {
        double busy = Math.min(1, (double) busyNanos / intervalNanos);
        double matchingFraction = (double) matchingNanos / intervalNanos;
        boolean highRate =
                commandCount * 1e9 / intervalNanos >= settings.hotCommandsPerSecond() * settings.surgeFactor();
        boolean overloaded = busy >= settings.overloadUtilization()
                && (matchingFraction >= MIN_OVERLOAD_MATCHING_FRACTION || highRate)
                && queueDelayNanos >= MICROSECONDS.toNanos(settings.overloadQueueDelayMicros());
        if (overloaded && overloadNanos >= MIN_CALIBRATION_NANOS) {
            double measured = Math.max(MIN_MATCHING_FRACTION, Math.min(matchingFraction / busy, MAX_MATCHING_FRACTION));
            saturatedMatchingFraction += CALIBRATION_WEIGHT * (measured - saturatedMatchingFraction);
        }
        sampleUtilization = overloaded ? busy : Math.min(busy, matchingFraction / saturatedMatchingFraction);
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

    /** Returns whether the last sample was near capacity. Credits can keep the queue delay low even then. */
    public boolean isSampleSaturated() {
        return sampleUtilization >= settings.targetUtilization();
    }

    /** Returns how long the current overload has lasted, up to 1.5 s. */
    public long getOverloadNanos() {
        return overloadNanos;
    }
}
