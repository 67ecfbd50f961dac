package io.beacon.protocol;

import io.beacon.protocol.codec.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** Decodes a frame: an SBE header, a message, and for some messages a payload after the fixed block. */
public final class Messages {
    public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

    private Messages() {}

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return getHeaderField(buffer, offset + MessageHeaderDecoder.templateIdEncodingOffset());
    }

    /** Points decoder at the frame that starts at offset, and returns decoder. */
    public static <T extends MessageDecoderFlyweight> T wrapMessage(T decoder, DirectBuffer buffer, int offset) {
        int version = getHeaderField(buffer, offset + MessageHeaderDecoder.versionEncodingOffset());
        decoder.wrap(buffer, offset + HEADER_LENGTH, getHeaderField(buffer, offset), version);
        return decoder;
    }

    /** Returns the offset in buffer of the first byte after the fixed block of the frame at offset. */
    public static int getPayloadOffset(DirectBuffer buffer, int offset) {
        return offset + HEADER_LENGTH + getHeaderField(buffer, offset);
    }

    private static int getHeaderField(DirectBuffer buffer, int index) {
        return Short.toUnsignedInt(buffer.getShort(index, ByteOrder.LITTLE_ENDIAN));
    }
}
