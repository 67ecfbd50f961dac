package io.beacon.fix;

import static io.beacon.protocol.Records.ENTRY_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.beacon.protocol.codec.EntryType;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TransactionDecoderTest {
    @Test
    void shouldDiscardATransactionThatATakeoverCutShort() {
        List<String> values = new ArrayList<>();
        TransactionDecoder decoder =
                new TransactionDecoder((type, record, sequence) -> values.add(sequence + ":" + record.readString()));
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        LogEntries.encodeEntry(createTransaction("a".repeat(100)), 0, 1, entry, 0);
        decoder.onEntry(1, entry, 0);
        entry.putByte(0, (byte) EntryType.EPOCH_START.value());
        decoder.onEntry(2, entry, 0);
        RecordBuffer complete = createTransaction("b".repeat(107));
        assertThat(LogEntries.countEntries(complete.position)).isEqualTo(2);
        for (int index = 0; index < 2; index++) {
            LogEntries.encodeEntry(complete, index, 1, entry, 0);
            decoder.onEntry(3 + index, entry, 0);
        }
        assertThat(values).containsExactly("3:" + "b".repeat(107));
    }

    @Test
    void shouldRejectALaterFormatVersion() {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        LogEntries.encodeEntry(createTransaction("a"), 0, 1, entry, 0);
        entry.putByte(0, (byte) 0x46);
        TransactionDecoder decoder = new TransactionDecoder((type, record, sequence) -> {});

        assertThatIllegalStateException()
                .isThrownBy(() -> decoder.onEntry(1, entry, 0))
                .withMessageContaining("maxVersion=6, version=7");
    }

    private static RecordBuffer createTransaction(String value) {
        return new RecordBuffer()
                .writeByte(RecordType.REQUEST.code)
                .writeInt(Integer.BYTES + value.length())
                .writeString(value);
    }
}
