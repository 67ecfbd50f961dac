package io.beacon.runtime.network;

import io.beacon.runtime.ConnectionKind;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What only a connection between nodes has: keepalives, and toward another machine, blocks within a write budget. */
final class LinkFraming {
    private static final long MAX_SILENT_INTERVAL_COUNT =
            TransportTimeouts.SILENCE_TIMEOUT_NANOS / TransportTimeouts.KEEPALIVE_INTERVAL_NANOS;

    private final NettyNetwork network;
    private final NettyConnection connection;
    private final FrameWriter writer;
    private final WriteBudget.Account account;

    /** Created when this end first sends or receives a block. */
    private @Nullable BlockStream blocks;

    /** The same object if this end sends blocks. */
    private final @Nullable BlockStream outputBlocks;

    private boolean unsolicited;
    private boolean readingBlock;
    private boolean sentInInterval;

    /** Counts timer calls instead of elapsed time, so that a pause of this process counts as one interval. */
    private int silentIntervalCount;

    LinkFraming(
            NettyNetwork network, NettyConnection connection, FrameWriter writer, boolean accepted, boolean remote) {
        this.network = network;
        this.connection = connection;
        this.writer = writer;
        account = network.writeBudget.openAccount(accepted, connection::requestFlush);
        outputBlocks = remote ? getBlocks() : null;
    }

    /** Returns false if this end sends no blocks, so the caller has to write the frame. */
    boolean tryAppendToBlock(
            DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
        sentInInterval = true;
        if (outputBlocks == null) {
            return false;
        }
        outputBlocks.appendPrefix(length + payloadLength);
        outputBlocks.appendBytes(message, 0, length);
        outputBlocks.appendBytes(payload, payloadOffset, payloadLength);
        network.loop.markBusy();
        account.requestWrite(FrameReader.PREFIX_LENGTH + length + payloadLength);
        if (writer.getQueuedBytes() > 0) {
            connection.requestFlush(); // Complete blocks are bulk data, which gains nothing by waiting.
        } else if (!unsolicited) {
            account.releaseResponse();
        }
        return true;
    }

    void setUnsolicited(boolean value) {
        unsolicited = value;
    }

    /** Returns false if the block is malformed, or is inside another. */
    boolean readBlock(DirectBuffer buffer, int offset, int length) {
        if (readingBlock) {
            return false;
        }
        readingBlock = true;
        boolean valid = getBlocks().readBlock(buffer, offset, length);
        readingBlock = false;
        return valid;
    }

    void writePendingBlock() {
        if (getPendingBlockLength() > 0 && !writer.isBlocked()) {
            getBlocks().writeBlock();
        }
        account.recordWrite();
    }

    int getPendingBlockLength() {
        return outputBlocks == null ? 0 : outputBlocks.getPendingLength();
    }

    void recordInput() {
        silentIntervalCount = 0;
    }

    /** Sends a keepalive if one is due. Returns false after the silence timeout. */
    boolean onKeepaliveInterval(boolean reading) {
        silentIntervalCount = reading ? silentIntervalCount + 1 : 0;
        if (silentIntervalCount > MAX_SILENT_INTERVAL_COUNT) {
            return false;
        }
        if (!sentInInterval && writer.getQueuedBytes() == 0) {
            if (outputBlocks == null) {
                writer.writePrefix(FrameReader.KEEPALIVE_PREFIX);
            } else {
                outputBlocks.writeBlock();
            }
            connection.requestFlush();
        }
        sentInInterval = false;
        return true;
    }

    private BlockStream getBlocks() {
        if (blocks == null) {
            blocks = new BlockStream(
                    network.getBlockCodec(), account, writer, new FrameReader(ConnectionKind.INTERNAL, connection));
        }
        return blocks;
    }
}
