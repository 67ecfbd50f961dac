package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.matching.PageAllocator;
import io.beacon.matching.PairState;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.ConfigurationEntryEncoder;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;

/** Seeded entries: a configuration, then orders, some of which trade, and cancels of recent ones. */
final class OrderFlow {
    /** Takes effect in the first entry. */
    short rulesVersion = Records.RULES_VERSION;

    private final SplittableRandom random;
    private final long[] requestCounts;
    private final long[] lastOrderIds;
    private long timestampNanos;

    /** Session s has account s and gateway 1 + s % 2. */
    OrderFlow(long seed, int sessionCount) {
        random = new SplittableRandom(seed);
        requestCounts = new long[sessionCount + 1];
        lastOrderIds = new long[sessionCount + 1];
    }

    UnsafeBuffer createEntries(int entryCount) {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[entryCount * Records.ENTRY_LENGTH]);
        for (int i = 0; i < entryCount; i++) {
            if (timestampNanos == 0) {
                encodeConfiguration(new ConfigurationEntryEncoder().wrap(entries, 0));
                timestampNanos = 1_800_000_000_000_000_000L;
            } else {
                encodeCommand(new EntryEncoder().wrap(entries, i * Records.ENTRY_LENGTH));
            }
        }
        return entries;
    }

    /** Returns the matcher's first outcomeCount outcomes for this flow, which must be unused. */
    UnsafeBuffer createOutcomes(int outcomeCount) {
        RecordQueue outcomes = new RecordQueue(new RecordQueue.ChunkPool(OUTCOME_LENGTH, 12), 1);
        try (PairState state = new PairState(1, new PageAllocator())) {
            state.applyEntries(createEntries(outcomeCount), 0, outcomeCount, Integer.MAX_VALUE, outcomes);
        }
        UnsafeBuffer records = new UnsafeBuffer(new byte[outcomeCount * OUTCOME_LENGTH]);
        outcomes.copyRecords(1, outcomeCount, records);
        return records;
    }

    /** Returns orderCount resting bids of session 1, then its mass cancel. */
    UnsafeBuffer createMassCancel(int orderCount) {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[(orderCount + 1) * Records.ENTRY_LENGTH]);
        for (int i = 0; i <= orderCount; i++) {
            new EntryEncoder()
                    .wrap(entries, i * Records.ENTRY_LENGTH)
                    .entryType(i < orderCount ? EntryType.NEW_ORDER : EntryType.MASS_CANCEL)
                    .sessionId(1)
                    .accountId(1)
                    .requestSequence(RequestSequences.createRequestSequence(1, ++requestCounts[1]))
                    .side(Side.BUY)
                    .orderType(OrderType.GOOD_TILL_CANCELLED)
                    .clientOrderId(requestCounts[1])
                    .price(1)
                    .quantity(1);
        }
        return entries;
    }

    UnsafeBuffer createFence(int sessionId) {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[Records.ENTRY_LENGTH]);
        new EntryEncoder()
                .wrap(entry, 0)
                .entryType(EntryType.SESSION_FENCE)
                .sessionId(sessionId)
                .accountId(sessionId)
                .requestSequence(RequestSequences.createRequestSequence(1, ++requestCounts[sessionId]));
        return entry;
    }

    private void encodeConfiguration(ConfigurationEntryEncoder entry) {
        entry.entryType(EntryType.PAIR_CONFIGURATION)
                .rulesVersion(rulesVersion)
                .maxPrice(1_000_000)
                .minQuantity(1)
                .maxQuantity(1_000_000)
                .maxAccountOrderCount(Integer.MAX_VALUE)
                .maxRestingOrderCount(Integer.MAX_VALUE);
    }

    private void encodeCommand(EntryEncoder entry) {
        int sessionId = random.nextInt(1, requestCounts.length);
        timestampNanos += random.nextInt(8) == 0 ? random.nextInt(80_000) : 0;
        entry.gatewayId(1 + sessionId % 2)
                .sessionId(sessionId)
                .accountId(sessionId)
                .requestSequence(RequestSequences.createRequestSequence(1, ++requestCounts[sessionId]))
                .timestampNanos(timestampNanos);
        if (lastOrderIds[sessionId] != 0 && random.nextInt(10) < 8) {
            entry.entryType(EntryType.CANCEL).clientOrderId(lastOrderIds[sessionId]);
            lastOrderIds[sessionId] = 0;
            return;
        }
        boolean buy = random.nextBoolean();
        lastOrderIds[sessionId] = requestCounts[sessionId];
        entry.entryType(EntryType.NEW_ORDER)
                .side(buy ? Side.BUY : Side.SELL)
                .orderType(OrderType.GOOD_TILL_CANCELLED)
                .clientOrderId(lastOrderIds[sessionId])
                .price(100_000 + (buy ? -1 : 1) * random.nextLong(-20, 200))
                .quantity(random.nextLong(1, 10_000));
    }
}
