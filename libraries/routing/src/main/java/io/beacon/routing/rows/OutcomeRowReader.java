package io.beacon.routing.rows;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import org.agrona.DirectBuffer;

/** Iterates over the rows of one OutcomeRows frame at a time. All connections of a thread can share it. */
public final class OutcomeRowReader {
    public interface Handler {
        /** The row's outcomes start at offset. The arguments are valid only during the call. */
        void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset);

        /** Receives a row without outcomes. */
        default void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {}
    }

    private final OutcomeRowsDecoder frame = new OutcomeRowsDecoder();
    private final OutcomeRowDecoder row = new OutcomeRowDecoder();
    private final OutcomeStatusDecoder status = new OutcomeStatusDecoder();
    private final OutcomeCodec.Decoder payload = new OutcomeCodec.Decoder();

    public void readFrame(DirectBuffer buffer, int offset, int length, Handler handler) {
        int rowOffset = Messages.getPayloadOffset(buffer, offset);
        int endOffset = rowOffset + Messages.wrapMessage(frame, buffer, offset).rowBytes();
        int frameOutcomeCount = payload.decodePayload(buffer, endOffset, offset + length - endOffset);
        for (int firstIndex = 0; rowOffset < endOffset; ) {
            int outcomeCount = row.wrap(buffer, rowOffset).outcomeCount();
            rowOffset += OutcomeRowDecoder.ENCODED_LENGTH;
            if (outcomeCount == 0) {
                handler.onStatus(row, status.wrap(buffer, rowOffset));
                rowOffset += OutcomeStatusDecoder.ENCODED_LENGTH;
            } else if (firstIndex + outcomeCount <= frameOutcomeCount) {
                handler.onRow(row, payload.getOutcomes(), firstIndex * OUTCOME_LENGTH);
                firstIndex += outcomeCount;
            } else {
                throw new IllegalArgumentException("a row exceeds the frame's outcomes: pairId=" + row.pairId()
                        + ", outcomeCount=" + outcomeCount);
            }
        }
    }
}
