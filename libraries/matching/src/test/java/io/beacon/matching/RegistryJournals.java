package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Generates logins and uses of pairs, some of them for a superseded generation. */
final class RegistryJournals {
    private RegistryJournals() {}

    static DirectBuffer createEntries(SplittableRandom random, int entryCount) {
        int[] generations = new int[random.nextInt(20, 100)];
        UnsafeBuffer journal = new UnsafeBuffer(new byte[entryCount * Records.ENTRY_LENGTH]);
        for (int index = 0; index < entryCount; index++) {
            int sessionId = random.nextInt(generations.length);
            EntryEncoder entry = new EntryEncoder()
                    .wrap(journal, index * Records.ENTRY_LENGTH)
                    .sessionId(sessionId)
                    .gatewayId(random.nextInt(3))
                    .clientOrderId(random.nextLong(Long.MAX_VALUE));
            if (random.nextInt(4) == 0) {
                generations[sessionId]++;
                entry.entryType(EntryType.SESSION_LOGIN)
                        .requestSequence(random.nextInt(3))
                        .price(random.nextInt(5) == 0 ? 0 : Long.MAX_VALUE)
                        .side(Side.get((short) Math.max(0, random.nextInt(-100, 3))));
            } else {
                int generation = generations[sessionId] - (random.nextInt(10) == 0 ? 1 : 0);
                long counter = random.nextInt(-1, 40) & RequestSequences.MAX_COUNTER;
                entry.entryType(EntryType.SESSION_USE)
                        .requestSequence(RequestSequences.createRequestSequence(generation, counter))
                        .price(1L << random.nextInt(Long.SIZE))
                        .quantity(1L << random.nextInt(Long.SIZE))
                        .relatedId(1L << random.nextInt(Long.SIZE));
            }
        }
        return journal;
    }
}
