package io.beacon.feed;

import io.beacon.protocol.Cursors;
import org.agrona.DirectBuffer;

/** A gateway's request for outcomes that the owner of a pair no longer retains. It advances in bounded steps. */
abstract class RecoveryRead {
    enum Progress {
        /** Needs a block that is being loaded or regenerated. */
        WAITING,
        /** Needs an outcome from the {@link ChainRegenerator}. */
        MISSING,
        /** Did work, and has more. */
        RUNNING,
        FINISHED
    }

    final RecoveryConnection gateway;
    final int pairId;
    final int requestId;

    /** The gateway has the selected outcomes up to this sequence. */
    long cursor;

    RecoveryRead(RecoveryConnection gateway, int pairId, int requestId, long cursor) {
        this.gateway = gateway;
        this.pairId = pairId;
        this.requestId = requestId;
        this.cursor = Math.max(0, cursor);
    }

    /** Returns the sequence that the stream must reach before {@link #runStep} is called. */
    abstract long getRequiredSequence();

    abstract Progress runStep(PairStream stream);

    /** Drops the outcomes that are not sent yet. A later step reads them again. */
    abstract void releaseOutcomes();

    /** Returns whether other asks for what this read has still to send. If so, this read responds to it. */
    abstract boolean mergeRepeat(RecoveryRead other);

    /** Sends the selected outcomes in (cursor, newCursor], and advances the cursor. */
    final void sendBatch(
            PairStream stream, int partitionId, long epoch, long newCursor, DirectBuffer outcomes, int outcomeCount) {
        gateway.sendBatch(
                requestId,
                new StreamBatch(
                        pairId,
                        partitionId,
                        epoch,
                        cursor,
                        newCursor,
                        stream.getLastEntry(),
                        outcomes,
                        0,
                        outcomeCount,
                        false,
                        Cursors.UNKNOWN_SEQUENCE));
        cursor = newCursor;
    }
}
