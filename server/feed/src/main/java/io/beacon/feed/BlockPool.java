package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import java.util.ArrayDeque;

/** Sizes each block by its content, so that a pair with few outcomes takes little memory. Only full-size arrays are reused. */
final class BlockPool {
    private final int maxOutcomeCount;
    private final ArrayDeque<byte[]> freeArrays = new ArrayDeque<>();
    private long usedBytes;
    private long peakBytes;

    BlockPool(int maxOutcomeCount) {
        this.maxOutcomeCount = maxOutcomeCount;
    }

    Block acquireBlock(int outcomeCount) {
        Block block = new Block(0);
        usedBytes += block.getSizeBytes();
        ensureCapacity(block, outcomeCount);
        return block;
    }

    /** Makes block large enough for outcomeCount outcomes. Returns the number of added bytes. */
    int ensureCapacity(Block block, int outcomeCount) {
        byte[] previous = block.outcomes.byteArray();
        if (previous.length >= outcomeCount * OUTCOME_LENGTH) {
            return 0;
        }
        int capacity = Math.max(outcomeCount, Math.min(2 * previous.length / OUTCOME_LENGTH, maxOutcomeCount));
        byte[] array = acquireArray(2 * capacity > maxOutcomeCount ? Math.max(capacity, maxOutcomeCount) : capacity);
        System.arraycopy(previous, 0, array, 0, block.outcomeCount * OUTCOME_LENGTH);
        block.outcomes.wrap(array);
        usedBytes += array.length - previous.length;
        peakBytes = Math.max(peakBytes, usedBytes);
        if (usedBytes + (long) freeArrays.size() * maxOutcomeCount * OUTCOME_LENGTH > peakBytes) {
            freeArrays.pop();
        }
        return array.length - previous.length;
    }

    void releaseBlock(Block block) {
        usedBytes -= block.getSizeBytes();
        if (block.outcomes.capacity() == maxOutcomeCount * OUTCOME_LENGTH) {
            freeArrays.push(block.outcomes.byteArray());
        }
    }

    /** Returns the most memory that the blocks have used at once. It also bounds the sum of used and free arrays. */
    long getPeakBytes() {
        return peakBytes;
    }

    private byte[] acquireArray(int capacity) {
        return capacity == maxOutcomeCount && !freeArrays.isEmpty()
                ? freeArrays.pop()
                : new byte[capacity * OUTCOME_LENGTH];
    }
}
