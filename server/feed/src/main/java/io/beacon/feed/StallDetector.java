package io.beacon.feed;

import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how long a request can have waited in its socket. Java exposes no receive timestamp, but a request waits only while this
 * thread does not run, which a repeating timer observes.
 */
final class StallDetector {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MIN_STALL_NANOS = 2 * TICK_NANOS;

    /** After a stall, accepting and reading the waiting connections takes several rounds of the event loop. */
    private static final int BACKLOG_TICK_COUNT = 5;

    private static final long MAX_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Environment environment;
    private long lastTickNanos;
    private long stallStartNanos;
    private long stallEndNanos;
    private int remainingBacklogTickCount;

    StallDetector(Environment environment) {
        this.environment = environment;
        lastTickNanos = environment.getMonotonicNanos();
        environment.schedule(TICK_NANOS, this::onTick);
    }

    /** Returns the monotonic time at which a request that is read now may have arrived: now, or the start of a recent stall. */
    long getEarliestArrivalNanos() {
        if (remainingBacklogTickCount > 0) {
            return stallStartNanos;
        }
        return isStalled() ? lastTickNanos : environment.getMonotonicNanos();
    }

    private boolean isStalled() {
        return environment.getMonotonicNanos() - lastTickNanos > MIN_STALL_NANOS;
    }

    private void onTick() {
        if (isStalled()) {
            // On a thread that stalls in every round, the older stalls must expire too.
            boolean continuesStall = remainingBacklogTickCount > 0 && lastTickNanos - stallEndNanos < MAX_BACKLOG_NANOS;
            if (!continuesStall) {
                stallStartNanos = lastTickNanos;
                stallEndNanos = environment.getMonotonicNanos();
            }
            remainingBacklogTickCount = BACKLOG_TICK_COUNT;
        } else if (remainingBacklogTickCount > 0) {
            remainingBacklogTickCount--;
        }
        lastTickNanos = environment.getMonotonicNanos();
        environment.schedule(TICK_NANOS, this::onTick);
    }
}
