package io.beacon.partition.publisher;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Splits outcomes into runs for one gateway. They are long under load, because commands arrive in batches. */
final class GatewayRuns {
    interface Handler {
        void onRun(int gatewayId, long firstSequence, long lastSequence);
    }

    private static final int GATEWAY_ID_OFFSET = OutcomeDecoder.gatewayIdEncodingOffset();

    private GatewayRuns() {}

    /** The outcome at firstSequence is at offset in chunk, and those up to lastSequence follow it. */
    static void forEachRun(DirectBuffer chunk, int offset, long firstSequence, long lastSequence, Handler handler) {
        for (long sequence = firstSequence; sequence <= lastSequence; ) {
            long runStart = sequence;
            int gatewayId = getGatewayId(chunk, offset);
            do {
                offset += Records.OUTCOME_LENGTH;
            } while (++sequence <= lastSequence && getGatewayId(chunk, offset) == gatewayId);
            if (gatewayId != Records.NO_GATEWAY_ID) {
                handler.onRun(gatewayId, runStart, sequence - 1);
            }
        }
    }

    private static int getGatewayId(DirectBuffer chunk, int offset) {
        return chunk.getInt(offset + GATEWAY_ID_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }
}
