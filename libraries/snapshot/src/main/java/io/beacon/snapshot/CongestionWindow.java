package io.beacon.snapshot;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Limits the unacknowledged bytes of a bulk transfer to what the path delivers in one round trip plus a short queueing
 * delay. TCP alone fills the bottleneck's buffer, which delays the orders on every connection that shares it. See
 * journal/snapshot-transfer.md.
 */
final class CongestionWindow {
    static final int MIN_WINDOW_BYTES = 16 << 10;
    static final int MAX_WINDOW_BYTES = 4 << 20;

    private static final long MIN_QUEUE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long SLOW_PATH_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long MIN_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** For each unacknowledged fragment: sentBytes after it, acknowledgedBytes at its send time, and that time. */
    private final LongArrayQueue fragments = new LongArrayQueue();

    private long sentBytes;
    private long acknowledgedBytes;
    private long windowBytes = 2 * MIN_WINDOW_BYTES;
    private long minRoundTripNanos = Long.MAX_VALUE;
    private long periodEndNanos;
    private long periodMinRoundTripNanos = Long.MAX_VALUE;
    private double periodPeakBytesPerNano;
    private double previousPeakBytesPerNano;

    CongestionWindow(long nowNanos) {
        periodEndNanos = nowNanos + MIN_PERIOD_NANOS;
    }

    /** Returns the largest fragment to send now, or 0. The last one may exceed the window by its length. */
    int getMaxFragmentLength() {
        return getUnacknowledgedBytes() < windowBytes ? (int) (windowBytes / 8) : 0;
    }

    /** Returns whether every round trip so far was too long for loopback or a fast local network. */
    boolean isSlowPath() {
        return minRoundTripNanos != Long.MAX_VALUE && minRoundTripNanos >= SLOW_PATH_ROUND_TRIP_NANOS;
    }

    long getUnacknowledgedBytes() {
        return sentBytes - acknowledgedBytes;
    }

    void recordFragment(int length, long nowNanos) {
        sentBytes += length;
        fragments.addLong(sentBytes);
        fragments.addLong(acknowledgedBytes);
        fragments.addLong(nowNanos);
    }

    /** localDelayNanos is the time for which other work keeps the sender's thread from reading an ack. */
    void recordAck(long receivedBytes, long nowNanos, long localDelayNanos) {
        while (!fragments.isEmpty() && fragments.peekLong() <= receivedBytes) {
            acknowledgedBytes = fragments.pollLong();
            long deliveredBytes = acknowledgedBytes - fragments.pollLong();
            long roundTripNanos = Math.max(1, nowNanos - fragments.pollLong());
            periodPeakBytesPerNano = Math.max(periodPeakBytesPerNano, (double) deliveredBytes / roundTripNanos);
            periodMinRoundTripNanos = Math.min(periodMinRoundTripNanos, roundTripNanos);
            minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
        }
        if (periodMinRoundTripNanos == Long.MAX_VALUE) {
            return;
        }
        long queueDelayNanos = Math.max(MIN_QUEUE_DELAY_NANOS, Math.min(minRoundTripNanos / 2, MAX_QUEUE_DELAY_NANOS));
        long targetNanos = minRoundTripNanos + queueDelayNanos + Math.min(localDelayNanos, MAX_QUEUE_DELAY_NANOS);
        long targetBytes = (long) (Math.max(periodPeakBytesPerNano, previousPeakBytesPerNano) * targetNanos);
        windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(targetBytes, MAX_WINDOW_BYTES));
        if (nowNanos - periodEndNanos >= 0) {
            startPeriod(nowNanos);
        }
    }

    private void startPeriod(long nowNanos) {
        if (windowBytes == MIN_WINDOW_BYTES) {
            // The delay that remains at the smallest window is not caused by this transfer: it is the new baseline.
            minRoundTripNanos = periodMinRoundTripNanos;
        }
        periodEndNanos = nowNanos + Math.max(MIN_PERIOD_NANOS, 4 * minRoundTripNanos);
        previousPeakBytesPerNano = periodPeakBytesPerNano;
        periodPeakBytesPerNano = 0;
        periodMinRoundTripNanos = Long.MAX_VALUE;
    }
}
