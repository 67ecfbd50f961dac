package io.beacon.feed;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk side of the feed: encodes, writes and reads blocks on three workers, and deletes the oldest segments. A slow,
 * full or failing disk never blocks the caller; the blocks are then not stored. Used on the environment's thread.
 */
final class SegmentLog {
    interface Listener {
        /** A block is on disk, written by this process or an earlier one. Returns the heap bytes of its index entry. */
        int onLocation(BlockLocation location);

        /** The log no longer uses a block that was passed to writeBlock, whether or not it was stored. */
        void onBlockReleased(Block block);

        void onSegmentDeleted(long segmentNumber);
    }

    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
    static final long MAX_INDEX_BYTES = 128 << 20;
    private static final int BATCH_COUNT = 4;
    private static final int MAX_BATCH_BLOCK_COUNT = 16;
    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** After a failure nothing is written for this long. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Environment environment;
    private final FeedSettings settings;
    private final Listener listener;
    private final Worker encodeWorker;
    private final Worker writeWorker;
    private final Worker readWorker;
    private final BlockCodec encoder = new BlockCodec();
    private final SegmentReader reader;
    private final StoreMarkers markers = new StoreMarkers();
    private final ArrayDeque<Block> queuedBlocks = new ArrayDeque<>();
    private final ArrayDeque<WriteBatch> freeBatches = new ArrayDeque<>();
    private final ArrayDeque<Long> segmentNumbers = new ArrayDeque<>();
    private final Long2LongHashMap indexBytesBySegment = new Long2LongHashMap(0);
    private final long maxQueuedBytes;
    private long queuedBytes;
    private long indexBytes;
    private @Nullable SegmentWriter writer;
    private boolean suspended;
    private boolean overflowed;
    private boolean submissionScheduled;

    SegmentLog(Environment environment, FeedSettings settings, Listener listener) {
        this.environment = environment;
        this.settings = settings;
        this.listener = listener;
        maxQueuedBytes = settings.computeBlockBytes(settings.maxPendingBlockCount());
        encodeWorker = environment.createWorker("feed-encoder");
        writeWorker = environment.createWorker("feed-writer");
        readWorker = environment.createWorker("feed-reader");
        reader = new SegmentReader(environment.getDisk());
        for (int i = 0; i < BATCH_COUNT; i++) {
            freeBatches.add(new WriteBatch());
        }
    }

    /** Reports the blocks of earlier processes to the listener, then runs onOpened. */
    void openSegments(String clusterId, Runnable onOpened) {
        Disk disk = environment.getDisk();
        List<Long> found = new ArrayList<>();
        Worker.Task listFiles = () -> {
            found.addAll(SegmentFiles.listSegments(disk));
            markers.openMarkers(disk, found, clusterId);
        };
        writeWorker.submit(listFiles, failure -> {
            logFailure("cannot list segments", failure);
            loadSegments(found.iterator(), onOpened);
        });
    }

    /** Returns whether optional writes should wait, so that there is space for live outcomes. */
    boolean isBacklogged() {
        return suspended || queuedBytes >= maxQueuedBytes / 2;
    }

    void writeBlock(Block block) {
        if (!overflowed && queuedBytes >= maxQueuedBytes) {
            LOG.warn("disk is behind, skipping writes: pendingBlockCount={}", queuedBlocks.size());
            overflowed = true;
        }
        // Skipping until the queue is half empty leaves one gap per pair instead of many.
        overflowed &= queuedBytes > maxQueuedBytes / 2;
        if (suspended || overflowed) {
            listener.onBlockReleased(block);
        } else {
            queuedBlocks.add(block);
            queuedBytes += block.getSizeBytes();
        }
    }

    /** Hands the queued blocks to the workers: full batches at once, and the rest after a delay, which saves wake-ups. */
    void submitBatches() {
        submitBlocks(Math.min(settings.computeBlockBytes(MAX_BATCH_BLOCK_COUNT), maxQueuedBytes / 8));
        if (!queuedBlocks.isEmpty() && !submissionScheduled) {
            submissionScheduled = true;
            environment.schedule(BATCH_DELAY_NANOS, () -> {
                submissionScheduled = false;
                submitBlocks(1);
            });
        }
    }

    private void submitBlocks(long minBytes) {
        SegmentWriter segmentWriter = writer;
        while (segmentWriter != null && queuedBytes >= minBytes && !freeBatches.isEmpty()) {
            WriteBatch batch = freeBatches.pop();
            long remainingBytes = Math.max(0, queuedBytes - settings.computeBlockBytes(MAX_BATCH_BLOCK_COUNT));
            while (queuedBytes > remainingBytes) {
                queuedBytes -= queuedBlocks.getFirst().getSizeBytes();
                batch.blocks.add(queuedBlocks.removeFirst());
            }
            encodeWorker.submit(
                    () -> batch.encodeBlocks(encoder),
                    unused -> writeWorker.submit(
                            () -> segmentWriter.writeBatch(batch), failure -> onBatchWritten(batch, failure)));
        }
    }

    void readBlock(BlockLocation location, Block block, Worker.Completion completion) {
        readWorker.submit(() -> reader.readBlock(location, block), completion);
    }

    boolean isForeign(BlockLocation location) {
        return markers.isForeign(location);
    }

    /** Durably discards the pair's blocks, then runs onDiscarded. The caller writes none of that pair meanwhile. */
    void discardBlocks(int pairId, Runnable onDiscarded) {
        queuedBlocks.stream().filter(block -> block.pairId == pairId).forEach(listener::onBlockReleased);
        queuedBlocks.removeIf(block -> block.pairId == pairId);
        queuedBytes = queuedBlocks.stream().mapToLong(Block::getSizeBytes).sum();
        SegmentWriter segmentWriter = Objects.requireNonNull(writer);
        // The marker follows the submitted batches through both workers.
        encodeWorker.submit(
                () -> {},
                unused -> writeWorker.submit(() -> segmentWriter.discardBlocks(pairId), failure -> {
                    logFailure("cannot discard the outcomes of pairId=" + pairId, failure);
                    if (failure == null) {
                        onDiscarded.run();
                    } else {
                        environment.schedule(RETRY_NANOS, () -> discardBlocks(pairId, onDiscarded));
                    }
                }));
    }

    /** Loads one segment at a time, so that the limit on the index applies meanwhile. */
    private void loadSegments(Iterator<Long> remainingNumbers, Runnable onOpened) {
        Disk disk = environment.getDisk();
        if (!remainingNumbers.hasNext()) {
            writer = new SegmentWriter(disk, settings, markers.getNextSegmentNumber());
            onOpened.run();
            return;
        }
        long segmentNumber = remainingNumbers.next();
        segmentNumbers.add(segmentNumber);
        List<BlockLocation> locations = new ArrayList<>();
        writeWorker.submit(() -> locations.addAll(SegmentFiles.readLocations(disk, segmentNumber)), failure -> {
            logFailure("cannot read segmentNumber=" + segmentNumber, failure);
            locations.removeIf(markers::isDiscarded);
            indexLocations(segmentNumber, locations);
            loadSegments(remainingNumbers, onOpened);
        });
    }

    /** Deletes the oldest segments while the index is above its limit. */
    private void indexLocations(long segmentNumber, List<BlockLocation> locations) {
        for (BlockLocation location : locations) {
            int addedBytes = listener.onLocation(location);
            indexBytes += addedBytes;
            indexBytesBySegment.put(segmentNumber, indexBytesBySegment.get(segmentNumber) + addedBytes);
        }
        while (indexBytes > Math.min(MAX_INDEX_BYTES, environment.getHeapLimitBytes() / 4)) {
            deleteSegments(segmentNumbers.size() - 1);
        }
    }

    private void onBatchWritten(WriteBatch batch, @Nullable IOException failure) {
        if (batch.segmentNumber >= 0 && (segmentNumbers.isEmpty() || segmentNumbers.getLast() < batch.segmentNumber)) {
            segmentNumbers.add(batch.segmentNumber);
        }
        if (failure == null) {
            indexLocations(batch.segmentNumber, batch.locations);
        } else if (!suspended) {
            logFailure("cannot store outcomes, skipping writes", failure);
            suspendWrites();
            // The usual cause is lack of space. The newest segment stays, because the writer may be using it.
            deleteSegments(Math.max(1, segmentNumbers.size() - 1));
        }
        deleteSegments(settings.maxSegmentCount());
        batch.blocks.forEach(listener::onBlockReleased);
        batch.blocks.clear();
        freeBatches.push(batch);
    }

    private void suspendWrites() {
        suspended = true;
        environment.schedule(RETRY_NANOS, () -> suspended = false);
    }

    private void deleteSegments(int retainedCount) {
        while (segmentNumbers.size() > retainedCount) {
            long segmentNumber = segmentNumbers.removeFirst();
            indexBytes -= indexBytesBySegment.remove(segmentNumber);
            listener.onSegmentDeleted(segmentNumber);
            readWorker.submit(
                    () -> reader.deleteSegment(segmentNumber),
                    failure -> logFailure("cannot delete segmentNumber=" + segmentNumber, failure));
        }
    }

    private static void logFailure(String operation, @Nullable IOException failure) {
        if (failure != null) {
            LOG.warn("{}: {}", operation, failure.getMessage());
        }
    }
}
