package io.beacon.replay;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.matching.PairState;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.replay.ReplayBuffers.Batch;
import io.beacon.runtime.Worker;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies a pair's committed entries to a state in bounded batches, and queues the outcomes. With a worker, several
 * batches are pending, so that the worker does nothing but match. Used on the environment's thread.
 */
public final class JournalReplayer {
    public interface SliceLimiter {
        /** Sees the entries that are about to be applied, and returns how many of them may be: at least 1. */
        int limitSlice(DirectBuffer entries, int offset, int entryCount);
    }

    /** Enough for one chunk of ordinary entries. One unit yields at most two outcomes. */
    public static final int MAX_WORK_BUDGET = 2 << ReplayBuffers.MAX_CHUNK_SHIFT;

    private static final int INLINE_ENTRY_COUNT = 16 << 10;

    /** Only the worker uses it while a batch is pending. */
    private final PairState state;

    private final ReplayBuffers buffers;
    private final @Nullable Worker worker;

    /** Starts with the first entry that no completed batch has applied. */
    private final RecordQueue entries;

    private final EntryBuffer reader;
    private final ArrayDeque<Batch> completedBatches = new ArrayDeque<>();
    private final EpochEntryDecoder epochDecoder = new EpochEntryDecoder();
    private int pendingBatchCount;
    private long nextSubmittedSequence;

    /** A batch has exhausted its budget, so the later pending ones will apply nothing. */
    private boolean draining;

    private boolean closed;
    private long stateBytes;
    private long outcomeSequence;
    private int partitionId;
    private long epoch;

    /**
     * Takes ownership of state, and continues after its last entry.
     *
     * @param worker matches the entries; null matches them inside {@link #submitEntries}
     * @param onLost receives the state's last entry if the journal has lost it
     */
    public JournalReplayer(
            EntrySource source,
            PairState state,
            ReplayBuffers buffers,
            @Nullable Worker worker,
            Consumer<EntryMark> onLost) {
        this.state = state;
        this.buffers = buffers;
        this.worker = worker;
        stateBytes = state.getSizeBytes();
        outcomeSequence = state.getOutcomeSequence();
        partitionId = state.getOwnerPartitionId();
        epoch = state.getEpoch();
        nextSubmittedSequence = state.getAppliedSequence() + 1;
        entries = buffers.openEntryQueue(nextSubmittedSequence);
        int maxEntryCount = worker == null ? INLINE_ENTRY_COUNT : Integer.MAX_VALUE;
        reader = new EntryBuffer(
                source, state.getPairId(), state.getLastEntryMark(), entries, buffers, maxEntryCount, onLost);
    }

    /** Returns whether no batch is pending, which is always so without a worker. */
    public boolean isIdle() {
        return pendingBatchCount == 0;
    }

    /** Requires {@link #isIdle}. */
    public PairState getState() {
        if (!isIdle()) {
            throw new IllegalStateException("the worker is using the state: pendingBatchCount=" + pendingBatchCount);
        }
        return state;
    }

    /** Returns the last entry whose outcomes have all been queued. */
    public long getAppliedSequence() {
        return entries.getFirstSequence() - 1;
    }

    /** Returns the last outcome that has been queued. */
    public long getOutcomeSequence() {
        return outcomeSequence;
    }

    /** Returns the end of the log as far as a replica has reported it, or -1. */
    public long getKnownCommittedSequence() {
        return reader.getKnownCommittedSequence();
    }

    /** See {@link LogReader#computeStalenessNanos}. */
    public long computeStalenessNanos() {
        return reader.computeStalenessNanos(getAppliedSequence());
    }

    /** Returns the memory of the state and the buffered entries. */
    public long getSizeBytes() {
        return stateBytes + entries.getRecordCount() * ENTRY_LENGTH;
    }

    /** Starts batches of the buffered entries up to lastEntrySequence. Returns false if it started none. */
    public boolean submitEntries(long lastEntrySequence, int workBudget) {
        return submitEntries(lastEntrySequence, workBudget, (buffer, offset, entryCount) -> entryCount);
    }

    public boolean submitEntries(long lastEntrySequence, int workBudget, SliceLimiter limiter) {
        long lastSequence = Math.min(lastEntrySequence, entries.getNextSequence() - 1);
        boolean submitted = false;
        while (nextSubmittedSequence <= lastSequence && canSubmitBatch()) {
            long sequence = nextSubmittedSequence;
            int batchBudget = Math.min(workBudget, buffers.getMaxWorkBudget());
            int entryCount = limiter.limitSlice(
                    entries.getBuffer(sequence),
                    entries.getOffset(sequence),
                    entries.getContiguousCount(sequence, lastSequence));
            submitBatch(sequence, entryCount, batchBudget);
            submitted = true;
        }
        return submitted;
    }

    /** Returns the oldest outcomes that the caller has not removed from their queue, or null. */
    public @Nullable RecordQueue findOutcomes() {
        while (!completedBatches.isEmpty()) {
            if (completedBatches.getFirst().outcomes.getRecordCount() > 0) {
                return completedBatches.getFirst().outcomes;
            }
            releaseFirstBatch();
        }
        return null;
    }

    /** Removes the queued outcomes, and labels each with the partition and epoch of the last EPOCH_START. */
    public void emitOutcomes(OutcomeSink sink) {
        emitOutcomes(sink, Long.MAX_VALUE);
    }

    /** Leaves the outcomes after lastSequence queued. */
    public void emitOutcomes(OutcomeSink sink, long lastSequence) {
        for (RecordQueue outcomes = findOutcomes();
                outcomes != null && outcomes.getFirstSequence() <= lastSequence;
                outcomes = findOutcomes()) {
            long sequence = outcomes.getFirstSequence();
            DirectBuffer buffer = outcomes.getBuffer(sequence);
            int offset = outcomes.getOffset(sequence);
            if (isEpochStart(buffer, offset)) {
                partitionId = epochDecoder.partitionId();
                epoch = epochDecoder.epoch();
            }
            int maxCount =
                    outcomes.getContiguousCount(sequence, Math.min(lastSequence, outcomes.getNextSequence() - 1));
            int count = 1;
            while (count < maxCount && !isEpochStart(buffer, offset + count * OUTCOME_LENGTH)) {
                count++;
            }
            sink.onOutcomes(partitionId, epoch, sequence, buffer, offset, count);
            outcomes.removeBefore(sequence + count);
        }
    }

    /** Stops reading. The state is freed when the pending batches have completed. */
    public void close() {
        if (!closed) {
            closed = true;
            reader.close();
            releaseIfIdle();
        }
    }

    private boolean canSubmitBatch() {
        int batchCount = pendingBatchCount + completedBatches.size();
        return !closed && !draining && batchCount < (worker == null ? 1 : buffers.getMaxBatchCount());
    }

    private void submitBatch(long firstSequence, int entryCount, int workBudget) {
        Batch batch = buffers.acquireBatch();
        DirectBuffer buffer = entries.getBuffer(firstSequence);
        int offset = entries.getOffset(firstSequence);
        nextSubmittedSequence += entryCount;
        pendingBatchCount++;
        Runnable applyEntries = () -> {
            batch.outcomes.reset(state.getOutcomeSequence() + 1);
            batch.appliedCount = state.getAppliedSequence() == firstSequence - 1
                    ? state.applyEntries(buffer, offset, entryCount, workBudget, batch.outcomes)
                    : 0;
            batch.stateBytes = state.getSizeBytes();
        };
        if (worker == null) {
            applyEntries.run();
            onBatchCompleted(batch, entryCount);
        } else {
            worker.submit(applyEntries::run, failure -> onBatchCompleted(batch, entryCount));
        }
    }

    private void onBatchCompleted(Batch batch, int entryCount) {
        completedBatches.add(batch);
        stateBytes = batch.stateBytes;
        outcomeSequence = batch.outcomes.getNextSequence() - 1;
        reader.removeEntries(batch.appliedCount);
        draining |= batch.appliedCount < entryCount;
        if (--pendingBatchCount == 0) {
            draining = false;
            nextSubmittedSequence = entries.getFirstSequence();
        }
        if (closed) {
            releaseIfIdle();
        }
    }

    private void releaseIfIdle() {
        if (isIdle()) {
            while (!completedBatches.isEmpty()) {
                releaseFirstBatch();
            }
            buffers.closeEntryQueue(entries);
            state.close();
        }
    }

    private void releaseFirstBatch() {
        buffers.releaseBatch(completedBatches.removeFirst());
    }

    private boolean isEpochStart(DirectBuffer buffer, int offset) {
        return epochDecoder.wrap(buffer, offset).entryTypeRaw() == EntryType.EPOCH_START.value();
    }
}
