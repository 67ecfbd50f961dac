package io.beacon.coordinator.policy;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tracks whether one partition is overloaded. Utilization alone does not show it, because a partition with small
 * batches is busy long before it is saturated; commands must also wait.
 */
public final class OverloadDetector {
    private static final long MAX_OVERLOAD_NANOS = MILLISECONDS.toNanos(1_500);
    private static final int DECAY_FACTOR = 4;

    private final PolicySettings settings;
    private final MovingAverage utilization = new MovingAverage();
    private long overloadNanos;

    public OverloadDetector(PolicySettings settings) {
        this.settings = settings;
    }

    /** Returns whether this sample shows overload. */
    public boolean addSample(long intervalNanos, long busyNanos, long queueDelayNanos) {
        double busyFraction = Math.min(1, (double) busyNanos / intervalNanos);
        utilization.addSample(busyFraction, intervalNanos);
        boolean overloaded = busyFraction >= settings.overloadUtilization()
                && queueDelayNanos >= MICROSECONDS.toNanos(settings.overloadQueueDelayMicros());
        long stepNanos = Math.min(intervalNanos, SurgeDetector.MAX_SAMPLE_NANOS);
        overloadNanos = overloaded
                ? Math.min(overloadNanos + stepNanos, MAX_OVERLOAD_NANOS)
                : Math.max(overloadNanos - DECAY_FACTOR * stepNanos, 0);
        return overloaded;
    }

    public double getUtilization() {
        return utilization.getValue();
    }

    /** Returns how long the current overload has lasted, up to 1.5 s. */
    public long getOverloadNanos() {
        return overloadNanos;
    }
}
