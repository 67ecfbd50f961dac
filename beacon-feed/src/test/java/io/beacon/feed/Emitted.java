package io.beacon.feed;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An outcome with its emitter. Equality compares all bytes. */
record Emitted(int partitionId, long epoch, UnsafeBuffer bytes) {
    static Emitted copyOutcome(int partitionId, long epoch, DirectBuffer buffer, int offset) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        bytes.putBytes(0, buffer, offset, Records.OUTCOME_LENGTH);
        return new Emitted(partitionId, epoch, bytes);
    }

    OutcomeDecoder decodeOutcome() {
        return new OutcomeDecoder().wrap(bytes, 0);
    }
}
