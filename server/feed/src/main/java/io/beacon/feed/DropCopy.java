package io.beacon.feed;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.DropCopyPositionEncoder;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.StreamOutcomesEncoder;
import io.beacon.runtime.Connection;
import org.agrona.ExpandableArrayBuffer;

/** Sends the outcomes of one account from a pair's stream. */
final class DropCopy {
    private final MessageBuffer message;
    private final OutcomeDecoder outcome = new OutcomeDecoder();
    private final StreamOutcomesEncoder outcomesEncoder = new StreamOutcomesEncoder();
    private final ExpandableArrayBuffer selected = new ExpandableArrayBuffer();

    DropCopy(MessageBuffer message) {
        this.message = message;
    }

    /** Sends the acks and order reports of accountId in block from firstSequence to before endSequence, if it has any. */
    void sendOutcomes(Connection connection, int accountId, Block block, long firstSequence, long endSequence) {
        int count = 0;
        for (long sequence = firstSequence; sequence < endSequence; sequence++) {
            outcome.wrap(block.outcomes, block.getOffset(sequence));
            if (outcome.accountId() == accountId
                    && outcome.outcomeType() != OutcomeType.CONTROL
                    && outcome.outcomeType() != OutcomeType.SESSION_SUPERSEDED) {
                selected.putBytes(count++ * OUTCOME_LENGTH, block.outcomes, outcome.offset(), OUTCOME_LENGTH);
            }
        }
        if (count > 0) {
            message.beginMessage(outcomesEncoder)
                    .pairId(block.pairId)
                    .partitionId(block.partitionId)
                    .epoch(block.epoch)
                    .outcomesCount(count);
            connection.send(message.getBuffer(), message.getLength(), selected, 0, count * OUTCOME_LENGTH);
        }
    }

    void sendPosition(Connection connection, int pairId, long nextSequence, long previousTimestampNanos) {
        message.beginMessage(new DropCopyPositionEncoder())
                .pairId(pairId)
                .nextSequence(nextSequence)
                .previousTimestampNanos(previousTimestampNanos);
        connection.send(message.getBuffer(), message.getLength());
    }
}
