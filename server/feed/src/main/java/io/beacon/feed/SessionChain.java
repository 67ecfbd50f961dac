package io.beacon.feed;

import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one session chain at which a backward walk can start. A gateway reads a long chain in many requests, one
 * per buffer, and each would otherwise walk from the end.
 */
final class SessionChain {
    /** The progress of a backward search for the first outcome that is not older than minTimestampNanos. */
    static final class TimeSearch {
        final long minTimestampNanos;

        /** The next outcome to read, or 0 once the search has ended. */
        long nextSequence;

        /** The predecessor of the earliest such outcome so far, or the end of the chain. */
        long cursor;

        private TimeSearch(long minTimestampNanos, long lastSequence) {
            this.minTimestampNanos = minTimestampNanos;
            nextSequence = lastSequence;
            cursor = lastSequence;
        }
    }

    static final int MAX_KNOWN_COUNT = 1024;

    final int sessionId;
    final long lastSequence;

    /** Descending, and starts with lastSequence. */
    private final LongArrayList knownSequences = new LongArrayList();

    private @Nullable TimeSearch lastSearch;

    SessionChain(int sessionId, long lastSequence) {
        this.sessionId = sessionId;
        this.lastSequence = lastSequence;
        knownSequences.addLong(lastSequence);
    }

    /** A repeated request continues the search of the previous one. */
    TimeSearch findOrStartSearch(long minTimestampNanos) {
        if (lastSearch == null || lastSearch.minTimestampNanos != minTimestampNanos) {
            lastSearch = new TimeSearch(minTimestampNanos, lastSequence);
        }
        return lastSearch;
    }

    /** Returns the first known outcome after cursor, or lastSequence. */
    long findSequenceAfter(long cursor) {
        return knownSequences.getLong(findIndexAfter(cursor));
    }

    /** Returns whether a walk has been at an outcome before sequence, so that the reader is now moving forward. */
    boolean isWalkedPast(long sequence) {
        return knownSequences.getLong(knownSequences.size() - 1) < sequence;
    }

    /** At the limit, every second known outcome is forgotten; a later walk finds it again. */
    void addSequence(long sequence) {
        if (findSequenceAfter(sequence - 1) == sequence) {
            return;
        }
        if (knownSequences.size() == MAX_KNOWN_COUNT) {
            for (int index = MAX_KNOWN_COUNT - 1; index > 0; index -= 2) {
                knownSequences.removeAt(index);
            }
        }
        knownSequences.addLong(findIndexAfter(sequence) + 1, sequence);
    }

    private int findIndexAfter(long cursor) {
        int index = knownSequences.size() - 1;
        while (index > 0 && knownSequences.getLong(index) <= cursor) {
            index--;
        }
        return index;
    }
}
