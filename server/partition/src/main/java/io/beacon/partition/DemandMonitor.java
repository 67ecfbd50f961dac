package io.beacon.partition;

import java.util.function.LongSupplier;

/** Decides when a load report cannot wait for the next heartbeat, because the demand rises steeply. */
final class DemandMonitor {
    private static final long CHECK_INTERVAL_NANOS = 12_000_000;
    private static final double AVERAGE_NANOS = 250_000_000;
    private static final double RISE_FACTOR = 1.4;

    /** Fewer additional commands are noise. */
    private static final int MIN_EXCESS_COUNT = 128;

    private final LongSupplier offeredCount;
    private long checkedNanos;
    private long checkedCount;
    private double averagePerNanosecond;

    /** offeredCount returns the commands that have reached the gateways; only its changes matter. */
    DemandMonitor(long nowNanos, LongSupplier offeredCount) {
        this.offeredCount = offeredCount;
        checkedNanos = nowNanos;
    }

    /** Call in each round. Returns true after each interval whose demand was well above the recent average. */
    boolean checkRise(long nowNanos) {
        long intervalNanos = nowNanos - checkedNanos;
        if (intervalNanos < CHECK_INTERVAL_NANOS) {
            return false;
        }
        long totalCount = offeredCount.getAsLong();
        double commandCount = (double) Math.max(0, totalCount - checkedCount);
        double expectedCount = averagePerNanosecond * intervalNanos;
        checkedNanos = nowNanos;
        checkedCount = totalCount;
        averagePerNanosecond += (commandCount - expectedCount) / (intervalNanos + AVERAGE_NANOS);
        return commandCount >= RISE_FACTOR * expectedCount + MIN_EXCESS_COUNT;
    }
}
