package io.beacon.routing.rows;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeRowEncoder;
import io.beacon.protocol.codec.OutcomeRowsEncoder;
import io.beacon.protocol.codec.OutcomeStatusEncoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;

/** A partition's connection to a consumer. It sends a gateway shard the outcomes of one round as OutcomeRows, with short acks. */
public class OutcomeRowWriter extends RowConnection {
    private static final long UNKNOWN_BYTES = -1;

    /** Bounds a frame when all pairs of a partition send their status in one round. */
    private static final int MAX_FRAME_STATUS_COUNT = 256;

    private final OutcomeRowsEncoder frame;
    private final OutcomeRowEncoder rowEncoder = new OutcomeRowEncoder();
    private final OutcomeStatusEncoder statusEncoder = new OutcomeStatusEncoder();
    private final OutcomeCodec.Encoder payload = OutcomeCodec.Encoder.createWithShortAcks();
    private final int maxFrameOutcomeCount;
    private int frameOutcomeCount;
    private int frameStatusCount;
    private boolean frameHasResult;

    /** The connection's value during the open frame, which nothing else can overtake. */
    private long queuedBytes = UNKNOWN_BYTES;

    // The open frame's last row.
    private int rowPairId;
    private int rowSubscriptionId;
    private int rowOutcomeCount;

    public OutcomeRowWriter(Connection connection, OpenFrames openFrames, int maxFrameOutcomeCount) {
        this(connection, openFrames, maxFrameOutcomeCount, new OutcomeRowsEncoder());
    }

    private OutcomeRowWriter(
            Connection connection, OpenFrames openFrames, int maxFrameOutcomeCount, OutcomeRowsEncoder frame) {
        super(connection, openFrames, frame);
        this.maxFrameOutcomeCount = Math.min(maxFrameOutcomeCount, OutcomeRowEncoder.outcomeCountMaxValue());
        this.frame = frame;
    }

    /** Returns whether one of the outcomes from offset on is the result of a command. */
    public static boolean containsResult(DirectBuffer outcomes, int offset, int outcomeCount) {
        for (int index = 0; index < outcomeCount; index++) {
            int type = outcomes.getByte(offset + index * OUTCOME_LENGTH + OutcomeDecoder.outcomeTypeEncodingOffset());
            if (type == OutcomeType.ACCEPTED.value()
                    || type == OutcomeType.REJECTED.value()
                    || type == OutcomeType.CONTROL.value()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Adds as many of the outcomeCount outcomes from offset on as fit in the open frame, and returns that positive number.
     *
     * @param previousCursor the cursor after the subscription's previous row or OutcomeBatch
     */
    public final int addOutcomes(
            int pairId, int subscriptionId, long previousCursor, DirectBuffer outcomes, int offset, int outcomeCount) {
        if (rowOutcomeCount == 0 || pairId != rowPairId || subscriptionId != rowSubscriptionId) {
            startRow(pairId, subscriptionId, previousCursor);
        }
        int addedCount = Math.min(outcomeCount, maxFrameOutcomeCount - frameOutcomeCount);
        payload.appendOutcomes(outcomes, offset, addedCount);
        rowOutcomeCount += addedCount;
        rowEncoder.outcomeCount(rowOutcomeCount);
        frameOutcomeCount += addedCount;
        frameHasResult = frameHasResult || containsResult(outcomes, offset, addedCount);
        if (frameOutcomeCount == maxFrameOutcomeCount) {
            sendOpenFrame();
        }
        return addedCount;
    }

    /** Adds a row without outcomes. The caller sets every field of the result before the next call. */
    public final OutcomeStatusEncoder addStatus(int pairId, int subscriptionId, long previousCursor) {
        if (frameStatusCount == MAX_FRAME_STATUS_COUNT) {
            sendOpenFrame();
        }
        frameStatusCount++;
        startRow(pairId, subscriptionId, previousCursor);
        return statusEncoder.wrap(message, allocateRow(OutcomeStatusEncoder.ENCODED_LENGTH));
    }

    private void startRow(int pairId, int subscriptionId, long previousCursor) {
        rowPairId = pairId;
        rowSubscriptionId = subscriptionId;
        rowOutcomeCount = 0;
        rowEncoder
                .wrap(message, allocateRow(OutcomeRowEncoder.ENCODED_LENGTH))
                .pairId(pairId)
                .subscriptionId(subscriptionId)
                .previousCursor((int) previousCursor)
                .outcomeCount(0);
    }

    /** Asks the connection once for each frame, although each pair calls this before its row. */
    @Override
    public final long getQueuedBytes() {
        if (!hasRows() || queuedBytes == UNKNOWN_BYTES) {
            queuedBytes = connection.getQueuedBytes();
        }
        return queuedBytes + payload.getLength();
    }

    @Override
    final void sendRows(int messageLength, int rowBytes) {
        frame.rowBytes(rowBytes);
        connection.setUnsolicited(!frameHasResult);
        connection.send(message, messageLength, payload.getBuffer(), 0, payload.getLength());
        connection.setUnsolicited(false);
        payload.reset();
        frameOutcomeCount = 0;
        frameStatusCount = 0;
        rowOutcomeCount = 0;
        frameHasResult = false;
        queuedBytes = UNKNOWN_BYTES;
    }
}
