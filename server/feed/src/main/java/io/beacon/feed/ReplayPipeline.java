package io.beacon.feed;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.journal.JournalClient;
import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replays a pair's journal from its first entry on a worker that does nothing else, and queues the outcomes in batches.
 * Used on the environment's thread.
 */
final class ReplayPipeline {
    private static final int ENTRY_CHUNK_SHIFT = 11;
    private static final int OUTCOME_CHUNK_SHIFT = 9;
    private static final int MAX_BUFFERED_ENTRY_COUNT = 128 << 10;
    private static final int MAX_BATCH_COUNT = 16;
    /** Bounds the outcomes of a batch, and is enough for one chunk of ordinary entries. */
    private static final int BATCH_WORK_BUDGET = 4 << ENTRY_CHUNK_SHIFT;
    /** A state of this size keeps RESERVED_BYTES free, in large slabs, because only large allocations get huge pages. */
    private static final long LARGE_STATE_BYTES = 1 << 20;

    private static final long RESERVED_BYTES = 32 << 20;

    /** The worker owns a batch from submission to completion. */
    private static final class Batch {
        private final RecordQueue outcomes =
                new RecordQueue(new RecordQueue.ChunkPool(OUTCOME_LENGTH, OUTCOME_CHUNK_SHIFT), 1);
        private int appliedCount;
    }

    private final PageAllocator allocator;
    /** Only the worker uses it while a batch is pending. */
    private final PairState state;

    private final Worker matcher;
    private final Worker memoryWorker;
    private final EntryBuffer reader;
    /** Starts with the first entry that no completed batch has applied. */
    private final RecordQueue entries = new RecordQueue(new RecordQueue.ChunkPool(ENTRY_LENGTH, ENTRY_CHUNK_SHIFT), 1);

    private final ArrayDeque<Batch> freeBatches = new ArrayDeque<>();
    private final ArrayDeque<Batch> completedBatches = new ArrayDeque<>();
    private int pendingBatchCount;
    private long nextSubmittedSequence = 1;
    /** A batch has exhausted its budget, so the later pending ones will apply nothing. */
    private boolean draining;

    private boolean reserving;

    ReplayPipeline(Environment environment, JournalClient journal, int pairId) {
        allocator = new PageAllocator(environment.getRandom().nextLong());
        state = new PairState(pairId, allocator);
        matcher = environment.createWorker("replay-matcher");
        memoryWorker = environment.createWorker("replay-memory");
        for (int count = 0; count < MAX_BATCH_COUNT; count++) {
            freeBatches.push(new Batch());
        }
        reader = new EntryBuffer(journal, pairId, EntryMark.NONE, entries, MAX_BUFFERED_ENTRY_COUNT, entry -> {});
    }

    /** Returns the end of the log as far as a replica has reported it, or -1. */
    long getKnownCommittedSequence() {
        return reader.getKnownCommittedSequence();
    }

    /** Returns the sequence of the last entry whose outcomes have all been queued. */
    long getAppliedSequence() {
        return entries.getFirstSequence() - 1;
    }

    /** Returns the state, or null while the worker may use it. */
    @Nullable
    PairState findIdleState() {
        return pendingBatchCount == 0 ? state : null;
    }

    /** Returns the oldest outcomes that the caller has not removed from their queue, or null. */
    @Nullable
    RecordQueue findOutcomes() {
        while (!completedBatches.isEmpty()) {
            if (completedBatches.getFirst().outcomes.getRecordCount() > 0) {
                return completedBatches.getFirst().outcomes;
            }
            freeBatches.push(completedBatches.removeFirst());
        }
        return null;
    }

    /** Passes the buffered entries up to lastEntrySequence to the worker, as far as batches are free. */
    void submitEntries(long lastEntrySequence) {
        long lastSequence = Math.min(lastEntrySequence, entries.getNextSequence() - 1);
        while (nextSubmittedSequence <= lastSequence && !draining && !freeBatches.isEmpty()) {
            submitBatch(nextSubmittedSequence, entries.getContiguousCount(nextSubmittedSequence, lastSequence));
        }
        if (!reserving && allocator.getUsedBytes() >= LARGE_STATE_BYTES && allocator.getFreeBytes() < RESERVED_BYTES) {
            reserving = true;
            memoryWorker.submit(allocator::addLargeSlab, failure -> reserving = false);
        }
    }

    /** Requires an idle state. */
    void close() {
        reader.close();
        state.close();
    }

    private void submitBatch(long firstSequence, int entryCount) {
        Batch batch = freeBatches.pop();
        DirectBuffer buffer = entries.getBuffer(firstSequence);
        int offset = entries.getOffset(firstSequence);
        nextSubmittedSequence += entryCount;
        pendingBatchCount++;
        matcher.submit(
                () -> {
                    batch.outcomes.reset(state.getOutcomeSequence() + 1);
                    batch.appliedCount = state.getAppliedSequence() == firstSequence - 1
                            ? state.applyEntries(buffer, offset, entryCount, BATCH_WORK_BUDGET, batch.outcomes)
                            : 0;
                },
                failure -> onBatchCompleted(batch, entryCount));
    }

    private void onBatchCompleted(Batch batch, int entryCount) {
        completedBatches.add(batch);
        reader.removeEntries(batch.appliedCount);
        draining |= batch.appliedCount < entryCount;
        if (--pendingBatchCount == 0) {
            draining = false;
            nextSubmittedSequence = entries.getFirstSequence();
        }
    }
}
