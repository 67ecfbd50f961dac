package io.beacon.feed;

import java.util.Arrays;

/** The index of one pair's consecutive blocks in one segment, at 12 bytes per block. */
final class BlockRun {
    private final int pairId;
    private final long segmentNumber;
    private final long firstSequence;
    /** For each block, the number of outcomes of the run up to its end. */
    private int[] endCounts = new int[4];

    private int[] positions = new int[4];
    private int[] lengths = new int[4];
    private int blockCount;

    BlockRun(BlockLocation first) {
        pairId = first.pairId();
        segmentNumber = first.segmentNumber();
        firstSequence = first.firstSequence();
        addBlock(first);
    }

    long getSegmentNumber() {
        return segmentNumber;
    }

    long getEndSequence() {
        return firstSequence + endCounts[blockCount - 1];
    }

    boolean isContinuedBy(BlockLocation location) {
        return location.segmentNumber() == segmentNumber && location.firstSequence() == getEndSequence();
    }

    void addBlock(BlockLocation location) {
        if (blockCount == endCounts.length) {
            endCounts = Arrays.copyOf(endCounts, 2 * blockCount);
            positions = Arrays.copyOf(positions, 2 * blockCount);
            lengths = Arrays.copyOf(lengths, 2 * blockCount);
        }
        endCounts[blockCount] = (int) (location.getEndSequence() - firstSequence);
        positions[blockCount] = location.position();
        lengths[blockCount++] = location.length();
    }

    /** sequence must be in this run. */
    BlockLocation getLocation(long sequence) {
        int found = Arrays.binarySearch(endCounts, 0, blockCount, (int) (sequence - firstSequence) + 1);
        int index = found >= 0 ? found : -found - 1;
        int startCount = index == 0 ? 0 : endCounts[index - 1];
        return new BlockLocation(
                pairId,
                firstSequence + startCount,
                endCounts[index] - startCount,
                segmentNumber,
                positions[index],
                lengths[index]);
    }
}
