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

    // Both grow with the highest index in use, because the log of most pairs is too short to fill them.
    private long[] sequences = new long[0];
    private long[] hashes = new long[0];

    HashHistory() {}

    /** Returns the last sequence up to appliedSequence at which copies record their hash, or -1. */
    public static long getPreviousSequence(long appliedSequence) {
        return getNextSequence(appliedSequence) - INTERVAL_ENTRY_COUNT;
    }

    /** Returns the first such sequence above appliedSequence. */
    static long getNextSequence(long appliedSequence) {
        return (appliedSequence + 1) | (INTERVAL_ENTRY_COUNT - 1);
    }

    void addHash(long sequence, long stateHash) {
        int length = sequences.length;
        if (getIndex(sequence) >= length) {
            sequences = Arrays.copyOf(sequences, Math.min(HASH_COUNT, 2 * getIndex(sequence) + 1));
            Arrays.fill(sequences, length, sequences.length, Long.MIN_VALUE);
            hashes = Arrays.copyOf(hashes, sequences.length);
        }
        sequences[getIndex(sequence)] = sequence;
        hashes[getIndex(sequence)] = stateHash;
    }

    boolean hasHash(long sequence) {
        return getIndex(sequence) < sequences.length && sequences[getIndex(sequence)] == sequence;
    }

    long getHash(long sequence) {
        return hashes[getIndex(sequence)];
    }

    private static int getIndex(long sequence) {
        return Math.floorMod(sequence / INTERVAL_ENTRY_COUNT, HASH_COUNT);
    }
}
