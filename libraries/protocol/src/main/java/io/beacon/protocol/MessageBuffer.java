package io.beacon.protocol;

import io.beacon.protocol.codec.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Reusable space for encoding one message at a time on one thread. Call {@link #beginMessage}, set every field, then
 * pass {@link #getBuffer} and {@link #getLength} to a connection.
 */
public final class MessageBuffer {
    private final ExpandableDirectByteBuffer buffer = new ExpandableDirectByteBuffer(256);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private @Nullable MessageEncoderFlyweight current;

    /** Writes the header of encoder's message, points encoder after it, and returns encoder. */
    public <T extends MessageEncoderFlyweight> T beginMessage(T encoder) {
        header.wrap(buffer, 0)
                .blockLength(encoder.sbeBlockLength())
                .templateId(encoder.sbeTemplateId())
                .schemaId(encoder.sbeSchemaId())
                .version(encoder.sbeSchemaVersion());
        encoder.wrap(buffer, Messages.HEADER_LENGTH);
        current = encoder;
        return encoder;
    }

    public DirectBuffer getBuffer() {
        return buffer;
    }

    public int getLength() {
        return current == null ? 0 : Messages.HEADER_LENGTH + current.encodedLength();
    }
}
