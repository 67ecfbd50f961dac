package io.beacon.feed;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.journal.JournalClient;
import io.beacon.journal.LogReader;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import org.agrona.DirectBuffer;

/**
 * Applies a pair's committed entries to a state, in bounded slices, and labels each outcome with the partition and epoch
 * of the last EPOCH_START. Regeneration and the replay check both use it. Used on the environment's thread.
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
        final RecordQueue.ChunkPool outcomes = new RecordQueue.ChunkPool(OUTCOME_LENGTH, CHUNK_SHIFT);
    }

    private static final int WORK_BUDGET = 512;
    private static final int MAX_BUFFERED_ENTRY_COUNT = 32 << 10;

    private final PairState state;
    private final OutcomeSink sink;
    private final RecordQueue entries;
    private final RecordQueue outcomes;
    private final LogReader reader;
    private final OutcomeDecoder outcomeDecoder = new OutcomeDecoder();
    private final EpochEntryDecoder epochDecoder = new EpochEntryDecoder();
    private int partitionId;
    private long epoch;
    private boolean paused;

    /** Takes ownership of state, and continues after its last entry. */
    JournalReplayer(JournalClient journal, int pairId, PairState state, Pools pools, OutcomeSink sink) {
        this.state = state;
        this.sink = sink;
        partitionId = state.getOwnerPartitionId();
        epoch = state.getEpoch();
        entries = new RecordQueue(pools.entries, state.getAppliedSequence() + 1);
        outcomes = new RecordQueue(pools.outcomes, state.getOutcomeSequence() + 1);
        reader = journal.read(pairId, entries.getNextSequence(), this::bufferEntries);
    }

    PairState getState() {
        return state;
    }

    /** Returns the end of the log as far as a replica has reported it, or -1. */
    long getKnownCommittedSequence() {
        return reader.getKnownCommittedSequence();
    }

    /** See {@link LogReader#computeStalenessNanos}. */
    long computeStalenessNanos() {
        return reader.computeStalenessNanos(state.getAppliedSequence());
    }

    /** Applies one slice of the entries up to lastEntrySequence. Returns false if none was available. */
    boolean replaySlice(long lastEntrySequence) {
        return replaySlice(lastEntrySequence, WORK_BUDGET);
    }

    /** One unit of maxWorkBudget yields at most two outcomes. */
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
        entries.removeBefore(sequence + appliedCount);
        updateFlowControl();
        while (outcomes.getRecordCount() > 0) {
            emitRange();
        }
        return true;
    }

    void close() {
        reader.close();
        state.close();
        entries.reset(1);
        outcomes.reset(1);
    }

    private void bufferEntries(long firstSequence, DirectBuffer buffer, int offset, int entryCount) {
        if (firstSequence != entries.getNextSequence()) {
            throw new IllegalStateException("journal entries are not consecutive: expectedSequence="
                    + entries.getNextSequence() + ", firstSequence=" + firstSequence);
        }
        entries.appendRecords(buffer, offset, entryCount);
        updateFlowControl();
    }

    private void updateFlowControl() {
        boolean full = entries.getRecordCount() >= MAX_BUFFERED_ENTRY_COUNT;
        if (full != paused) {
            paused = full;
            reader.setPaused(full);
        }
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
