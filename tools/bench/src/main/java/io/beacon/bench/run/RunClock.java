package io.beacon.bench.run;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** A scenario's time: seconds from the end of the warm-up. Thread safe. */
final class RunClock {
    private final long originNanos;
    private final long originEpochNanos;

    /** Puts the origin delaySeconds from now. */
    RunClock(double delaySeconds) {
        long delayNanos = (long) (delaySeconds * 1e9);
        Instant now = Instant.now();
        originNanos = System.nanoTime() + delayNanos;
        originEpochNanos = TimeUnit.SECONDS.toNanos(now.getEpochSecond()) + now.getNano() + delayNanos;
    }

    long getOriginEpochNanos() {
        return originEpochNanos;
    }

    /** Returns the wall clock at a scenario time, for comparison with the nodes' logs. */
    Instant convertToInstant(double seconds) {
        return Instant.ofEpochMilli(originEpochNanos / 1_000_000 + (long) (seconds * 1000));
    }

    double getSeconds() {
        return (System.nanoTime() - originNanos) / 1e9;
    }

    void sleepUntil(double seconds) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep((long) ((seconds - getSeconds()) * 1e9));
    }
}
