package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.runtime.Environment;

/**
 * The clock of all the coordinator's timeouts. It starts at 0 and stands still while the coordinator is paused, so that
 * its own pause never counts against another node. It must be read at least once per tick.
 */
final class RunClock {
    /** A time before the start, from which every timeout has expired. */
    static final long NEVER = Long.MIN_VALUE / 2;

    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(100);

    private final Environment environment;
    private long lastMonotonicNanos;
    private long nowNanos;
    private long skippedNanos;

    RunClock(Environment environment) {
        this.environment = environment;
        lastMonotonicNanos = environment.getMonotonicNanos();
    }

    long getNanos() {
        long monotonicNanos = environment.getMonotonicNanos();
        long stepNanos = monotonicNanos - lastMonotonicNanos;
        lastMonotonicNanos = monotonicNanos;
        nowNanos += Math.min(stepNanos, MAX_STEP_NANOS);
        skippedNanos += Math.max(0, stepNanos - MAX_STEP_NANOS);
        return nowNanos;
    }

    boolean hasElapsed(long startNanos, long durationMillis) {
        return getNanos() - startNanos >= MILLISECONDS.toNanos(durationMillis);
    }

    long getEpochNanos() {
        return environment.getEpochNanos();
    }

    /** Returns the paused time that the clock has skipped since the last call. */
    long takeSkippedNanos() {
        long result = skippedNanos;
        skippedNanos = 0;
        return result;
    }
}
