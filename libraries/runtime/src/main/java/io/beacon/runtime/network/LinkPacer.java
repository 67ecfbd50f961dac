package io.beacon.runtime.network;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Lets a thread write to its links between nodes at most once per interval. The first write after a longer gap does not wait. */
public final class LinkPacer {
    private final LongSupplier clock;
    private final LongConsumer scheduleRound;
    private long intervalNanos;
    private long lastWriteNanos;
    private boolean waiting;

    /** scheduleRound receives a delay in nanoseconds. */
    LinkPacer(LongSupplier clock, LongConsumer scheduleRound) {
        this.clock = clock;
        this.scheduleRound = scheduleRound;
    }

    public void setIntervalNanos(long nanos) {
        intervalNanos = nanos;
        lastWriteNanos = clock.getAsLong() - nanos;
    }

    /** Returns whether a round is scheduled for the writes. */
    boolean isWaiting() {
        return waiting;
    }

    boolean tryStartWrites() {
        if (intervalNanos == 0) {
            return true;
        }
        long nowNanos = clock.getAsLong();
        long delayNanos = lastWriteNanos + intervalNanos - nowNanos;
        if (delayNanos <= 0) {
            lastWriteNanos = nowNanos;
        } else if (!waiting) {
            scheduleRound.accept(delayNanos);
        }
        waiting = delayNanos > 0;
        return !waiting;
    }
}
