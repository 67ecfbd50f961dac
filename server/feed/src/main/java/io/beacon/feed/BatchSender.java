package io.beacon.feed;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.runtime.Connection;

/** Sends OutcomeBatch messages. Used on one thread. */
final class BatchSender {
    private final OutcomeCodec.Encoder payload = new OutcomeCodec.Encoder();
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
                .entryIncomplete((byte) (batch.entryIncomplete() ? 1 : 0))
                .entrySequence(batch.entry().sequence())
                .entryTimestampNanos(batch.entry().timestampNanos())
                .firstAmbiguousSequence(batch.firstAmbiguousSequence())
                .creditLimit(0);
        payload.reset();
        payload.appendOutcomes(batch.outcomes(), batch.offset(), batch.outcomeCount());
        connection.send(message.getBuffer(), message.getLength(), payload.getBuffer(), 0, payload.getLength());
    }
}
