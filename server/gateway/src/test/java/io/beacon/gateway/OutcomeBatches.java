package io.beacon.gateway;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Connection;
import java.util.function.Predicate;
import org.agrona.ExpandableArrayBuffer;

/** Encodes the OutcomeBatch frames of scripted partitions and feeds. */
final class OutcomeBatches {
    private final MessageBuffer message = new MessageBuffer();
    private final ExpandableArrayBuffer payload = new ExpandableArrayBuffer();

    void sendBatch(
            Connection connection,
            ScriptedPair pair,
            int subscriptionId,
            long previousCursor,
            long cursor,
            Predicate<OutcomeDecoder> filter) {
        int length = 0;
        for (OutcomeDecoder outcome : pair.outcomes.subList((int) previousCursor, (int) cursor)) {
            if (filter.test(outcome)) {
                payload.putBytes(length, outcome.buffer(), 0, OUTCOME_LENGTH);
                length += OUTCOME_LENGTH;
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
        connection.send(message.getBuffer(), message.getLength(), payload, 0, length);
    }
}
