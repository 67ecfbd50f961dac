package io.beacon.partition;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.protocol.Messages;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The payload with which a coordinator carries each gateway's disconnected time from an owner to its successor. */
final class DisconnectedGateways {
    private static final int ELEMENT_LENGTH = 2 * Integer.BYTES;

    private DisconnectedGateways() {}

    static DirectBuffer encodePayload(Int2IntHashMap millisByGatewayId) {
        ByteBuffer payload =
                ByteBuffer.allocate(millisByGatewayId.size() * ELEMENT_LENGTH).order(LITTLE_ENDIAN);
        millisByGatewayId.forEachInt(
                (gatewayId, millis) -> payload.putInt(gatewayId).putInt(millis));
        return new UnsafeBuffer(payload.array());
    }

    static Int2IntHashMap decodePayload(DirectBuffer frame, int offset, int length) {
        Int2IntHashMap millisByGatewayId = new Int2IntHashMap(-1);
        for (int index = Messages.getPayloadOffset(frame, offset); index < offset + length; index += ELEMENT_LENGTH) {
            millisByGatewayId.put(
                    frame.getInt(index, LITTLE_ENDIAN), frame.getInt(index + Integer.BYTES, LITTLE_ENDIAN));
        }
        return millisByGatewayId;
    }
}
