package io.beacon.snapshot;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds pair states with resting orders. */
final class TestBooks {
    static final int PAIR_ID = 1;

    private TestBooks() {}

    static PairState createState(PageAllocator allocator, int orderCount) {
        return createState(PAIR_ID, allocator, orderCount);
    }

    static PairState createState(int pairId, PageAllocator allocator, int orderCount) {
        PairState state = new PairState(pairId, allocator);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new ConfigurationEntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion(Records.RULES_VERSION)
                .maxPrice(1_000_000)
                .minQuantity(1)
                .maxQuantity(1_000_000)
                .maxAccountOrderCount(Integer.MAX_VALUE)
                .maxRestingOrderCount(Integer.MAX_VALUE);
        state.applyEntries(entry, 0, 1, Integer.MAX_VALUE, createOutcomeQueue(state));
        addOrders(state, orderCount);
        return state;
    }

    static void addOrders(PairState state, int orderCount) {
        SplittableRandom random = new SplittableRandom(state.getAppliedSequence());
        RecordQueue outcomes = createOutcomeQueue(state);
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        EntryEncoder encoder = new EntryEncoder().wrap(entry, 0);
        for (int i = 0; i < orderCount; i++) {
            int sessionId = random.nextInt(1, 1000);
            encoder.entryType(EntryType.NEW_ORDER)
                    .side(Side.BUY)
                    .orderType(OrderType.GOOD_TILL_CANCELLED)
                    .sessionId(sessionId)
                    .accountId(sessionId)
                    .requestSequence(state.getAppliedSequence())
                    .clientOrderId(state.getAppliedSequence())
                    .price(random.nextLong(1, 20_000))
                    .quantity(random.nextLong(1, 1_000_000));
            state.applyEntries(entry, 0, 1, Integer.MAX_VALUE, outcomes);
            outcomes.removeBefore(outcomes.getNextSequence());
        }
    }

    private static RecordQueue createOutcomeQueue(PairState state) {
        return new RecordQueue(new RecordQueue.ChunkPool(Records.OUTCOME_LENGTH, 4), state.getOutcomeSequence() + 1);
    }
}
