package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.runtime.Connection;

/** Sends OutcomeBatch messages. Used on one thread. */
final class BatchSender {
    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeBatchEncoder encoder = new OutcomeBatchEncoder();

    void sendBatch(Connection connection, int subscriptionId, StreamBatch batch) {
        message.beginMessage(encoder)
                .pairId(batch.pairId())
                .subscriptionId(subscriptionId)
                .partitionId(batch.partitionId())
                .epoch(batch.epoch())
                .previousCursor(batch.previousCursor())
                .cursor(batch.cursor())
                .entrySequence(batch.entry().sequence())
                .entryTimestampNanos(batch.entry().timestampNanos())
                .creditLimit(0);
        connection.send(
                message.getBuffer(),
                message.getLength(),
                batch.outcomes(),
                batch.offset(),
                batch.outcomeCount() * OUTCOME_LENGTH);
    }
}
