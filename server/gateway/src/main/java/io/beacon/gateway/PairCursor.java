package io.beacon.gateway;

import io.beacon.protocol.Cursors;
import org.jspecify.annotations.Nullable;

/**
 * The last outcome that a session has, or needs no replay of, on a pair.
 *
 * @param timestampNanos that of the outcome, which identifies its history, or {@link Cursors#NO_TIMESTAMP}
 */
public record PairCursor(int pairId, long sequence, long timestampNanos) {
    /**
     * Returns why a session whose last outcome is chainEnd cannot resume from this cursor, or null. The caller still has to compare
     * the timestamp of a cursor before chainEnd.
     */
    public @Nullable String findError(PairCursor chainEnd, long firstAmbiguousSequence) {
        if (sequence > chainEnd.sequence) {
            return formatError("is past the session's last outcome") + ", lastSequence=" + chainEnd.sequence;
        }
        if (timestampNanos == Cursors.NO_TIMESTAMP) {
            return Cursors.isUnambiguous(sequence, firstAmbiguousSequence)
                    ? null
                    : formatError(
                                    "has no timestamp, and may be from a discarded history; send its timestamp, or log in without state")
                            + ", firstAmbiguousSequence=" + firstAmbiguousSequence;
        }
        return sequence < chainEnd.sequence
                        || Cursors.isCurrent(sequence, timestampNanos, chainEnd.timestampNanos, firstAmbiguousSequence)
                ? null
                : formatError("is not an outcome of the session");
    }

    private String formatError(String predicate) {
        return "cursor " + predicate + ": pairId=" + pairId + ", sequence=" + sequence;
    }
}
