package io.beacon.feed;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which outcomes of one pair are in memory and on disk. No two blocks overlap, and no two runs; a block that overlaps a
 * run is one of that run's blocks.
 */
final class StreamIndex {
    /** The heap that a block takes in its run, whose arrays may be half empty. */
    private static final int BLOCK_BYTES = 24;

    private static final int RUN_BYTES = 256;

    private final TreeMap<Long, Block> blocks = new TreeMap<>();
    private final TreeMap<Long, BlockRun> runs = new TreeMap<>();
    private long lastSequence;

    /** Nearly every lookup is for this block, and a search of a quiet pair's tree misses the CPU cache at each level. */
    private @Nullable Block lastAddedBlock;

    /** Returns the highest sequence known to be published. Any earlier outcome may be missing. */
    long getLastSequence() {
        return lastSequence;
    }

    void advanceLastSequence(long sequence) {
        lastSequence = Math.max(lastSequence, sequence);
    }

    /** Returns the last block on disk, and forgets that any later outcome was published. */
    @Nullable
    BlockLocation truncateToStoredOutcomes() {
        lastSequence = runs.isEmpty() ? 0 : runs.lastEntry().getValue().getEndSequence() - 1;
        return findLocation(lastSequence);
    }

    void clear() {
        blocks.clear();
        lastAddedBlock = null;
        runs.clear();
        lastSequence = 0;
    }

    @Nullable
    Block findBlock(long sequence) {
        if (isInLastAddedBlock(sequence)) {
            return lastAddedBlock;
        }
        if (sequence > lastSequence) {
            return null;
        }
        Map.Entry<Long, Block> entry = blocks.floorEntry(sequence);
        return entry != null && sequence < entry.getValue().getEndSequence() ? entry.getValue() : null;
    }

    @Nullable
    BlockLocation findLocation(long sequence) {
        BlockRun run = findRun(sequence);
        return run == null ? null : run.getLocation(sequence);
    }

    /** Returns whether sequence is neither in memory nor on disk. */
    boolean isMissing(long sequence) {
        return !isInLastAddedBlock(sequence) && getPresentEnd(sequence) == sequence;
    }

    /** Returns the end of the block or run that holds sequence, or sequence itself if it is missing. */
    long getPresentEnd(long sequence) {
        BlockRun run = findRun(sequence);
        if (run != null) {
            return run.getEndSequence();
        }
        Block block = findBlock(sequence);
        return block == null ? sequence : block.getEndSequence();
    }

    /** Returns the first sequence of the gap that contains the missing sequence. */
    long getMissingStart(long sequence) {
        Map.Entry<Long, Block> block = blocks.lowerEntry(sequence);
        Map.Entry<Long, BlockRun> run = runs.lowerEntry(sequence);
        return Math.max(
                block == null ? 1 : block.getValue().getEndSequence(),
                run == null ? 1 : run.getValue().getEndSequence());
    }

    /** Returns the first present sequence after a missing one, or Long.MAX_VALUE. */
    long getMissingEnd(long sequence) {
        Long blockStart = blocks.higherKey(sequence);
        Long runStart = runs.higherKey(sequence);
        return Math.min(blockStart == null ? Long.MAX_VALUE : blockStart, runStart == null ? Long.MAX_VALUE : runStart);
    }

    List<Block> listBlocks() {
        return List.copyOf(blocks.values());
    }

    void addBlock(Block block) {
        blocks.put(block.firstSequence, block);
        lastAddedBlock = block;
    }

    void removeBlock(Block block) {
        blocks.remove(block.firstSequence);
        if (block.equals(lastAddedBlock)) {
            lastAddedBlock = null;
        }
    }

    /** Replaces each run that overlaps location, as a regenerated one does after a restart. Returns the bytes added. */
    int addLocation(BlockLocation location) {
        advanceLastSequence(location.getEndSequence() - 1);
        Map.Entry<Long, BlockRun> previous = runs.lowerEntry(location.getEndSequence());
        while (previous != null && previous.getValue().getEndSequence() > location.firstSequence()) {
            runs.remove(previous.getKey());
            previous = runs.lowerEntry(location.getEndSequence());
        }
        if (previous != null && previous.getValue().isContinuedBy(location)) {
            previous.getValue().addBlock(location);
            return BLOCK_BYTES;
        }
        runs.put(location.firstSequence(), new BlockRun(location));
        return RUN_BYTES;
    }

    /** Removes the run that holds sequence, which must be on disk. */
    void removeRun(long sequence) {
        runs.remove(runs.floorKey(sequence));
    }

    void removeSegment(long segmentNumber) {
        runs.values().removeIf(run -> run.getSegmentNumber() == segmentNumber);
    }

    private boolean isInLastAddedBlock(long sequence) {
        return lastAddedBlock != null
                && sequence >= lastAddedBlock.firstSequence
                && sequence < lastAddedBlock.getEndSequence();
    }

    private @Nullable BlockRun findRun(long sequence) {
        Map.Entry<Long, BlockRun> entry = runs.floorEntry(sequence);
        return entry != null && sequence < entry.getValue().getEndSequence() ? entry.getValue() : null;
    }
}
