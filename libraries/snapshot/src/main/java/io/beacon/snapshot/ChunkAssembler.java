package io.beacon.snapshot;

import io.beacon.matching.Snapshot;
import io.beacon.matching.SnapshotException;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.ChunkAckEncoder;
import io.beacon.protocol.codec.ChunkFragmentDecoder;
import io.beacon.runtime.Connection;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Joins the fragments of a {@link ChunkSender} into chunks, and acknowledges them. */
final class ChunkAssembler {
    interface ChunkHandler {
        void onChunk(DirectBuffer buffer, int offset, int length) throws SnapshotException;
    }

    private final ChunkHandler handler;
    private final ChunkFragmentDecoder fragmentDecoder = new ChunkFragmentDecoder();
    private final ChunkAckEncoder ackEncoder = new ChunkAckEncoder();
    private final MessageBuffer message = new MessageBuffer();
    private final ExpandableArrayBuffer partialChunk = new ExpandableArrayBuffer();
    private int partialLength;
    private long receivedBytes;
    private long acknowledgedBytes;

    ChunkAssembler(ChunkHandler handler) {
        this.handler = handler;
    }

    /** Adds the ChunkFragment frame at offset, and calls the handler if that completes a chunk. */
    void addFragment(DirectBuffer buffer, int offset, int length) throws SnapshotException {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId != ChunkFragmentDecoder.TEMPLATE_ID) {
            throw new SnapshotException("expected a chunk fragment: templateId=" + templateId);
        }
        int chunkLength = Messages.wrapMessage(fragmentDecoder, buffer, offset).chunkLength();
        int payloadOffset = Messages.getPayloadOffset(buffer, offset);
        int payloadLength = offset + length - payloadOffset;
        if (fragmentDecoder.fragmentOffset() != partialLength
                || payloadLength <= 0
                || partialLength + payloadLength > chunkLength
                || chunkLength > Snapshot.MAX_CHUNK_LENGTH) {
            throw new SnapshotException("invalid chunk fragment: fragmentOffset=" + fragmentDecoder.fragmentOffset()
                    + ", expectedOffset=" + partialLength + ", payloadLength=" + payloadLength + ", chunkLength="
                    + chunkLength);
        }
        receivedBytes += payloadLength;
        if (payloadLength == chunkLength) {
            handler.onChunk(buffer, payloadOffset, payloadLength);
            return;
        }
        partialChunk.putBytes(partialLength, buffer, payloadOffset, payloadLength);
        partialLength += payloadLength;
        if (partialLength == chunkLength) {
            partialLength = 0;
            handler.onChunk(partialChunk, 0, chunkLength);
        }
    }

    /**
     * Acknowledges the fragments added so far, if there are new ones. The ack leaves after the current round of pollers:
     * flushing it now would let the sender refill the socket and keep this thread in its read loop for milliseconds.
     */
    void sendAck(Connection connection) {
        if (acknowledgedBytes != receivedBytes) {
            acknowledgedBytes = receivedBytes;
            message.beginMessage(ackEncoder).receivedBytes(receivedBytes);
            connection.send(message.getBuffer(), message.getLength());
        }
    }
}
