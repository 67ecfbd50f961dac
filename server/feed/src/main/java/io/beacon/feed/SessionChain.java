package io.beacon.feed;

import org.agrona.collections.LongArrayList;

/**
 * The outcomes of one session chain at which a backward walk can start. A gateway reads a long chain in many requests, one
 * per buffer, and each would otherwise walk from the end.
 */
final class SessionChain {
    static final int MAX_KNOWN_COUNT = 1024;

    final int sessionId;
    final long lastSequence;

    /** Descending, and starts with lastSequence. */
    private final LongArrayList knownSequences = new LongArrayList();

    SessionChain(int sessionId, long lastSequence) {
        this.sessionId = sessionId;
        this.lastSequence = lastSequence;
        knownSequences.addLong(lastSequence);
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
