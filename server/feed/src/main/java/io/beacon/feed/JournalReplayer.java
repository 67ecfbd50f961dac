package io.beacon.feed;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Environment;
import org.agrona.DirectBuffer;

/**
 * Applies a pair's committed entries to a state, in bounded slices, and labels each outcome with the partition and epoch
 * of the last EPOCH_START. Used on the environment's thread.
 */
final class JournalReplayer {
    interface OutcomeSink {
        /** Receives consecutive outcomes. The buffer is valid only during the call. */
        void onOutcomes(
                int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount);
    }

    interface SliceLimiter {
        /** Sees the entries that are about to be applied, and returns how many of them may be: at least 1. */
        int limitSlice(DirectBuffer entries, int offset, int entryCount);
    }

    /** Chunk pools for the replayers of one thread. */
    static final class Pools {
        private static final int CHUNK_SHIFT = 9;

        private final RecordQueue.ChunkPool entries = new RecordQueue.ChunkPool(ENTRY_LENGTH, CHUNK_SHIFT);
        private final RecordQueue.ChunkPool outcomes = new RecordQueue.ChunkPool(OUTCOME_LENGTH, CHUNK_SHIFT);
    }

    private static final int WORK_BUDGET = 512;
    private static final int MAX_BUFFERED_ENTRY_COUNT = 32 << 10;

    private final PairState state;
    private final OutcomeSink sink;
    private final RecordQueue entries;
    private final RecordQueue outcomes;
    private final EntryBuffer reader;
    private final OutcomeDecoder outcomeDecoder = new OutcomeDecoder();
    private final EpochEntryDecoder epochDecoder = new EpochEntryDecoder();
    private int partitionId;
    private long epoch;
    private Environment.Cancellable lossReport = () -> {};
    private boolean obsolete;

    /** Takes ownership of state, and continues after its last entry. */
    JournalReplayer(ReplayResources resources, PairDefinition pair, PairState state, OutcomeSink sink) {
        Pools pools = resources.pools;
        this.state = state;
        this.sink = sink;
        partitionId = state.getOwnerPartitionId();
        epoch = state.getEpoch();
        entries = new RecordQueue(pools.entries, state.getAppliedSequence() + 1);
        outcomes = new RecordQueue(pools.outcomes, state.getOutcomeSequence() + 1);
        reader = new EntryBuffer(
                resources.getJournal(pair),
                pair.pairId(),
                state.getLastEntryMark(),
                entries,
                MAX_BUFFERED_ENTRY_COUNT,
                entry -> lossReport = resources.reportLostState(pair, entry, () -> obsolete = true));
    }

    /** Returns whether the state derives from lost entries, whose loss an operator has accepted. The caller closes it. */
    boolean isObsolete() {
        return obsolete;
    }

    PairState getState() {
        return state;
    }

    /** See {@link io.beacon.journal.LogReader#computeStalenessNanos}. */
    long computeStalenessNanos() {
        return reader.computeStalenessNanos(state.getAppliedSequence());
    }

    /**
     * Applies one slice of the entries up to lastEntrySequence. Returns false if none was available. One unit of
     * maxWorkBudget yields at most two outcomes.
     */
    boolean replaySlice(long lastEntrySequence, long maxWorkBudget) {
        return replaySlice(lastEntrySequence, maxWorkBudget, (buffer, offset, entryCount) -> entryCount);
    }

    boolean replaySlice(long lastEntrySequence, long maxWorkBudget, SliceLimiter limiter) {
        long sequence = entries.getFirstSequence();
        long lastSequence = Math.min(lastEntrySequence, entries.getNextSequence() - 1);
        if (sequence > lastSequence) {
            return false;
        }
        int entryCount = limiter.limitSlice(
                entries.getBuffer(sequence),
                entries.getOffset(sequence),
                entries.getContiguousCount(sequence, lastSequence));
        int appliedCount = state.applyEntries(
                entries.getBuffer(sequence),
                entries.getOffset(sequence),
                entryCount,
                (int) Math.min(WORK_BUDGET, maxWorkBudget),
                outcomes);
        reader.removeEntries(appliedCount);
        while (outcomes.getRecordCount() > 0) {
            emitRange();
        }
        return true;
    }

    void close() {
        lossReport.cancel();
        reader.close();
        state.close();
        outcomes.reset(1);
    }

    /** Emits the first outcomes that are adjacent in memory and belong to one epoch. */
    private void emitRange() {
        long sequence = outcomes.getFirstSequence();
        DirectBuffer buffer = outcomes.getBuffer(sequence);
        int offset = outcomes.getOffset(sequence);
        if (isEpochStart(buffer, offset)) {
            epochDecoder.wrap(buffer, offset);
            partitionId = epochDecoder.partitionId();
            epoch = epochDecoder.epoch();
        }
        int maxCount = outcomes.getContiguousCount(sequence, outcomes.getNextSequence() - 1);
        int count = 1;
        while (count < maxCount && !isEpochStart(buffer, offset + count * OUTCOME_LENGTH)) {
            count++;
        }
        sink.onOutcomes(partitionId, epoch, sequence, buffer, offset, count);
        outcomes.removeBefore(sequence + count);
    }

    private boolean isEpochStart(DirectBuffer buffer, int offset) {
        return outcomeDecoder.wrap(buffer, offset).entryTypeRaw() == EntryType.EPOCH_START.value();
    }
}
