package io.beacon.feed;

import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import java.io.IOException;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outcomes of all pairs, as blocks in memory and in a {@link SegmentLog}. A block is readable from its first append.
 * Once written it is cached, and only {@link #trimCache} evicts, so a reader that waits for a block sees it in the round
 * of pollers after its arrival. Used on the environment's thread.
 */
final class OutcomeStore {
    private static final Logger LOG = LoggerFactory.getLogger(OutcomeStore.class);
    private static final int READ_TIMEOUT_TICK_COUNT = 15;

    static final int MAX_PENDING_READ_COUNT = 64;
    static final int MAX_OPEN_BLOCK_COUNT = 1024;

    /** Each flush interval has this many ticks, so that the blocks of many pairs are not written in one burst. */
    private static final int FLUSH_TICK_COUNT = 10;

    private final FeedSettings settings;
    private final SegmentLog log;
    private final Int2ObjectHashMap<StreamIndex> indexesByPairId = new Int2ObjectHashMap<>();
    /** The evictable blocks, least recently used first. */
    private final LinkedHashSet<Block> cachedBlocks = new LinkedHashSet<>();

    /** The appenders with an incomplete block, oldest block first, and the flush tick in which each opened it. */
    private final Map<BlockAppender, Long> openAppenders = new LinkedHashMap<>();

    private final BlockPool pool;
    private final Set<BlockLocation> pendingReads = new HashSet<>();
    private long flushTickCount;
    private long openBytes;
    private long cachedBytes;

    /** The ticks since a read last completed, while any was pending. */
    private int readWaitTickCount;

    OutcomeStore(Environment environment, FeedSettings settings) {
        this.settings = settings;
        log = new SegmentLog(environment, settings, new LogEvents());
        pool = new BlockPool(settings.blockOutcomeCount());
        environment.scheduleRepeating(
                TimeUnit.MILLISECONDS.toNanos(settings.flushIntervalMillis()) / FLUSH_TICK_COUNT, this::flushOldBlocks);
        environment.scheduleRepeating(
                LiveSource.TICK_NANOS,
                () -> readWaitTickCount =
                        pendingReads.isEmpty() ? 0 : Math.min(readWaitTickCount + 1, READ_TIMEOUT_TICK_COUNT));
    }

    SegmentLog getLog() {
        return log;
    }

    StreamIndex getIndex(int pairId) {
        return indexesByPairId.computeIfAbsent(pairId, unused -> new StreamIndex());
    }

    int getBlockCapacity() {
        return settings.blockOutcomeCount();
    }

    /** Returns an empty block that readers can find. appender fills it, then passes it to closeBlock. */
    Block openBlock(BlockAppender appender, int pairId, int partitionId, long epoch, long firstSequence) {
        openAppenders.put(appender, flushTickCount);
        Block block = pool.acquireBlock(0);
        openBytes += block.getSizeBytes();
        block.pairId = pairId;
        block.partitionId = partitionId;
        block.epoch = epoch;
        block.firstSequence = firstSequence;
        getIndex(pairId).addBlock(block);
        return block;
    }

    void closeBlock(BlockAppender appender, Block block) {
        openAppenders.remove(appender);
        openBytes -= block.getSizeBytes();
        log.writeBlock(block);
    }

    /** Makes an open block large enough for outcomeCount outcomes. */
    void growBlock(Block block, int outcomeCount) {
        openBytes += pool.ensureCapacity(block, outcomeCount);
    }

    /** Flushes the oldest open blocks while they exceed their memory limit. */
    void limitOpenBlocks() {
        while (openBytes > settings.computeBlockBytes(MAX_OPEN_BLOCK_COUNT)) {
            openAppenders.keySet().iterator().next().flushBlock();
        }
    }

    /** See {@link BlockPool#getPeakBytes}. */
    long getPeakBlockBytes() {
        return pool.getPeakBytes();
    }

    /** Returns the block in memory that holds sequence, or null. It is valid until the next trimCache. */
    @Nullable
    Block findBlock(StreamIndex index, long sequence) {
        Block block = index.findBlock(sequence);
        if (block != null && cachedBlocks.remove(block)) {
            cachedBlocks.add(block);
        }
        return block;
    }

    /** Starts to read up to blockCount blocks from sequence on. Returns false if sequence is not on disk, or the disk has stalled. */
    boolean loadBlocks(StreamIndex index, long sequence, int blockCount) {
        BlockLocation first = index.findLocation(sequence);
        if (first != null && readWaitTickCount == READ_TIMEOUT_TICK_COUNT) {
            LOG.warn(
                    "discarding stored outcomes, because the disk does not respond: pairId={}, sequence={}",
                    first.pairId(),
                    sequence);
            index.removeRun(sequence);
            return false;
        }
        BlockLocation location = first;
        for (int i = 0; i < blockCount && location != null && pendingReads.size() < MAX_PENDING_READ_COUNT; i++) {
            if (index.findBlock(location.firstSequence()) == null && pendingReads.add(location)) {
                Block block = pool.acquireBlock(location.outcomeCount());
                BlockLocation requested = location;
                log.readBlock(requested, block, failure -> onBlockRead(index, requested, block, failure));
            }
            location = index.findLocation(location.getEndSequence());
        }
        return first != null;
    }

    /** Passes the entry of the pair's last intact stored outcome, or NONE, and whether its block is foreign. */
    void readLastEntry(int pairId, BiConsumer<EntryMark, Boolean> onRead) {
        StreamIndex index = getIndex(pairId);
        BlockLocation location = index.truncateToStoredOutcomes();
        if (location == null) {
            onRead.accept(EntryMark.NONE, false);
            return;
        }
        Block block = pool.acquireBlock(location.outcomeCount());
        log.readBlock(location, block, failure -> {
            onBlockRead(index, location, block, failure);
            if (failure == null) {
                int offset = block.getOffset(block.getEndSequence() - 1);
                onRead.accept(EntryMark.readOutcomeMark(block.outcomes, offset), log.isForeign(location));
            } else {
                readLastEntry(pairId, onRead);
            }
        });
    }

    /** Durably discards all outcomes of a pair, which must have no open block, then runs onDiscarded. */
    void discardOutcomes(int pairId, Runnable onDiscarded) {
        log.discardBlocks(pairId, () -> {
            for (Block block : getIndex(pairId).listBlocks()) {
                if (cachedBlocks.remove(block)) {
                    evictBlock(block);
                }
            }
            getIndex(pairId).clear();
            onDiscarded.run();
        });
    }

    /** Evicts the least recently used blocks that are not pinned. Pinned blocks may exceed cacheBlockCount. */
    void trimCache(Predicate<Block> isPinned) {
        long excessBytes = cachedBytes - settings.computeBlockBytes(settings.cacheBlockCount());
        if (excessBytes <= 0) {
            return;
        }
        // Only the oldest blocks are candidates, so pinned ones never displace a block that has just been loaded.
        for (Iterator<Block> oldest = cachedBlocks.iterator(); excessBytes > 0; ) {
            Block block = oldest.next();
            excessBytes -= block.getSizeBytes();
            if (!isPinned.test(block)) {
                oldest.remove();
                evictBlock(block);
            }
        }
    }

    private void cacheBlock(Block block) {
        cachedBlocks.add(block);
        cachedBytes += block.getSizeBytes();
    }

    private void evictBlock(Block block) {
        cachedBytes -= block.getSizeBytes();
        getIndex(block.pairId).removeBlock(block);
        pool.releaseBlock(block);
    }

    private void flushOldBlocks() {
        flushTickCount++;
        while (!openAppenders.isEmpty()) {
            Map.Entry<BlockAppender, Long> oldest =
                    openAppenders.entrySet().iterator().next();
            if (flushTickCount - oldest.getValue() < FLUSH_TICK_COUNT) {
                return;
            }
            oldest.getKey().flushBlock();
        }
    }

    private void onBlockRead(StreamIndex index, BlockLocation location, Block block, @Nullable IOException failure) {
        pendingReads.remove(location);
        readWaitTickCount = 0;
        // If the run was removed meanwhile, regenerated blocks may overlap this one.
        boolean indexed = location.equals(index.findLocation(location.firstSequence()));
        if (indexed && failure == null) {
            index.addBlock(block);
            cacheBlock(block);
            return;
        }
        pool.releaseBlock(block);
        if (indexed && failure != null) {
            LOG.warn("discarding stored outcomes: pairId={}: {}", location.pairId(), failure.getMessage());
            index.removeRun(location.firstSequence());
        }
    }

    private final class LogEvents implements SegmentLog.Listener {
        @Override
        public int onLocation(BlockLocation location) {
            return getIndex(location.pairId()).addLocation(location);
        }

        @Override
        public void onBlockReleased(Block block) {
            cacheBlock(block);
        }

        @Override
        public void onSegmentDeleted(long segmentNumber) {
            for (StreamIndex index : indexesByPairId.values()) {
                index.removeSegment(segmentNumber);
            }
        }
    }
}
