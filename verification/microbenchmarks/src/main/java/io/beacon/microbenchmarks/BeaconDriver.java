package io.beacon.microbenchmarks;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.CommandType;
import io.beacon.protocol.OptionalFields;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.ContinuationType;
import io.beacon.protocol.codec.EntryDecoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Drives a PairState in batches, as a partition or a replay does. It starts with a full book. With the system property
 * texts, every command has a text identifier. */
public final class BeaconDriver implements BookDriver {
    private static final int WORK_BUDGET = 1024;

    private final CommandStream stream;
    private final int batchSize;
    private final int recordsPerEntry = Boolean.getBoolean("texts") ? 2 : 1;
    private final DirectBuffer entries;
    private final PageAllocator allocator = new PageAllocator(System.nanoTime());
    private final PairState state = new PairState(CommandStream.PAIR_ID, allocator);
    private final RecordQueue outcomes = CommandStream.createOutcomeQueue();
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private long tradeChecksum;

    public BeaconDriver(CommandStream stream, int batchSize) {
        this.stream = stream;
        this.batchSize = batchSize;
        entries = recordsPerEntry == 1 ? stream.getEntries() : addTexts(stream.getEntries());
        allocator.reserveBytes((64L << 20) + 128L * recordsPerEntry * stream.getSetupEntryCount());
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
        int endSequence = sequence + recordsPerEntry * entryCount;
        while (sequence < endSequence) {
            int count = Math.min(batchSize, endSequence - sequence);
            sequence += state.applyEntries(entries, CommandStream.getOffset(sequence), count, WORK_BUDGET, outcomes);
            readOutcomes();
        }
    }

    @Override
    public void verifyTrades() {
        stream.verifyTrades((int) state.getAppliedSequence() / recordsPerEntry, tradeChecksum);
    }

    private static DirectBuffer addTexts(DirectBuffer plainEntries) {
        UnsafeBuffer result =
                new UnsafeBuffer(ByteBuffer.allocateDirect(Math.multiplyExact(2, plainEntries.capacity())));
        UnsafeBuffer continuation = new UnsafeBuffer();
        UnsafeBuffer command = new UnsafeBuffer();
        EntryDecoder entry = new EntryDecoder();
        OptionalFields fields = new OptionalFields();
        for (int offset = 0; offset < plainEntries.capacity(); offset += ENTRY_LENGTH) {
            continuation.wrap(result, 2 * offset, ENTRY_LENGTH);
            command.wrap(result, 2 * offset + ENTRY_LENGTH, ENTRY_LENGTH);
            command.putBytes(0, plainEntries, offset, ENTRY_LENGTH);
            CommandType type = CommandType.findForEntry(entry.wrap(command, 0).entryType());
            if (type != null && type.namesOrder()) {
                // The order keeps its number, so that the trades have the stream's checksum.
                ClientOrderTexts.encodeText(
                        "order-" + entry.clientOrderId(), ContinuationType.CLIENT_ORDER_TEXT, fields);
                new EntryEncoder().wrap(command, 0).continuationCount((short) 1);
                fields.writeContinuation(ContinuationType.CLIENT_ORDER_TEXT.value(), command, continuation);
            }
        }
        return result;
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
