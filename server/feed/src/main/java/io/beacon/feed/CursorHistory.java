package io.beacon.feed;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Where a stream ended at recent times of this process's monotonic clock. */
final class CursorHistory {
    private record Sample(long nanos, long cursor) {}

    static final long MIN_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(15);

    private static final long MAX_SAMPLE_COUNT = MIN_RETENTION_NANOS / LiveSource.TICK_NANOS;

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    void addSample(long nanos, long cursor) {
        if (samples.isEmpty() || samples.getLast().cursor != cursor) {
            samples.addLast(new Sample(nanos, cursor));
        }
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
    }

    boolean isEmpty() {
        return samples.isEmpty();
    }

    void clear() {
        samples.clear();
    }

    /** Returns the cursor of the last sample up to nanos, or -1 if the history starts later. */
    long findCursor(long nanos) {
        long cursor = -1;
        for (Sample sample : samples) {
            cursor = sample.nanos - nanos <= 0 ? sample.cursor : cursor;
        }
        return cursor;
    }
}
