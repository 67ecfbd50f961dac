package io.beacon.partition.admission;

import java.util.Arrays;

/** The rate of a cumulative count over its last few samples. */
public final class IntakeMeter {
    private static final int SAMPLE_COUNT = 4;

    private final long[] counts = new long[SAMPLE_COUNT];
    private final long[] timesNanos = new long[SAMPLE_COUNT];
    private int oldestIndex;

    public IntakeMeter(long nowNanos) {
        Arrays.fill(timesNanos, nowNanos);
    }

    public void addSample(long nowNanos, long count) {
        counts[oldestIndex] = count;
        timesNanos[oldestIndex] = nowNanos;
        oldestIndex = (oldestIndex + 1) % SAMPLE_COUNT;
    }

    public long getRatePerSecond(long nowNanos, long count) {
        return (long) ((count - counts[oldestIndex]) * 1e9 / Math.max(nowNanos - timesNanos[oldestIndex], 1));
    }
}
