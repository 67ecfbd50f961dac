package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Adds the outcomes of one producer, live or regenerating, to the store. It skips those that are already present. */
final class BlockAppender {
    private final OutcomeStore store;
    private final int pairId;
    private final StreamIndex index;
    private @Nullable Block openBlock;
    private boolean filledLastBlock;

    BlockAppender(OutcomeStore store, int pairId) {
        this.store = store;
        this.pairId = pairId;
        index = store.getIndex(pairId);
    }

    void appendOutcomes(
            int partitionId, long epoch, long firstSequence, DirectBuffer buffer, int offset, int outcomeCount) {
        long endSequence = firstSequence + outcomeCount;
        long sequence = firstSequence;
        while (sequence < endSequence) {
            boolean newest = sequence > index.getLastSequence();
            long presentEnd = newest ? sequence : index.getPresentEnd(sequence);
            if (presentEnd > sequence) {
                sequence = presentEnd;
                continue;
            }
            Block block = getWritableBlock(partitionId, epoch, sequence);
            long missingEnd = newest ? endSequence : Math.min(endSequence, index.getMissingEnd(sequence));
            int count = (int) Math.min(missingEnd - sequence, store.getBlockCapacity() - block.outcomeCount);
            store.growBlock(block, filledLastBlock ? store.getBlockCapacity() : block.outcomeCount + count);
            int sourceOffset = offset + (int) (sequence - firstSequence) * OUTCOME_LENGTH;
            block.outcomes.putBytes(block.getOffset(sequence), buffer, sourceOffset, count * OUTCOME_LENGTH);
            block.outcomeCount += count;
            sequence += count;
            index.advanceLastSequence(sequence - 1);
            if (block.outcomeCount == store.getBlockCapacity()) {
                flushBlock();
            }
        }
        store.limitOpenBlocks();
    }

    /** Ends the incomplete block, if any, and queues it for the disk. */
    void flushBlock() {
        if (openBlock != null) {
            filledLastBlock = openBlock.outcomeCount == store.getBlockCapacity();
            store.closeBlock(this, openBlock);
            openBlock = null;
        }
    }

    private Block getWritableBlock(int partitionId, long epoch, long sequence) {
        if (openBlock == null || openBlock.getEndSequence() != sequence || !openBlock.hasEmitter(partitionId, epoch)) {
            flushBlock();
            openBlock = store.openBlock(this, pairId, partitionId, epoch, sequence);
        }
        return openBlock;
    }
}
