package io.beacon.journal;

/** Identifies an entry, and thereby the whole log up to it, because an epoch has one writer. */
public record LogPosition(long sequence, long epoch) {
    /** Returns whether a log that ends here is preferred to one that ends at other. */
    public boolean isAfter(LogPosition other) {
        return epoch > other.epoch || (epoch == other.epoch && sequence > other.sequence);
    }

    public static LogPosition selectEarlier(LogPosition first, LogPosition second) {
        return first.isAfter(second) ? second : first;
    }
}
