package io.beacon.matching;

import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Matches on a temporary large book with an open snapshot, so that the JIT compiles copy-on-write before a real one. */
public final class SnapshotWarmUp {
    /** Enough for prefetching and index splits. */
    private static final int ORDER_COUNT = 32_768;

    private static final int PRICE_COUNT = 1_000;

    private SnapshotWarmUp() {}

    @SuppressWarnings("try") // The snapshot only has to be open.
    public static void runWarmUp() {
        try (PairState state = new PairState(1, new PageAllocator())) {
            UnsafeBuffer entries =
                    new UnsafeBuffer(ByteBuffer.allocateDirect(EntryPrefetcher.GROUP_SIZE * Records.ENTRY_LENGTH));
            RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 8), 1);
            new ConfigurationEntryEncoder()
                    .wrap(entries, 0)
                    .entryType(EntryType.PAIR_CONFIGURATION)
                    .rulesVersion(Records.RULES_VERSION)
                    .maxPrice(PRICE_COUNT)
                    .maxQuantity(1)
                    .maxAccountOrderCount(Integer.MAX_VALUE)
                    .maxRestingOrderCount(Integer.MAX_VALUE);
            state.applyEntries(entries, 0, 1, Integer.MAX_VALUE, outcomes);
            applyCommands(state, entries, outcomes);
            try (Snapshot snapshot = state.freeze()) {
                applyCommands(state, entries, outcomes);
            }
        }
    }

    /** With an open snapshot, every fourth command cancels an order of the previous call. The others add one. */
    private static void applyCommands(PairState state, UnsafeBuffer entries, RecordQueue outcomes) {
        EntryEncoder entry = new EntryEncoder();
        for (int count = 0; count < ORDER_COUNT; count += EntryPrefetcher.GROUP_SIZE) {
            for (int position = 0; position < EntryPrefetcher.GROUP_SIZE; position++) {
                long sequence = state.getAppliedSequence() + 1 + position;
                boolean isCancel = state.hasOpenSnapshot() && position % 4 == 0;
                entry.wrap(entries, position * Records.ENTRY_LENGTH)
                        .entryType(isCancel ? EntryType.CANCEL : EntryType.NEW_ORDER)
                        .side(Side.BUY)
                        .orderType(OrderType.GOOD_TILL_CANCELLED)
                        .requestSequence(sequence)
                        .clientOrderId(isCancel ? sequence - ORDER_COUNT : sequence)
                        .price(1 + sequence % PRICE_COUNT)
                        .quantity(1);
            }
            state.applyEntries(entries, 0, EntryPrefetcher.GROUP_SIZE, Integer.MAX_VALUE, outcomes);
            outcomes.removeBefore(outcomes.getNextSequence());
        }
    }
}
