package io.beacon.partition.matcher;

import java.util.Arrays;

/**
 * A copy's recent state hashes, at sequences that all copies agree on. Two copies can compare one of them at once, while a
 * probe at the end of the log waits for the backlogs of both. Used on the matching thread.
 */
public final class HashHistory {
    /** The default chunk of the entry queue, at whose end a slice ends anyway. */
    public static final int INTERVAL_ENTRY_COUNT = 512;

    private static final int HASH_COUNT = 256;

    private final long[] sequences = new long[HASH_COUNT];
    private final long[] hashes = new long[HASH_COUNT];

    HashHistory() {
        Arrays.fill(sequences, Long.MIN_VALUE);
    }

    /** Returns the last sequence up to appliedSequence at which copies record their hash, or -1. */
    public static long getPreviousSequence(long appliedSequence) {
        return getNextSequence(appliedSequence) - INTERVAL_ENTRY_COUNT;
    }

    /** Returns the first such sequence above appliedSequence. */
    static long getNextSequence(long appliedSequence) {
        return (appliedSequence + 1) | (INTERVAL_ENTRY_COUNT - 1);
    }

    void addHash(long sequence, long stateHash) {
        sequences[getIndex(sequence)] = sequence;
        hashes[getIndex(sequence)] = stateHash;
    }

    boolean hasHash(long sequence) {
        return sequences[getIndex(sequence)] == sequence;
    }

    long getHash(long sequence) {
        return hashes[getIndex(sequence)];
    }

    private static int getIndex(long sequence) {
        return Math.floorMod(sequence / INTERVAL_ENTRY_COUNT, HASH_COUNT);
    }
}
