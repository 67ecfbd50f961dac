package io.beacon.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the writes of a group of links to other machines to a fixed number per round trip. One packet per command
 * exhausts a network long before its bandwidth does; the queues that this causes lengthen the round trip, so the limit
 * falls and the batches grow until the queues are gone. A write after a pause leaves at once. See journal/venue.md.
 */
final class WritePacer {
    private static final int WRITES_PER_ROUND_TRIP = 32;

    /** What a batch of writes costs in addition to their count, so that even a few links get at most 2 per round trip. */
    private static final int BATCH_WRITE_COUNT = 16;

    /** A shorter wait is not worth a timer. It is carried over to the next one. */
    private static final long MIN_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Bounds the effect of a peer that was paused or did not read. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A faster network with no queue has bandwidth to spare, and compression would only cost CPU. */
    private static final long MIN_COMPRESSION_ROUND_TRIP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int SMOOTHING_SAMPLE_COUNT = 32;

    private final EventLoop loop;
    private final ArrayDeque<Runnable> waitingWrites = new ArrayDeque<>();
    private final Runnable timerTask = this::onTimer;
    private long roundTripNanos;
    private long minRoundTripNanos;
    private long nextWriteNanos = System.nanoTime();
    private boolean timerScheduled;

    WritePacer(EventLoop loop) {
        this.loop = loop;
    }

    void setMinRoundTripNanos(long nanos) {
        minRoundTripNanos = nanos;
        roundTripNanos = nanos;
    }

    void recordRoundTrip(long sampleNanos) {
        long limitedNanos = Math.max(minRoundTripNanos, Math.min(sampleNanos, MAX_SAMPLE_NANOS));
        roundTripNanos += (limitedNanos - roundTripNanos) / SMOOTHING_SAMPLE_COUNT;
    }

    boolean isCompressionUseful() {
        return roundTripNanos >= MIN_COMPRESSION_ROUND_TRIP_NANOS;
    }

    /** Runs write once, in a later call of {@link #runDueWrites}. */
    void requestWrite(Runnable write) {
        waitingWrites.add(write);
    }

    /** Runs all waiting writes together, which lets the receivers batch too, or none. */
    void runDueWrites() {
        if (waitingWrites.isEmpty()) {
            return;
        }
        long nowNanos = System.nanoTime();
        long delayNanos = Math.max(0, nextWriteNanos - nowNanos);
        if (delayNanos > MIN_DELAY_NANOS) {
            if (!timerScheduled) {
                timerScheduled = true;
                loop.schedule(delayNanos, timerTask);
            }
            return;
        }
        long costNanos = (BATCH_WRITE_COUNT + waitingWrites.size()) * roundTripNanos / WRITES_PER_ROUND_TRIP;
        nextWriteNanos = nowNanos + Math.min(delayNanos + costNanos, MAX_DELAY_NANOS);
        for (Runnable write = waitingWrites.poll(); write != null; write = waitingWrites.poll()) {
            write.run();
        }
    }

    /** A round follows every timer. */
    private void onTimer() {
        timerScheduled = false;
    }
}
