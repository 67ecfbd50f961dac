package io.beacon.journal.client;

import io.beacon.journal.ClockOffset;

/** Measures the monotonic clock of the replica at one connection against the local one. A delayed probe does not widen the result. */
final class ReplicaClock {
    /** The rates of two clocks differ by at most 200 parts per million. */
    private static final long DRIFT_DIVISOR = 5_000;

    private ClockOffset offset = ClockOffset.UNKNOWN;
    private long measuredNanos;

    /** Returns the replica's clock less the local one. */
    ClockOffset getOffset() {
        return offset;
    }

    /** requestNanos and responseNanos are local times. The replica received the probe at receiptNanos and answered at replyNanos. */
    void recordProbe(long requestNanos, long receiptNanos, long replyNanos, long responseNanos) {
        long minNanos = replyNanos - responseNanos;
        long maxNanos = receiptNanos - requestNanos + (responseNanos - requestNanos) / DRIFT_DIVISOR;
        long driftNanos = (responseNanos - measuredNanos) / DRIFT_DIVISOR;
        if (offset.isKnown()
                && offset.minNanos() - driftNanos <= maxNanos
                && offset.maxNanos() + driftNanos >= minNanos) {
            minNanos = Math.max(minNanos, offset.minNanos() - driftNanos);
            maxNanos = Math.min(maxNanos, offset.maxNanos() + driftNanos);
        }
        // The minimum exceeds the maximum only if the local clock stopped during the probe.
        offset = new ClockOffset(minNanos, Math.max(minNanos, maxNanos));
        measuredNanos = responseNanos;
    }
}
