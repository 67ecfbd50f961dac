package io.beacon.coordinator;

import io.beacon.runtime.RunClock;

/**
 * Limits a periodic task to a fifth of the thread's time. With thousands of pairs, back-to-back rounds would otherwise
 * delay the heartbeats until running partitions count as failed.
 */
public final class DutyCycle {
    private static final int PERIOD_FACTOR = 5;

    private final RunClock clock;
    private long previousDurationNanos;
    private long nextStartNanos = RunClock.NEVER;

    public DutyCycle(RunClock clock) {
        this.clock = clock;
    }

    public void runIfDue(Runnable task) {
        long startNanos = clock.getNanos();
        if (startNanos >= nextStartNanos) {
            task.run();
            // One long run may be a pause of this process, and must not delay the next takeover.
            long durationNanos = clock.getNanos() - startNanos;
            nextStartNanos = startNanos + PERIOD_FACTOR * Math.min(durationNanos, previousDurationNanos);
            previousDurationNanos = durationNanos;
        }
    }
}
