package io.beacon.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The clock of every failure timeout. It starts at 0 and stands still while its thread is paused, so that a node's own
 * pause never counts against a peer. Its owner must read it at least once per tick.
 */
public final class RunClock {
    /** A time before the start, from which every timeout has expired. */
    public static final long NEVER = Long.MIN_VALUE / 2;

    private final Environment environment;
    private final long maxStepNanos;
    private long lastMonotonicNanos;
    private long nowNanos;
    private long skippedNanos;
    private long limitNanos = Long.MAX_VALUE;

    /** The time between two readings that exceeds maxStepNanos is a pause. It should be at least two ticks. */
    public RunClock(Environment environment, long maxStepNanos) {
        this.environment = environment;
        this.maxStepNanos = maxStepNanos;
        lastMonotonicNanos = environment.getMonotonicNanos();
    }

    public long getNanos() {
        long monotonicNanos = environment.getMonotonicNanos();
        long stepNanos = monotonicNanos - lastMonotonicNanos;
        lastMonotonicNanos = monotonicNanos;
        nowNanos = Math.min(nowNanos + Math.min(stepNanos, maxStepNanos), limitNanos);
        skippedNanos += Math.max(0, stepNanos - maxStepNanos);
        return nowNanos;
    }

    /**
     * Lets the clock advance by at most maxStepNanos until the next call. A saturated thread keeps reading the clock, but
     * reads each connection only once between two ticks.
     */
    public void startTick() {
        limitNanos = getNanos() + maxStepNanos;
    }

    public boolean hasElapsed(long startNanos, long durationMillis) {
        return getNanos() - startNanos >= MILLISECONDS.toNanos(durationMillis);
    }

    public long getEpochNanos() {
        return environment.getEpochNanos();
    }

    /** Returns the paused time that the clock has skipped since the last call. */
    public long takeSkippedNanos() {
        long result = skippedNanos;
        skippedNanos = 0;
        return result;
    }
}
