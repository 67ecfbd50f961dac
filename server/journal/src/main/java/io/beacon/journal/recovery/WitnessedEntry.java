package io.beacon.journal.recovery;

import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.EntryMark;

/**
 * A committed entry that a {@link CommitWitness} has recorded.
 *
 * @param diskGeneration the group's highest one at that time. A disk with a higher one has been restored or has accepted a loss since.
 */
record WitnessedEntry(int pairId, long sequence, long epoch, long timestampNanos, long diskGeneration) {
    /** That of a record in format version 1. No disk has a higher one. */
    static final long UNKNOWN_GENERATION = Long.MAX_VALUE;

    EntryMark getMark() {
        return new EntryMark(sequence, timestampNanos);
    }

    /** Two histories can both pass this test. Only the entry's timestamp distinguishes them. */
    boolean hasPositionIn(ReplicaState state) {
        return state.hasLog(pairId)
                && state.getLog(pairId).getLastSequence() >= sequence
                && state.getLog(pairId).holdsEntry(sequence, epoch);
    }
}
