package io.beacon.reference;

/** The decreases of a pair's timestamps, as the section "Sessions" of docs/matching-rules.md defines them. */
record TimestampHistory(long highestNanos, long largestDecreaseNanos, long highestBeforeDecreaseNanos) {
    static final TimestampHistory EMPTY = new TimestampHistory(0, 0, 0);

    TimestampHistory addTimestamp(long timestampNanos) {
        return timestampNanos >= highestNanos
                ? new TimestampHistory(timestampNanos, largestDecreaseNanos, highestBeforeDecreaseNanos)
                : new TimestampHistory(
                        highestNanos, Math.max(largestDecreaseNanos, highestNanos - timestampNanos), highestNanos);
    }
}
