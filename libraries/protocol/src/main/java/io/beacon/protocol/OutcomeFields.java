package io.beacon.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.codec.OutcomeDecoder;
import org.agrona.DirectBuffer;

/** Collects the continuations of one ack or report. It links them by sequence, so those of another outcome never count. */
public final class OutcomeFields {
    private final OptionalFields fields = new OptionalFields();
    private long lastSequence = -1;

    /** Discards the earlier continuations unless the one at offset extends the same outcome. */
    public void addContinuation(DirectBuffer outcomes, int offset) {
        if (outcomes.getLong(offset + OutcomeDecoder.previousSessionSequenceEncodingOffset(), LITTLE_ENDIAN)
                != lastSequence) {
            fields.clear();
        }
        fields.readContinuation(outcomes, offset);
        lastSequence = readSequence(outcomes, offset);
    }

    /** Returns the fields of the ack or report at offset, which are empty unless its continuations were the last ones added. */
    public OptionalFields getFields(DirectBuffer outcomes, int offset) {
        if (readSequence(outcomes, offset) - Continuations.readDistance(outcomes, offset) != lastSequence) {
            fields.clear();
        }
        return fields;
    }

    /** Prepares this object for another pair, and returns it. */
    public OutcomeFields clear() {
        fields.clear();
        lastSequence = -1;
        return this;
    }

    private static long readSequence(DirectBuffer outcomes, int offset) {
        return outcomes.getLong(offset + OutcomeDecoder.sequenceEncodingOffset(), LITTLE_ENDIAN);
    }
}
