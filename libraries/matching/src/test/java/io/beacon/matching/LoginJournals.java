package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.Side;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Generates the fences, ends and orders of logins with grace periods. The rules change from version 4 to 5 on the way. */
final class LoginJournals {
    private static final int GATEWAY_COUNT = 3;

    private LoginJournals() {}

    static DirectBuffer createEntries(SplittableRandom random, int entryCount) {
        long[] requestSequences = new long[random.nextInt(2, 30)];
        int upgradeIndex = random.nextInt(1, entryCount / 10);
        UnsafeBuffer journal = new UnsafeBuffer(new byte[entryCount * Records.ENTRY_LENGTH]);
        for (int index = 0; index < entryCount; index++) {
            long timestampNanos = index * 1_000_000L;
            EntryEncoder entry;
            if (index == 0 || index == upgradeIndex) {
                entry = Entries.createUnlimitedConfiguration(index == 0 ? 4 : 5);
            } else if (random.nextInt(20) == 0) {
                boolean isGatewayLost = random.nextBoolean();
                entry = Entries.createEntry(isGatewayLost ? EntryType.GATEWAY_LOST : EntryType.SESSION_TIMEOUT)
                        .quantity(isGatewayLost ? index % 3 : 0)
                        .gatewayId(random.nextInt(GATEWAY_COUNT))
                        .price(timestampNanos);
            } else {
                entry = createSessionEntry(random, requestSequences).clientOrderId(index);
            }
            entry.timestampNanos(timestampNanos);
            journal.putBytes(index * Records.ENTRY_LENGTH, entry.buffer(), 0, Records.ENTRY_LENGTH);
        }
        return journal;
    }

    private static EntryEncoder createSessionEntry(SplittableRandom random, long[] requestSequences) {
        int sessionId = random.nextInt(requestSequences.length);
        if (requestSequences[sessionId] == 0 || random.nextInt(3) == 0) {
            requestSequences[sessionId] = (requestSequences[sessionId] | RequestSequences.MAX_COUNTER) + 1;
        }
        int generation = RequestSequences.getGeneration(requestSequences[sessionId]);
        int periodMillis = Math.max(0, random.nextInt(-20, 100));
        EntryEncoder entry =
                switch (random.nextInt(6)) {
                    case 0, 1, 2 ->
                        Entries.createEntry(EntryType.SESSION_FENCE)
                                .requestSequence(RequestSequences.createRequestSequence(generation, 0))
                                .relatedId(periodMillis)
                                .price(random.nextInt(3));
                    case 3 ->
                        Entries.createEntry(EntryType.SESSION_END)
                                .requestSequence(requestSequences[sessionId] | RequestSequences.MAX_COUNTER)
                                .relatedId(random.nextInt(2))
                                .quantity(periodMillis);
                    default ->
                        Entries.createEntry(EntryType.NEW_ORDER)
                                .requestSequence(++requestSequences[sessionId])
                                .orderType(OrderType.GOOD_TILL_CANCELLED)
                                .side(Side.BUY)
                                .price(1)
                                .quantity(1);
                };
        return entry.sessionId(sessionId)
                .accountId(sessionId / 2)
                .gatewayId(generation % GATEWAY_COUNT)
                .cancelOnDisconnect(random.nextInt(8) == 0 ? BooleanType.FALSE : BooleanType.TRUE);
    }
}
