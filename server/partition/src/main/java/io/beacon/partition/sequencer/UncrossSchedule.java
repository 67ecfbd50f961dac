package io.beacon.partition.sequencer;

import io.beacon.partition.matcher.PairReplica;

/** Journals UNCROSS while an owned pair's uncross is running. */
public final class UncrossSchedule {
    /** Covers a journal round trip, and delays the pair's other entries by a few milliseconds; see journal/auctions.md. */
    private static final int MAX_UNAPPLIED_ENTRY_COUNT = 8;
    /** The uncross waits for the publisher, so that its fills do not queue ahead of other pairs' outcomes. */
    private static final int MAX_UNPUBLISHED_OUTCOME_COUNT = 16_384;

    private final PairReplica replica;
    private final Sequencer sequencer;
    /** A ring of the sequences of the last entries. */
    private final long[] sequences = new long[MAX_UNAPPLIED_ENTRY_COUNT];

    private int oldestIndex;

    public UncrossSchedule(PairReplica replica, Sequencer sequencer) {
        this.replica = replica;
        this.sequencer = sequencer;
    }

    public void enqueueIfDue(long unpublishedOutcomeCount) {
        while (replica.isUncrossing()
                && unpublishedOutcomeCount <= MAX_UNPUBLISHED_OUTCOME_COUNT
                && replica.getAppliedSequence() >= sequences[oldestIndex]) {
            sequences[oldestIndex] = replica.getEntries().getNextSequence();
            oldestIndex = (oldestIndex + 1) % sequences.length;
            sequencer.enqueueEntries(sequencer.getControlEntries().encodeUncross(), 0, 1);
        }
    }
}
