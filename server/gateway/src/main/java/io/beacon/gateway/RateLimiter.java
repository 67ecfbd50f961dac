package io.beacon.gateway;

import java.util.concurrent.TimeUnit;

/** A token bucket that holds one second of permits, stored as the time up to which permits are used. */
public final class RateLimiter {
    private static final long BURST_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long permitNanos;
    private long usedUntilNanos;

    public RateLimiter(int permitsPerSecond, long nowNanos) {
        permitNanos = BURST_NANOS / permitsPerSecond;
        usedUntilNanos = nowNanos - BURST_NANOS;
    }

    public boolean tryAcquirePermit(long nowNanos) {
        long availableNanos = Math.min(nowNanos - usedUntilNanos, BURST_NANOS);
        if (availableNanos < permitNanos) {
            return false;
        }
        usedUntilNanos = nowNanos - availableNanos + permitNanos;
        return true;
    }
}
