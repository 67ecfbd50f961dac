package io.beacon.matching;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import org.agrona.DirectBuffer;

/** Applies a journal that is held in one buffer, starting with entry 1. */
final class Journals {
    private static final RecordQueue.ChunkPool POOL = new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 5);

    private Journals() {}

    static RecordQueue createOutcomeQueue(PairState state) {
        return new RecordQueue(POOL, state.getOutcomeSequence() + 1);
    }

    /** Calls applyEntries once, with the entries up to lastSequence. */
    static int applySlice(
            PairState state, DirectBuffer journal, int lastSequence, int workBudget, RecordQueue outcomes) {
        int appliedCount = (int) state.getAppliedSequence();
        return state.applyEntries(
                journal, appliedCount * Records.ENTRY_LENGTH, lastSequence - appliedCount, workBudget, outcomes);
    }

    /** Applies the entries up to lastSequence and discards their outcomes. */
    static void applyUntil(PairState state, DirectBuffer journal, int lastSequence) {
        RecordQueue outcomes = createOutcomeQueue(state);
        while (state.getAppliedSequence() < lastSequence) {
            applySlice(state, journal, lastSequence, 256, outcomes);
            outcomes.reset(outcomes.getNextSequence());
        }
    }
}
