package io.beacon.protocol;

/**
 * The rule by which every protocol decides whether a client's cursor is from a pair's current history. A pair reuses sequence
 * numbers after a restore or an accepted loss, so a cursor also has a timestamp (journal/cursor-history.md).
 */
public final class Cursors {
    /** The firstAmbiguousSequence of a pair whose journal group has never discarded an entry. */
    public static final long NO_AMBIGUOUS_SEQUENCE = Long.MAX_VALUE;

    /** A firstAmbiguousSequence that its sender does not know. */
    public static final long UNKNOWN_SEQUENCE = 0;

    public static final long NO_TIMESTAMP = 0;

    private Cursors() {}

    /**
     * Compares the timestamps if both are known. Otherwise the cursor is current only if no discarded history can have used its sequence.
     *
     * @param actualTimestampNanos what the current history has for sequence, or NO_TIMESTAMP
     */
    public static boolean isCurrent(
            long sequence, long timestampNanos, long actualTimestampNanos, long firstAmbiguousSequence) {
        if (timestampNanos != NO_TIMESTAMP && actualTimestampNanos != NO_TIMESTAMP) {
            return timestampNanos == actualTimestampNanos;
        }
        return isUnambiguous(sequence, firstAmbiguousSequence);
    }

    public static boolean isUnambiguous(long sequence, long firstAmbiguousSequence) {
        return sequence == 0 || sequence < firstAmbiguousSequence;
    }
}
