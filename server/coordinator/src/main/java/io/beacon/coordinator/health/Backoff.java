package io.beacon.coordinator.health;

/** A factor for delays, which doubles each time that an event recurs, up to 64. */
public final class Backoff {
    private static final int MAX_FACTOR = 64;

    /** An event recurs if it follows the previous one within this multiple of the scaled period. */
    private static final int RECURRENCE_PERIOD_COUNT = 4;

    private final long periodNanos;
    private long eventNanos = Long.MIN_VALUE;
    private int factor = 1;

    public Backoff(long periodNanos) {
        this.periodNanos = periodNanos;
    }

    public void recordEvent(long nowNanos) {
        boolean recurring = eventNanos > nowNanos - RECURRENCE_PERIOD_COUNT * periodNanos * factor;
        factor = recurring ? Math.min(2 * factor, MAX_FACTOR) : 1;
        eventNanos = nowNanos;
    }

    /** Measures the next event's recurrence from nowNanos. */
    public void restartPeriod(long nowNanos) {
        eventNanos = nowNanos;
    }

    public void resetFactor() {
        eventNanos = Long.MIN_VALUE;
        factor = 1;
    }

    public int getFactor() {
        return factor;
    }
}
