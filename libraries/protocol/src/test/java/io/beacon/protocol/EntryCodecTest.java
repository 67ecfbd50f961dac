package io.beacon.protocol;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.protocol.codec.EntryEncoder;
import io.beacon.protocol.codec.EntryType;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
    private final EntryCodec encoder = new EntryCodec();
    private final EntryCodec decoder = new EntryCodec();
    private final Random random = new Random(1);

    @Test
    void shouldRestoreArbitraryBytes() {
        for (int round = 0; round < 5000; round++) {
            int entryCount = random.nextInt(20);
            byte[] expected = new byte[entryCount * ENTRY_LENGTH];
            double density = random.nextDouble() * 1.2;
            for (int index = 0; index < expected.length; index++) {
                expected[index] = random.nextDouble() < density ? (byte) random.nextInt() : 0;
            }

            int length = encoder.encodeEntries(new UnsafeBuffer(expected), 0, entryCount);

            assertThat(decoder.decodeEntries(encoder.getPayload(), 0, length)).isEqualTo(entryCount);
            byte[] actual = new byte[expected.length];
            decoder.getEntries().getBytes(0, actual);
            assertThat(actual).isEqualTo(expected);
        }
    }

    @Test
    void shouldEncodeTypicalOrdersInAtMost18BytesAndRejectTruncatedPayload() {
        UnsafeBuffer entries = new UnsafeBuffer(new byte[100 * ENTRY_LENGTH]);
        for (int index = 0; index < 100; index++) {
            int sessionId = random.nextInt(60_000);
            new EntryEncoder()
                    .wrap(entries, index * ENTRY_LENGTH)
                    .entryType(EntryType.NEW_ORDER)
                    .gatewayId(0x12345678)
                    .sessionId(sessionId)
                    .accountId(sessionId + 1000)
                    .requestSequence(RequestSequences.createRequestSequence(3, random.nextInt(60_000)))
                    .clientOrderId(random.nextInt(1_000_000))
                    .price(6_000_000L + random.nextInt(1000))
                    .quantity(random.nextInt(10_000))
                    .timestampNanos(1_800_000_000_000_000_000L + index / 20 * 50_000L);
        }

        int length = encoder.encodeEntries(entries, 0, 100);

        assertThat(length).isLessThanOrEqualTo(1800);
        assertThatThrownBy(() -> decoder.decodeEntries(encoder.getPayload(), 0, length - 1))
                .hasMessageContaining("payload ends inside an entry");
    }
}
