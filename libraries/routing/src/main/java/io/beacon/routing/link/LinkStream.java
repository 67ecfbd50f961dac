package io.beacon.routing.link;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.LinkStreamAckDecoder;
import io.beacon.protocol.codec.LinkStreamAckEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One end of a stream of a shared link. Its window replaces a socket's buffers: frames beyond it wait at the sender, so a
 * thread that does not read blocks no other stream, and the queues between the two ends are bounded.
 */
final class LinkStream implements Connection {
    static final int WINDOW_BYTES = 256 << 10;
    private static final int ACK_INTERVAL_BYTES = WINDOW_BYTES / 8;

    private final StreamTable table;
    private final StreamFraming framing;
    private final long streamId;
    private final ConnectionHandler handler;
    private final ArrayDeque<UnsafeBuffer> blockedFrames = new ArrayDeque<>();
    private long blockedBytes;
    private long unacknowledgedBytes;
    private long consumedBytes;
    private boolean readPaused;
    private boolean open;

    LinkStream(StreamTable table, StreamFraming framing, long streamId, ConnectionHandler handler) {
        this.table = table;
        this.framing = framing;
        this.streamId = streamId;
        this.handler = handler;
    }

    @Override
    public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        if (!open) {
            return;
        }
        if (unacknowledgedBytes < WINDOW_BYTES) {
            unacknowledgedBytes += length + payloadLength;
            framing.selectStream(streamId).send(message, length, payload, payloadOffset, payloadLength);
            return;
        }
        UnsafeBuffer frame = new UnsafeBuffer(new byte[length + payloadLength]);
        frame.putBytes(0, message, 0, length);
        frame.putBytes(length, payload, payloadOffset, payloadLength);
        blockedFrames.add(frame);
        blockedBytes += frame.capacity();
    }

    @Override
    public void setUnsolicited(boolean unsolicited) {
        framing.getOutput().setUnsolicited(unsolicited);
    }

    @Override
    public void flush() {
        framing.getOutput().flush();
    }

    @Override
    public long getQueuedBytes() {
        return open
                ? blockedBytes
                        + Math.min(unacknowledgedBytes, framing.getOutput().getQueuedBytes())
                : 0;
    }

    /** The frames within the window count as already read. */
    @Override
    public void setReadPaused(boolean paused) {
        readPaused = paused;
        sendAckIfDue();
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void close() {
        if (open) {
            open = false;
            table.closeStream(streamId, () -> handler.onClose(this));
        }
    }

    void onOpen() {
        open = true;
        handler.onOpen(this);
    }

    void onFrame(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == LinkStreamAckDecoder.TEMPLATE_ID) {
            onAck(Messages.wrapMessage(new LinkStreamAckDecoder(), buffer, offset)
                    .byteCount());
        } else {
            handler.onFrame(this, buffer, offset, length);
            consumedBytes += length;
            sendAckIfDue();
        }
    }

    void onPeerClose() {
        if (open) {
            open = false;
            handler.onClose(this);
        } else {
            handler.onConnectFailed();
        }
    }

    private void onAck(long byteCount) {
        unacknowledgedBytes -= byteCount;
        while (unacknowledgedBytes < WINDOW_BYTES && !blockedFrames.isEmpty()) {
            UnsafeBuffer frame = blockedFrames.remove();
            blockedBytes -= frame.capacity();
            send(frame, frame.capacity());
        }
    }

    private void sendAckIfDue() {
        if (consumedBytes >= ACK_INTERVAL_BYTES && open && !readPaused) {
            MessageBuffer message = table.getMessageBuffer();
            message.beginMessage(new LinkStreamAckEncoder()).byteCount(consumedBytes);
            framing.selectStream(streamId).send(message.getBuffer(), message.getLength());
            consumedBytes = 0;
        }
    }
}
