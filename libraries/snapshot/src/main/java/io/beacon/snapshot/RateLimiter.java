package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;

/** Paces a poller to a number of bytes per second, and wakes the environment when it may continue. */
final class RateLimiter {
    /** Unused time that may be made up later; it covers the lateness of timers. */
    private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Environment environment;
    private final long maxBytesPerSecond;
    private long nextPermitNanos;
    private boolean timerPending;

    /** maxBytesPerSecond 0 permits everything. */
    RateLimiter(Environment environment, long maxBytesPerSecond) {
        this.environment = environment;
        this.maxBytesPerSecond = maxBytesPerSecond;
        nextPermitNanos = environment.getMonotonicNanos();
    }

    /** Returns whether byteCount bytes may be transferred now, and if so counts them. */
    boolean tryAcquireBytes(int byteCount) {
        if (maxBytesPerSecond == 0) {
            return true;
        }
        long nowNanos = environment.getMonotonicNanos();
        long waitNanos = nextPermitNanos - nowNanos;
        if (waitNanos > 0) {
            if (!timerPending) {
                timerPending = true;
                environment.schedule(waitNanos, () -> timerPending = false);
            }
            return false;
        }
        long costNanos = TimeUnit.SECONDS.toNanos(byteCount) / maxBytesPerSecond;
        nextPermitNanos = nowNanos + Math.max(waitNanos, -MAX_BURST_NANOS) + costNanos;
        return true;
    }
}
