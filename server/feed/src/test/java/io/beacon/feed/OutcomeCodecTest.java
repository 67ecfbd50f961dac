package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.ShortAcks;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OutcomeCodecTest {
    private final OutcomeCodec.Encoder encoder = new OutcomeCodec.Encoder();
    private final OutcomeCodec.Decoder decoder = new OutcomeCodec.Decoder();

    @Test
    void shouldRestoreAnyRecords() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            UnsafeBuffer records = new UnsafeBuffer(new byte[random.nextInt(40) * OUTCOME_LENGTH]);
            for (int start = 0; start < records.capacity(); start += OUTCOME_LENGTH) {
                records.putLong(start, random.nextLong());
                for (int offset = OUTCOME_LENGTH - Long.BYTES; offset > 0; offset -= Long.BYTES) {
                    records.putLong(
                            start + offset, random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(64));
                }
            }
            assertRoundTrip(records);
        }
    }

    @Test
    void shouldEncodeMatcherOutcomesInLessThanThirtyBytes() {
        UnsafeBuffer outcomes = new OrderFlow(1, 6000).createOutcomes(50_000);

        assertRoundTrip(outcomes);

        assertThat(encoder.getLength()).isLessThan(30 * 50_000);
    }

    @Test
    void shouldRestoreShortAcksFromTheirCommands() {
        UnsafeBuffer outcomes = new OrderFlow(1, 6000).createOutcomes(50_000);
        int outcomeCount = outcomes.capacity() / OUTCOME_LENGTH;
        OutcomeCodec.Encoder shortEncoder = OutcomeCodec.Encoder.createWithShortAcks();
        encoder.appendOutcomes(outcomes, 0, outcomeCount);
        shortEncoder.appendOutcomes(outcomes, 0, outcomeCount);
        decoder.decodePayload(shortEncoder.getBuffer(), 0, shortEncoder.getLength());
        UnsafeBuffer decoded = new UnsafeBuffer(decoder.getOutcomes(), 0, outcomes.capacity());
        assertThat(decoded).isNotEqualTo(outcomes);

        for (int offset = 0; offset < outcomes.capacity(); offset += OUTCOME_LENGTH) {
            // An ack begins with its entry's fields. The second call finds a whole ack.
            UnsafeBuffer entry = new UnsafeBuffer(outcomes, offset, Records.ENTRY_LENGTH);
            ShortAcks.completeAck(decoded, offset, entry);
            ShortAcks.completeAck(decoded, offset, entry);
        }

        assertThat(decoded).isEqualTo(outcomes);
        assertThat(shortEncoder.getLength()).isLessThan(encoder.getLength() - 2 * outcomeCount);
    }

    @Test
    void shouldRejectTruncatedPayload() {
        assertRoundTrip(new OrderFlow(1, 5).createOutcomes(10));

        assertThatThrownBy(() -> decoder.decodePayload(encoder.getBuffer(), 0, encoder.getLength() - 1))
                .hasMessageContaining("ends inside an outcome");
    }

    private void assertRoundTrip(UnsafeBuffer records) {
        encoder.reset();
        encoder.appendOutcomes(records, 0, records.capacity() / OUTCOME_LENGTH);
        byte[] decoded = new byte[decoder.decodePayload(encoder.getBuffer(), 0, encoder.getLength()) * OUTCOME_LENGTH];
        decoder.getOutcomes().getBytes(0, decoded);
        assertThat(decoded).isEqualTo(records.byteArray());
    }
}
