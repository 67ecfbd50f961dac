package io.beacon.feed;

import org.agrona.collections.LongArrayList;

/**
 * What the reads of one session chain have found. A gateway reads a long chain in many requests, one per buffer, and
 * each would otherwise repeat the work of the previous one.
 */
final class SessionChain {
    final int sessionId;
    final long lastSequence;
    /** The last sequence of each interval found so far, descending. */
    final LongArrayList intervalEnds = new LongArrayList();
    /** How often the backward walk has needed a regeneration. */
    int missCount;
    /** The lowest sequence that a {@link SessionScan} has selected. */
    long firstScannedSequence = Long.MAX_VALUE;

    SessionChain(int sessionId, long lastSequence) {
        this.sessionId = sessionId;
        this.lastSequence = lastSequence;
        intervalEnds.addLong(lastSequence);
    }

    /** Returns the index of the earliest known interval that ends after cursor, or 0. */
    int findIntervalIndex(long cursor) {
        int index = intervalEnds.size() - 1;
        while (index > 0 && intervalEnds.getLong(index) <= cursor) {
            index--;
        }
        return index;
    }
}
