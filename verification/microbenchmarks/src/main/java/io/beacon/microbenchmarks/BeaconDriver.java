package io.beacon.microbenchmarks;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;

/** Drives a PairState in batches, as a partition or a replay does. It starts with a full book. */
public final class BeaconDriver implements BookDriver {
    private static final int WORK_BUDGET = 1024;

    private final CommandStream stream;
    private final int batchSize;
    private final PageAllocator allocator = new PageAllocator(System.nanoTime());
    private final PairState state = new PairState(CommandStream.PAIR_ID, allocator);
    private final RecordQueue outcomes = CommandStream.createOutcomeQueue();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private long tradeChecksum;

    public BeaconDriver(CommandStream stream, int batchSize) {
        this.stream = stream;
        this.batchSize = batchSize;
        allocator.reserveBytes((64L << 20) + 128L * stream.getSetupEntryCount());
        applyEntries(stream.getSetupEntryCount());
    }

    public PairState getState() {
        return state;
    }

    PageAllocator getAllocator() {
        return allocator;
    }

    @Override
    public void applyEntries(int entryCount) {
        int sequence = (int) state.getAppliedSequence() + 1;
        int endSequence = sequence + entryCount;
        while (sequence < endSequence) {
            int count = Math.min(batchSize, endSequence - sequence);
            sequence += state.applyEntries(
                    stream.getEntries(), CommandStream.getOffset(sequence), count, WORK_BUDGET, outcomes);
            readOutcomes();
        }
    }

    @Override
    public void verifyTrades() {
        stream.verifyTrades((int) state.getAppliedSequence(), tradeChecksum);
    }

    private void readOutcomes() {
        for (long sequence = outcomes.getFirstSequence(); sequence < outcomes.getNextSequence(); sequence++) {
            outcome.wrap(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
            if (outcome.outcomeTypeRaw() == OutcomeType.FILL.value()
                    && outcome.placementRaw() == Placement.RESTING.value()) {
                tradeChecksum = CommandStream.addTrade(
                        tradeChecksum, outcome.clientOrderId(), outcome.price(), outcome.quantity());
            }
        }
        outcomes.removeBefore(outcomes.getNextSequence());
    }
}
