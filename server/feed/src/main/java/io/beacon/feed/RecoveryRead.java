package io.beacon.feed;

import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.OutcomeBatchEncoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;

/** A gateway's request for outcomes that the owner of a pair no longer retains. It advances in bounded steps. */
abstract class RecoveryRead {
    enum Progress {
        /** Needs a block that is being loaded or regenerated. */
        WAITING,
        /** Did work, and has more. */
        RUNNING,
        FINISHED
    }

    final int pairId;
    final int requestId;
    /** The gateway has the selected outcomes up to this sequence. */
    long cursor;

    /** An entry at or after that of every outcome that can be sent. */
    EntryMark lastEntry = EntryMark.NONE;

    private final Connection connection;
    private final MessageBuffer message;

    RecoveryRead(Connection connection, MessageBuffer message, int pairId, int requestId, long cursor) {
        this.connection = connection;
        this.message = message;
        this.pairId = pairId;
        this.requestId = requestId;
        this.cursor = Math.max(0, cursor);
    }

    /** Returns the sequence that the stream must reach before {@link #runStep} is called. */
    abstract long getRequiredSequence();

    abstract Progress runStep(PairStream stream);

    /** Returns whether other asks for what this read has still to send. If so, this read answers it. */
    abstract boolean mergeRepeat(RecoveryRead other);

    /** Sends the selected outcomes in (cursor, newCursor], and advances the cursor. */
    final void sendBatch(int partitionId, long epoch, long newCursor, DirectBuffer outcomes, int offset, int length) {
        message.beginMessage(new OutcomeBatchEncoder())
                .pairId(pairId)
                .subscriptionId(requestId)
                .partitionId(partitionId)
                .epoch(epoch)
                .previousCursor(cursor)
                .cursor(newCursor)
                .entrySequence(lastEntry.sequence())
                .entryTimestampNanos(lastEntry.timestampNanos())
                .creditLimit(0)
                .refusalPermille(0);
        connection.send(message.getBuffer(), message.getLength(), outcomes, offset, length);
        cursor = newCursor;
    }
}
