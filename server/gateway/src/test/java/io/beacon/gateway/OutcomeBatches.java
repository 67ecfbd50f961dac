package io.beacon.gateway;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Encodes the OutcomeBatch frames of scripted partitions and feeds. */
final class OutcomeBatches {
    private static final int BATCH_SEQUENCE_COUNT = 16;

    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeCodec.Encoder payload = new OutcomeCodec.Encoder();

    void sendSessionOutcomes(Connection connection, ScriptedPair pair, ReadSessionOutcomesDecoder request) {
        List<OutcomeDecoder> chain = pair.getChain(request.sessionId()).stream()
                .filter(outcome ->
                        outcome.sequence() > request.cursor() && outcome.sequence() <= request.lastSequence())
                .limit(request.maxOutcomeCount())
                .toList();
        Set<OutcomeDecoder> selected = new HashSet<>(chain);
        long lastSequence = chain.get(chain.size() - 1).sequence();
        for (long cursor = request.cursor(); cursor < lastSequence; cursor += BATCH_SEQUENCE_COUNT) {
            long nextCursor = Math.min(cursor + BATCH_SEQUENCE_COUNT, lastSequence);
            sendBatch(connection, pair, request.requestId(), cursor, nextCursor, selected::contains);
        }
    }

    void sendGatewayOutcomes(
            Connection connection, ScriptedPair pair, ReadGatewayOutcomesDecoder request, int maxBatchCount) {
        long cursor = request.cursor();
        int batchCount = 0;
        do {
            long nextCursor = Math.min(cursor + BATCH_SEQUENCE_COUNT, pair.outcomes.size());
            sendBatch(
                    connection,
                    pair,
                    request.requestId(),
                    cursor,
                    nextCursor,
                    outcome -> outcome.gatewayId() == request.gatewayId());
            cursor = nextCursor;
        } while (++batchCount < maxBatchCount && cursor < pair.outcomes.size());
    }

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
                .firstAmbiguousSequence(Cursors.NO_AMBIGUOUS_SEQUENCE)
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
                .refusedGrowth(pair.refusedGrowth)
                .expectedDelayMicros(pair.expectedDelayMicros);
        connection.send(message.getBuffer(), message.getLength(), payload.getBuffer(), 0, payload.getLength());
    }
}
