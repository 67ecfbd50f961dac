package io.beacon.partition;

import java.util.function.LongSupplier;

/** Decides when a load report cannot wait for the next heartbeat, because commands arrive faster than they are matched. */
final class BacklogMonitor {
    private static final long CHECK_INTERVAL_NANOS = 4_000_000;
    /** Less growth is the noise of batching. */
    private static final int MIN_GROWTH_COUNT = 256;

    private final LongSupplier backlogCount;
    private long checkedNanos;
    private long checkedCount;
    private boolean growing;

    /** backlogCount returns the offered commands minus the applied entries; only its changes matter. */
    BacklogMonitor(long nowNanos, LongSupplier backlogCount) {
        this.backlogCount = backlogCount;
        checkedNanos = nowNanos;
    }

    /** Call in each round. Returns true after each interval in which the backlog has grown again. */
    boolean checkGrowth(long nowNanos) {
        if (nowNanos - checkedNanos < CHECK_INTERVAL_NANOS) {
            return false;
        }
        long growthCount = backlogCount.getAsLong() - checkedCount;
        boolean wasGrowing = growing;
        checkedNanos = nowNanos;
        checkedCount += growthCount;
        growing = growthCount > 0;
        return wasGrowing && growthCount >= MIN_GROWTH_COUNT;
    }
}
