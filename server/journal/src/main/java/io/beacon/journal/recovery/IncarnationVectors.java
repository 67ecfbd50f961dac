package io.beacon.journal.recovery;

import io.beacon.cluster.Catalog;

/** The highest known incarnation number of each replica of a group, 21 bits each, in one number. */
public final class IncarnationVectors {
    private static final int BITS = 21;
    private static final long MAX_INCARNATION = (1L << BITS) - 1;

    private static final long EXCLUSION_FLAG = Long.MIN_VALUE;

    private IncarnationVectors() {}

    public static long getIncarnation(long vector, int replicaIndex) {
        return (vector >>> (BITS * replicaIndex)) & MAX_INCARNATION;
    }

    static long incrementIncarnation(long vector, int replicaIndex) {
        if (getIncarnation(vector, replicaIndex) == MAX_INCARNATION) {
            throw new IllegalStateException("incarnation numbers are exhausted: replicaIndex=" + replicaIndex);
        }
        return vector + (1L << (BITS * replicaIndex));
    }

    public static long mergeVectors(long first, long second) {
        long merged = 0;
        for (int index = 0; index < Catalog.JOURNAL_GROUP_SIZE; index++) {
            merged |= Math.max(getIncarnation(first, index), getIncarnation(second, index)) << (BITS * index);
        }
        return merged;
    }

    /** Returns the vector for a reply that must not form a quorum with excludedIndex. No voter has the incarnation 0. */
    static long excludeReplica(long vector, int excludedIndex) {
        return (vector & ~(MAX_INCARNATION << (BITS * excludedIndex))) | EXCLUSION_FLAG;
    }

    /** Replies with different vectors may include one that its sender has since forgotten. */
    public static boolean canFormQuorum(int firstIndex, long first, int secondIndex, long second) {
        if (((first | second) & EXCLUSION_FLAG) == 0) {
            return first == second;
        }
        return getIncarnation(first, firstIndex) == getIncarnation(second, firstIndex)
                && getIncarnation(first, secondIndex) == getIncarnation(second, secondIndex);
    }
}
