package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Consecutive outcomes of one pair that one partition emitted in one epoch. A worker reads a block only after its last
 * append, and fills one only before the environment's thread can find it.
 */
final class Block {
    /** A block of this size still fits a frame of a client connection. */
    static final int MAX_OUTCOME_COUNT = 2048;

    /** The heap of a block's objects, and of its entries in the index and the cache. */
    static final int OVERHEAD_BYTES = 320;

    final UnsafeBuffer outcomes;
    int pairId;
    int partitionId;
    long epoch;
    long firstSequence;
    int outcomeCount;

    Block(int capacity) {
        outcomes = new UnsafeBuffer(new byte[capacity * OUTCOME_LENGTH]);
    }

    /** Returns a block outside the store, with only the outcome at offset. */
    static Block copyOutcome(int partitionId, long epoch, long sequence, DirectBuffer source, int offset) {
        Block block = new Block(1);
        block.outcomes.putBytes(0, source, offset, OUTCOME_LENGTH);
        block.partitionId = partitionId;
        block.epoch = epoch;
        block.firstSequence = sequence;
        block.outcomeCount = 1;
        return block;
    }

    /** Returns the sequence after the last outcome. */
    long getEndSequence() {
        return firstSequence + outcomeCount;
    }

    int getSizeBytes() {
        return OVERHEAD_BYTES + outcomes.capacity();
    }

    int getOffset(long sequence) {
        return (int) (sequence - firstSequence) * OUTCOME_LENGTH;
    }

    boolean hasEmitter(int otherPartitionId, long otherEpoch) {
        return partitionId == otherPartitionId && epoch == otherEpoch;
    }
}
