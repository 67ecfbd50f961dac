package io.beacon.routing.rows;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.MessageHeaderEncoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * A connection that collects the rows of all pairs in one open frame. That frame precedes whatever else is sent later, so the peer
 * receives rows and other messages in the order of the calls.
 */
public abstract class RowConnection implements Connection {
    final Connection connection;

    /** The open frame's header, fixed block and rows. */
    final MutableDirectBuffer message = new ExpandableArrayBuffer();

    private final OpenFrames openFrames;
    private final int firstRowOffset;
    private int messageLength;

    /** frameEncoder is that of the frame's message. It keeps pointing at the fixed block. */
    RowConnection(Connection connection, OpenFrames openFrames, MessageEncoderFlyweight frameEncoder) {
        this.connection = connection;
        this.openFrames = openFrames;
        new MessageHeaderEncoder()
                .wrap(message, 0)
                .blockLength(frameEncoder.sbeBlockLength())
                .templateId(frameEncoder.sbeTemplateId())
                .schemaId(frameEncoder.sbeSchemaId())
                .version(frameEncoder.sbeSchemaVersion());
        frameEncoder.wrap(message, Messages.HEADER_LENGTH);
        firstRowOffset = Messages.HEADER_LENGTH + frameEncoder.sbeBlockLength();
        messageLength = firstRowOffset;
    }

    /** Sends the first messageLength bytes of {@link #message} with the rows' records, and discards those records. */
    abstract void sendRows(int messageLength, int rowBytes);

    /** Returns the offset in {@link #message} of length further bytes. */
    final int allocateRow(int length) {
        if (!hasRows()) {
            openFrames.addConnection(this);
        }
        messageLength += length;
        return messageLength - length;
    }

    final boolean hasRows() {
        return messageLength > firstRowOffset;
    }

    final void sendOpenFrame() {
        if (hasRows()) {
            int length = messageLength;
            messageLength = firstRowOffset;
            sendRows(length, length - firstRowOffset);
        }
    }

    @Override
    public final void send(DirectBuffer frame, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        sendOpenFrame();
        connection.send(frame, length, payload, payloadOffset, payloadLength);
    }

    @Override
    public final void setUnsolicited(boolean unsolicited) {
        sendOpenFrame();
        connection.setUnsolicited(unsolicited);
    }

    @Override
    public final void flush() {
        sendOpenFrame();
        connection.flush();
    }

    @Override
    public final void close() {
        sendOpenFrame();
        connection.close();
    }

    @Override
    public long getQueuedBytes() {
        return connection.getQueuedBytes();
    }

    @Override
    public final void setReadPaused(boolean paused) {
        connection.setReadPaused(paused);
    }

    @Override
    public final boolean isOpen() {
        return connection.isOpen();
    }
}
