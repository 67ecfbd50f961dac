package io.beacon.matching;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies a journal that is held in one buffer, starting with entry 1. */
final class Journals {
    private static final RecordQueue.ChunkPool POOL = new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 5);

    private Journals() {}

    static RecordQueue createOutcomeQueue(PairState state) {
        return new RecordQueue(POOL, state.getOutcomeSequence() + 1);
    }

    /** Gives each SESSION_TIMEOUT a step. Like those of an owner, the steps make no deadline overflow. */
    static void addClockSteps(DirectBuffer journal, SplittableRandom random) {
        UnsafeBuffer entries = new UnsafeBuffer(journal);
        for (int offset = 0; offset < entries.capacity(); offset += Records.ENTRY_LENGTH) {
            if (new EntryDecoder().wrap(entries, offset).entryTypeRaw() == EntryType.SESSION_TIMEOUT.value()) {
                new EntryEncoder().wrap(entries, offset).quantity(random.nextLong() >> random.nextInt(19, 64));
            }
        }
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
