package io.beacon.runtime.loop;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Chooses the shortest interval between two rounds of an event loop. It grows with the time that the thread waits for a
 * core. Longer rounds need fewer wake-ups and system calls per command, so the machine's threads together reduce their
 * demand until it fits. See journal/scheduling.md.
 */
final class RoundPacer {
    static final long MAX_PRESSURE_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

    /** A thread can wait this long for an idle core to wake. */
    private static final long IDLE_WAIT_NANOS = MICROSECONDS.toNanos(20);

    private static final int INTERVAL_PER_WAIT = 8;
    private static final int SMOOTHING_SAMPLE_COUNT = 8;

    private volatile long minIntervalNanos;
    private long meanWaitNanos;

    void setMinIntervalNanos(long nanos) {
        minIntervalNanos = nanos;
    }

    long getIntervalNanos() {
        long pressureNanos =
                Math.min(INTERVAL_PER_WAIT * (meanWaitNanos - IDLE_WAIT_NANOS), MAX_PRESSURE_INTERVAL_NANOS);
        return Math.max(minIntervalNanos, pressureNanos);
    }

    /** Records the mean wait for a core in one sampling period. */
    void recordWait(long waitNanos) {
        meanWaitNanos += (Math.min(waitNanos, MAX_PRESSURE_INTERVAL_NANOS) - meanWaitNanos) / SMOOTHING_SAMPLE_COUNT;
    }
}
