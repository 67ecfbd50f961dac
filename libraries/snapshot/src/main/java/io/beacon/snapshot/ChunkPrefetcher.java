package io.beacon.snapshot;

import io.beacon.matching.Snapshot;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads a bounded number of chunks ahead on a worker. It owns the source, and closes it after the last chunk. */
final class ChunkPrefetcher {
    private static final int BATCH_LENGTH = Math.max(256 << 10, Snapshot.MAX_CHUNK_LENGTH);
    private static final int MAX_BATCH_COUNT = 6;
    static final int MAX_BUFFER_BYTES = MAX_BATCH_COUNT * (BATCH_LENGTH + Snapshot.MAX_CHUNK_LENGTH);

    /** Consecutive chunks in one buffer. The worker owns it from submission to completion. */
    static final class Batch {
        private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[0]);
        private final IntArrayList endOffsets = new IntArrayList();
        private int firstChunkIndex;

        DirectBuffer getBuffer() {
            return buffer;
        }

        int getChunkOffset(int chunkIndex) {
            return chunkIndex == firstChunkIndex ? 0 : endOffsets.getInt(chunkIndex - firstChunkIndex - 1);
        }

        int getChunkLength(int chunkIndex) {
            return getChunkOffset(chunkIndex + 1) - getChunkOffset(chunkIndex);
        }

        private int getEndChunkIndex() {
            return firstChunkIndex + endOffsets.size();
        }
    }

    private final Worker worker;
    private final ChunkSource source;
    private final int chunkCount;
    private final Consumer<IOException> onFailure;
    private final ArrayDeque<Batch> readyBatches = new ArrayDeque<>();
    private int pendingBatchCount;
    private boolean sourceClosed;
    /** Set after the last chunk, a failure or close. Queued tasks then leave the source alone. */
    private volatile boolean stopped;
    /** Used only by the worker. */
    private int nextChunkIndex;

    ChunkPrefetcher(Worker worker, ChunkSource source, Consumer<IOException> onFailure) {
        this.worker = worker;
        this.source = source;
        this.onFailure = onFailure;
        chunkCount = source.getChunkCount();
        for (int i = 0; i < Math.min(MAX_BATCH_COUNT, chunkCount); i++) {
            submitBatch(new Batch());
        }
    }

    int getChunkCount() {
        return chunkCount;
    }

    /** Returns the batch that holds a chunk that has not been released, or null until it has been read. */
    @Nullable
    Batch findBatch(int chunkIndex) {
        for (Batch batch : readyBatches) {
            if (chunkIndex < batch.getEndChunkIndex()) {
                return batch;
            }
        }
        return null;
    }

    void releaseChunksBefore(int chunkIndex) {
        while (!readyBatches.isEmpty() && readyBatches.getFirst().getEndChunkIndex() <= chunkIndex) {
            submitBatch(readyBatches.removeFirst());
        }
    }

    /** Closes the source now, or as soon as the worker has left it. */
    void close() {
        stopped = true;
        closeSourceIfUnused();
    }

    private void submitBatch(Batch batch) {
        if (!stopped) {
            pendingBatchCount++;
            worker.submit(() -> fillBatch(batch), failure -> onBatchFilled(batch, failure));
        }
    }

    private void fillBatch(Batch batch) throws IOException {
        batch.firstChunkIndex = nextChunkIndex;
        batch.endOffsets.clear();
        int length = 0;
        try {
            while (!stopped && length < BATCH_LENGTH) {
                if (batch.buffer.capacity() == 0) {
                    long remainingBytes = (long) (chunkCount - nextChunkIndex) * Snapshot.MAX_CHUNK_LENGTH;
                    batch.buffer.wrap(
                            new byte[(int) Math.min(remainingBytes, BATCH_LENGTH + Snapshot.MAX_CHUNK_LENGTH)]);
                }
                length += source.readChunk(nextChunkIndex, batch.buffer, length);
                batch.endOffsets.addInt(length);
                if (++nextChunkIndex == chunkCount) {
                    stopped = true;
                }
            }
        } catch (IOException e) {
            stopped = true;
            throw e;
        }
    }

    private void onBatchFilled(Batch batch, @Nullable IOException failure) {
        pendingBatchCount--;
        closeSourceIfUnused();
        if (failure != null) {
            onFailure.accept(failure);
        } else if (!batch.endOffsets.isEmpty()) {
            readyBatches.add(batch);
        }
    }

    private void closeSourceIfUnused() {
        if (stopped && pendingBatchCount == 0 && !sourceClosed) {
            sourceClosed = true;
            source.close();
        }
    }
}
