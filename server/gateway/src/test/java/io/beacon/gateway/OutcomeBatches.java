package io.beacon.gateway;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Connection;
import java.util.function.Predicate;

/** Encodes the OutcomeBatch frames of scripted partitions and feeds. */
final class OutcomeBatches {
    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeCodec.Encoder payload = new OutcomeCodec.Encoder();

    void sendBatch(
            Connection connection,
            ScriptedPair pair,
            int subscriptionId,
            long previousCursor,
            long cursor,
            Predicate<OutcomeDecoder> filter) {
        payload.reset();
        for (OutcomeDecoder outcome : pair.outcomes.subList((int) previousCursor, (int) cursor)) {
            if (filter.test(outcome)) {
                payload.appendOutcomes(outcome.buffer(), 0, 1);
            }
        }
        message.beginMessage(new OutcomeBatchEncoder())
                .entrySequence(0)
                .entryTimestampNanos(0)
                .pairId(pair.pairId)
                .subscriptionId(subscriptionId)
                .partitionId(pair.ownerPartitionId)
                .epoch(pair.epoch)
                .previousCursor(previousCursor)
                .cursor(cursor)
                .creditLimit(pair.creditLimit)
                .cancelCreditLimit(pair.creditLimit + pair.extraCancelCreditCount)
                .expectedDelayMicros(pair.expectedDelayMicros);
        connection.send(message.getBuffer(), message.getLength(), payload.getBuffer(), 0, payload.getLength());
    }
}
