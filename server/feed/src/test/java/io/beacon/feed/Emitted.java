package io.beacon.feed;

import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An outcome with its emitter. Equality compares all bytes. */
record Emitted(int partitionId, long epoch, UnsafeBuffer bytes) {
    static Emitted copyOutcome(int partitionId, long epoch, DirectBuffer buffer, int offset) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[Records.OUTCOME_LENGTH]);
        bytes.putBytes(0, buffer, offset, Records.OUTCOME_LENGTH);
        return new Emitted(partitionId, epoch, bytes);
    }

    /** Returns the outcomes of an OutcomeBatch frame. */
    static List<Emitted> copyBatch(DirectBuffer frame) {
        OutcomeBatchDecoder batch = Messages.wrapMessage(new OutcomeBatchDecoder(), frame, 0);
        List<Emitted> outcomes = new ArrayList<>();
        OutcomeCodec.Decoder payload = new OutcomeCodec.Decoder();
        int outcomeCount = payload.decodeFrame(frame, 0, frame.capacity());
        for (int index = 0; index < outcomeCount; index++) {
            outcomes.add(copyOutcome(
                    batch.partitionId(), batch.epoch(), payload.getOutcomes(), index * Records.OUTCOME_LENGTH));
        }
        return outcomes;
    }

    OutcomeDecoder decodeOutcome() {
        return new OutcomeDecoder().wrap(bytes, 0);
    }
}
