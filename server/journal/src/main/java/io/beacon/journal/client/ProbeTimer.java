package io.beacon.journal.client;

import org.agrona.collections.LongArrayQueue;

/** Measures the round trips of the status requests on one connection, which a replica answers in order. */
final class ProbeTimer {
    private final LongArrayQueue unansweredSendNanos = new LongArrayQueue();
    private long lastRoundTripNanos;

    void recordRequest(long nowNanos) {
        unansweredSendNanos.addLong(nowNanos);
    }

    void recordResponse(long nowNanos) {
        if (!unansweredSendNanos.isEmpty()) {
            lastRoundTripNanos = nowNanos - unansweredSendNanos.pollLong();
        }
    }

    /** Returns the last round trip, or the age of the oldest unanswered request if that is longer. */
    long getRoundTripNanos(long nowNanos) {
        return Math.max(
                lastRoundTripNanos, unansweredSendNanos.isEmpty() ? 0 : nowNanos - unansweredSendNanos.peekLong());
    }
}
