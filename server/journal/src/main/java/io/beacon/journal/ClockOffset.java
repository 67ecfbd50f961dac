package io.beacon.journal;

/** The bounds of one clock's reading less another's at the same moment. */
public record ClockOffset(long minNanos, long maxNanos) {
    /** SBE's null value, which a field also has in a message of release 0.4.0. */
    public static final long UNKNOWN_NANOS = Long.MIN_VALUE;

    public static final ClockOffset UNKNOWN = new ClockOffset(UNKNOWN_NANOS, UNKNOWN_NANOS);

    public boolean isKnown() {
        return minNanos != UNKNOWN_NANOS;
    }

    /** Returns A - C, if this offset is A - B and other is B - C. */
    public ClockOffset addOffset(ClockOffset other) {
        return isKnown() && other.isKnown()
                ? new ClockOffset(minNanos + other.minNanos, maxNanos + other.maxNanos)
                : UNKNOWN;
    }

    /** Returns A - C, if this offset is A - B and other is C - B. */
    public ClockOffset subtractOffset(ClockOffset other) {
        return isKnown() && other.isKnown()
                ? new ClockOffset(minNanos - other.maxNanos, maxNanos - other.minNanos)
                : UNKNOWN;
    }

    /** Combines two measurements of one offset. If they contradict each other, a clock has stopped, and the higher one applies. */
    public ClockOffset intersectOffset(ClockOffset other) {
        if (!isKnown() || other.minNanos > maxNanos) {
            return other;
        }
        return !other.isKnown() || minNanos > other.maxNanos
                ? this
                : new ClockOffset(Math.max(minNanos, other.minNanos), Math.min(maxNanos, other.maxNanos));
    }
}
