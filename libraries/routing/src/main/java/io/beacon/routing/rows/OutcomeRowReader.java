package io.beacon.routing.rows;

import static io.beacon.protocol.Records.OUTCOME_LENGTH;

import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import org.agrona.DirectBuffer;

/** Iterates over the rows of one OutcomeRows frame at a time. All connections of a thread can share it. */
public final class OutcomeRowReader {
    public interface Handler {
        /** The row's outcomes start at offset. The arguments are valid only during the call. */
        void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset);
    }

    private final OutcomeRowsDecoder frame = new OutcomeRowsDecoder();
    private final OutcomeRowDecoder row = new OutcomeRowDecoder();
    private final OutcomeCodec.Decoder payload = new OutcomeCodec.Decoder();

    public void readFrame(DirectBuffer buffer, int offset, int length, Handler handler) {
        int rowOffset = Messages.getPayloadOffset(buffer, offset);
        int endOffset = rowOffset + Messages.wrapMessage(frame, buffer, offset).rowBytes();
        int frameOutcomeCount = payload.decodePayload(buffer, endOffset, offset + length - endOffset);
        for (int firstIndex = 0; rowOffset < endOffset; rowOffset += OutcomeRowDecoder.ENCODED_LENGTH) {
            int outcomeCount = row.wrap(buffer, rowOffset).outcomeCount();
            if (outcomeCount == 0 || firstIndex + outcomeCount > frameOutcomeCount) {
                throw new IllegalArgumentException("a row is empty or exceeds the frame's outcomes: pairId="
                        + row.pairId() + ", outcomeCount=" + outcomeCount);
            }
            handler.onRow(row, payload.getOutcomes(), firstIndex * OUTCOME_LENGTH);
            firstIndex += outcomeCount;
        }
    }
}
