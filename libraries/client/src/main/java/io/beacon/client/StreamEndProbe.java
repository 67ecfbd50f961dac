package io.beacon.client;

import java.util.function.LongConsumer;

/**
 * Finds times up to which a subscriber has a pair's outcomes, by its own clock. It notes when it sent a heartbeat, takes the stream's end
 * from the response, and waits for that outcome. One probe runs at a time.
 */
final class StreamEndProbe {
    private static final long UNKNOWN_SEQUENCE = Long.MAX_VALUE;

    private final LongConsumer completionListener;
    private int unansweredCount;

    /** The responses up to that of the probe's heartbeat, or 0 if it has arrived. */
    private int remainingResponseCount;

    private long probeNanos;
    private long endSequence = UNKNOWN_SEQUENCE;

    StreamEndProbe(LongConsumer completionListener) {
        this.completionListener = completionListener;
    }

    /** An end that an earlier connection has named stays valid. */
    void onConnected() {
        unansweredCount = 0;
        remainingResponseCount = 0;
    }

    void onHeartbeatSent(long nowNanos) {
        unansweredCount++;
        if (remainingResponseCount == 0 && endSequence == UNKNOWN_SEQUENCE) {
            remainingResponseCount = unansweredCount;
            probeNanos = nowNanos;
        }
    }

    void onHeartbeatAnswered() {
        unansweredCount--;
        remainingResponseCount = Math.max(0, remainingResponseCount - 1);
    }

    void onStreamEnd(long lastSequence, long ageNanos) {
        if (remainingResponseCount == 1) {
            endSequence = lastSequence;
            probeNanos -= ageNanos;
        }
    }

    void onDelivered(long lastSequence) {
        if (lastSequence >= endSequence) {
            endSequence = UNKNOWN_SEQUENCE;
            completionListener.accept(probeNanos);
        }
    }
}
