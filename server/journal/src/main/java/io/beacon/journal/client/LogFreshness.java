package io.beacon.journal.client;

import static io.beacon.cluster.Catalog.JOURNAL_GROUP_SIZE;

import java.util.Arrays;

/**
 * Bounds how old a reader's state is. Each committed entry is on one of any two voting replicas, so a state that has
 * reached the ends of two voters' logs includes everything that was committed before those ends were requested.
 */
final class LogFreshness {
    static final long NEVER = Long.MIN_VALUE;

    private static final long NONE = -1;

    /** For each replica, the reported end that the state has not reached yet, or NONE. */
    private final long[] pendingSequences = new long[JOURNAL_GROUP_SIZE];

    private final long[] pendingNanos = new long[JOURNAL_GROUP_SIZE];
    private final long[] confirmedNanos = new long[JOURNAL_GROUP_SIZE];

    LogFreshness() {
        Arrays.fill(pendingSequences, NONE);
        Arrays.fill(pendingNanos, NEVER);
        Arrays.fill(confirmedNanos, NEVER);
    }

    /** A higher end waits for the pending one, because a state that trails a busy log never reaches the newest end. */
    void recordLogEnd(int replicaIndex, long lastSequence, long requestNanos) {
        if (pendingSequences[replicaIndex] == NONE || lastSequence <= pendingSequences[replicaIndex]) {
            pendingSequences[replicaIndex] = lastSequence;
            // An end that was received later was also current after the earlier request.
            pendingNanos[replicaIndex] = Math.max(pendingNanos[replicaIndex], requestNanos);
        }
    }

    void confirmReachedEnds(long appliedSequence) {
        for (int index = 0; index < JOURNAL_GROUP_SIZE; index++) {
            if (pendingSequences[index] != NONE && pendingSequences[index] <= appliedSequence) {
                pendingSequences[index] = NONE;
                confirmedNanos[index] = pendingNanos[index];
            }
        }
    }

    /** Returns the second lowest age of the replicas' confirmations, or Long.MAX_VALUE. */
    long computeStalenessNanos(long nowNanos) {
        long lowestNanos = Long.MAX_VALUE;
        long secondLowestNanos = Long.MAX_VALUE;
        for (long nanos : confirmedNanos) {
            long ageNanos = nanos == NEVER ? Long.MAX_VALUE : nowNanos - nanos;
            secondLowestNanos = Math.min(secondLowestNanos, Math.max(lowestNanos, ageNanos));
            lowestNanos = Math.min(lowestNanos, ageNanos);
        }
        return secondLowestNanos;
    }
}
