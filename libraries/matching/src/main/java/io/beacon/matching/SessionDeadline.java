package io.beacon.matching;

import java.util.concurrent.TimeUnit;

/**
 * The time at which a pair cancels a session's orders.
 *
 * @param sessionIndex the session's position among those of the pair
 * @param generation the login that has asked for periodMillis
 * @param deadlineNanos on the clock of the entries' timestamps
 * @param running whether a SESSION_TIMEOUT applies to it
 */
public record SessionDeadline(int sessionIndex, int generation, int periodMillis, long deadlineNanos, boolean running) {
    public long getStartNanos() {
        return deadlineNanos - TimeUnit.MILLISECONDS.toNanos(periodMillis);
    }

    SessionDeadline withStartNanos(long startNanos) {
        return new SessionDeadline(
                sessionIndex,
                generation,
                periodMillis,
                startNanos + TimeUnit.MILLISECONDS.toNanos(periodMillis),
                running);
    }

    SessionDeadline withRunning(boolean newRunning) {
        return new SessionDeadline(sessionIndex, generation, periodMillis, deadlineNanos, newRunning);
    }
}
