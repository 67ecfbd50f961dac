package io.beacon.replay;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.RecordQueue;
import java.util.ArrayDeque;

/**
 * The entry and outcome buffers of one thread's replayers, which get equal shares of maxBytes. Each needs at least two chunks of
 * entries and one batch, so chunks are smaller if maxBytes is. The budget for books bounds the number of replayers.
 */
public final class ReplayBuffers {
    /** The worker owns a batch from submission to completion. */
    static final class Batch {
        final RecordQueue outcomes;
        private final RecordQueue.ChunkPool pool;
        int appliedCount;
        long stateBytes;

        private Batch(int chunkShift) {
            pool = new RecordQueue.ChunkPool(OUTCOME_LENGTH, chunkShift);
            outcomes = new RecordQueue(pool, 1);
        }
    }

    static final int MAX_CHUNK_SHIFT = 11;

    private static final int MIN_CHUNK_SHIFT = 6;
    private static final int OUTCOME_CHUNK_SHIFT_REDUCTION = 2;
    private static final int MIN_CHUNK_COUNT = 1024;
    private static final int DIRECT_MEMORY_DIVISOR = 32;
    private static final int LARGE_SHARE_DIVISOR = 16;
    private static final int MAX_LARGE_SHARE_COUNT = 4;
    private static final int DEFAULT_BATCH_COUNT = 16;
    private static final int DEFAULT_ENTRY_COUNT = 64 << 10;
    /** With this many batches in use, each replayer has only one. */
    private static final int MAX_PIPELINED_BATCH_COUNT = 64;

    private final RecordQueue.ChunkPool entryPool;
    private final ArrayDeque<Batch> freeBatches = new ArrayDeque<>();
    private final long maxBytes;
    private final int chunkShift;
    private final int maxBatchCount;
    private final int maxEntryCount;
    private int usedBatchCount;
    private int replayerCount;
    private int largeShareCount;

    /** For replays that should run at the matcher's speed. */
    public ReplayBuffers(long directMemoryLimitBytes) {
        this(directMemoryLimitBytes, DEFAULT_BATCH_COUNT, DEFAULT_ENTRY_COUNT);
    }

    /** Each replayer holds the work of at most maxBatchCount batches of the largest size, and stops reading at maxEntryCount. */
    public ReplayBuffers(long directMemoryLimitBytes, int maxBatchCount, int maxEntryCount) {
        maxBytes = directMemoryLimitBytes / DIRECT_MEMORY_DIVISOR;
        int fittingShift = Long.SIZE - 1 - Long.numberOfLeadingZeros(maxBytes / MIN_CHUNK_COUNT / ENTRY_LENGTH);
        chunkShift = Math.max(MIN_CHUNK_SHIFT, Math.min(fittingShift, MAX_CHUNK_SHIFT));
        entryPool = new RecordQueue.ChunkPool(ENTRY_LENGTH, chunkShift);
        this.maxBatchCount = maxBatchCount << (MAX_CHUNK_SHIFT - chunkShift);
        this.maxEntryCount = maxEntryCount;
    }

    /** Counts a replayer until {@link #closeEntryQueue}. */
    RecordQueue openEntryQueue(long firstSequence) {
        replayerCount++;
        return new RecordQueue(entryPool, firstSequence);
    }

    void closeEntryQueue(RecordQueue entries) {
        entries.reset(entries.getFirstSequence());
        replayerCount--;
    }

    /** Returns the queue length at which a replayer stops reading. */
    long getMaxEntryCount(boolean hasLargeShare) {
        return Math.min(maxEntryCount, 2 * getMaxReadCount(hasLargeShare));
    }

    /** A full queue and two further reads take half of a replayer's share. */
    long getMaxReadCount(boolean hasLargeShare) {
        long shareBytes = Math.max(getShareBytes(), hasLargeShare ? maxBytes / LARGE_SHARE_DIVISOR : 0);
        return Math.max(1, shareBytes / 8 / ENTRY_LENGTH);
    }

    /** A few replayers with a backlog get a large share for their entries, so that idle ones do not limit their rate. */
    boolean tryAcquireLargeShare() {
        boolean available = largeShareCount < MAX_LARGE_SHARE_COUNT;
        largeShareCount += available ? 1 : 0;
        return available;
    }

    void releaseLargeShare() {
        largeShareCount--;
    }

    /** A batch takes at most the other half, with two outcomes per work unit. */
    int getMaxWorkBudget() {
        return (int)
                Math.max(1 << (MIN_CHUNK_SHIFT - 1), Math.min(2L << chunkShift, getShareBytes() / 4 / OUTCOME_LENGTH));
    }

    int getMaxBatchCount() {
        return usedBatchCount < MAX_PIPELINED_BATCH_COUNT ? maxBatchCount : 1;
    }

    Batch acquireBatch() {
        usedBatchCount++;
        return freeBatches.isEmpty() ? new Batch(chunkShift - OUTCOME_CHUNK_SHIFT_REDUCTION) : freeBatches.pop();
    }

    void releaseBatch(Batch batch) {
        freeBatches.push(batch);
        usedBatchCount--;
    }

    /** Requires that all replayers are closed. Buffers are reused and never freed, so this is their peak. */
    long getAllocatedBytes() {
        return entryPool.getAllocatedBytes()
                + freeBatches.stream()
                        .mapToLong(batch -> batch.pool.getAllocatedBytes())
                        .sum();
    }

    private long getShareBytes() {
        return maxBytes / Math.max(1, replayerCount);
    }
}
