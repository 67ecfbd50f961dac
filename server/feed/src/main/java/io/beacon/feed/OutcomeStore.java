package io.beacon.feed;

import io.beacon.protocol.EntryMark;
import io.beacon.runtime.Environment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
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

    private final FeedSettings settings;
    private final SegmentLog log;
    private final Int2ObjectHashMap<StreamIndex> indexesByPairId = new Int2ObjectHashMap<>();
    /** The evictable blocks, least recently used first. */
    private final LinkedHashSet<Block> cachedBlocks = new LinkedHashSet<>();

    /** The appenders with an incomplete block, oldest block first. */
    private final Set<BlockAppender> openAppenders = new LinkedHashSet<>();

    private final ArrayDeque<Block> freeBlocks = new ArrayDeque<>();
    private final Set<BlockLocation> pendingReads = new HashSet<>();
    private int allocatedBlockCount;

    /** The ticks since a read last completed, while any was pending. */
    private int readWaitTickCount;

    OutcomeStore(Environment environment, FeedSettings settings) {
        this.settings = settings;
        log = new SegmentLog(environment, settings, new LogEvents());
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
        if (openAppenders.size() == MAX_OPEN_BLOCK_COUNT) {
            openAppenders.iterator().next().flushBlock();
        }
        openAppenders.add(appender);
        Block block = acquireBlock();
        block.pairId = pairId;
        block.partitionId = partitionId;
        block.epoch = epoch;
        block.firstSequence = firstSequence;
        block.outcomeCount = 0;
        getIndex(pairId).addBlock(block);
        return block;
    }

    void closeBlock(BlockAppender appender, Block block) {
        openAppenders.remove(appender);
        log.writeBlock(block);
    }

    /** Returns how many blocks have been allocated. They are reused, so it is the most that were in use at once. */
    int getAllocatedBlockCount() {
        return allocatedBlockCount;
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
                Block block = acquireBlock();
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
        Block block = acquireBlock();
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
            cachedBlocks.removeIf(block -> block.pairId == pairId);
            getIndex(pairId).clear();
            onDiscarded.run();
        });
    }

    /** Evicts the least recently used blocks that are not pinned. Pinned blocks may exceed cacheBlockCount. */
    void trimCache(Predicate<Block> isPinned) {
        if (cachedBlocks.size() <= settings.cacheBlockCount()) {
            return;
        }
        int excessCount = cachedBlocks.size() - settings.cacheBlockCount();
        // Only the oldest blocks are candidates, so pinned ones never displace a block that has just been loaded.
        for (Iterator<Block> oldest = cachedBlocks.iterator(); excessCount > 0; excessCount--) {
            Block block = oldest.next();
            if (!isPinned.test(block)) {
                oldest.remove();
                getIndex(block.pairId).removeBlock(block);
                freeBlocks.push(block);
            }
        }
    }

    private Block acquireBlock() {
        allocatedBlockCount += freeBlocks.isEmpty() ? 1 : 0;
        return freeBlocks.isEmpty() ? new Block(settings.blockOutcomeCount()) : freeBlocks.pop();
    }

    private void onBlockRead(StreamIndex index, BlockLocation location, Block block, @Nullable IOException failure) {
        pendingReads.remove(location);
        readWaitTickCount = 0;
        // If the run was removed meanwhile, regenerated blocks may overlap this one.
        boolean indexed = location.equals(index.findLocation(location.firstSequence()));
        if (indexed && failure == null) {
            index.addBlock(block);
            cachedBlocks.add(block);
            return;
        }
        freeBlocks.push(block);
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
            cachedBlocks.add(block);
        }

        @Override
        public void onSegmentDeleted(long segmentNumber) {
            for (StreamIndex index : indexesByPairId.values()) {
                index.removeSegment(segmentNumber);
            }
        }
    }
}
