package io.beacon.feed;

import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.CancelReadDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.ReadStoredOutcomesDecoder;
import io.beacon.protocol.codec.RelayHelloDecoder;
import io.beacon.protocol.codec.StreamCheckDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The recovery reads of one gateway shard. Another feed uses the same port for a relay and for stored outcomes. */
final class RecoveryConnection implements ConnectionHandler {
    private static final int MAX_QUEUED_BYTES = 1 << 20;

    private final RecoveryServer server;
    private final RelaySender relay;
    private final Int2ObjectHashMap<RecoveryRead> readsByRequestId = new Int2ObjectHashMap<>();
    private @Nullable Connection connection;

    RecoveryConnection(RecoveryServer server, RelaySender relay) {
        this.relay = relay;
        this.server = server;
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        server.connections.add(this);
    }

    @Override
    public void onClose(Connection closed) {
        server.connections.remove(this);
        readsByRequestId.values().forEach(server::removeRead);
        readsByRequestId.clear();
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ReadGatewayOutcomesDecoder.TEMPLATE_ID ->
                addRead(new GatewayScan(this, Messages.wrapMessage(new ReadGatewayOutcomesDecoder(), buffer, offset)));
            case ReadSessionOutcomesDecoder.TEMPLATE_ID -> {
                ReadSessionOutcomesDecoder request =
                        Messages.wrapMessage(new ReadSessionOutcomesDecoder(), buffer, offset);
                addRead(new SessionChainRead(this, request, server.getChain(request)));
            }

            case ReadStoredOutcomesDecoder.TEMPLATE_ID ->
                addRead(new StoredOutcomeRead(
                        this, Messages.wrapMessage(new ReadStoredOutcomesDecoder(), buffer, offset)));
            case PingEncoder.TEMPLATE_ID -> source.send(new UnsafeBuffer(buffer, offset, length), length);
            case CancelReadDecoder.TEMPLATE_ID ->
                removeRead(Messages.wrapMessage(new CancelReadDecoder(), buffer, offset)
                        .requestId());
            case StreamCheckDecoder.TEMPLATE_ID ->
                server.sendStreamCheck(
                        source,
                        Messages.wrapMessage(new StreamCheckDecoder(), buffer, offset)
                                .journalGroup());
            case RelayHelloDecoder.TEMPLATE_ID -> {
                relay.addFeed(
                        Messages.wrapMessage(new RelayHelloDecoder(), buffer, offset)
                                .feedIndex(),
                        source);
                server.streams.announceStreams();
            }
            default -> {} // A newer gateway may send messages that this version does not know.
        }
    }

    long getMonotonicNanos() {
        return server.environment.getMonotonicNanos();
    }

    boolean canSend() {
        return getConnection().getQueuedBytes() < MAX_QUEUED_BYTES;
    }

    /** Returns space for the outcomes of the next sendBatch. */
    MutableDirectBuffer getBatchBuffer() {
        return server.batchBuffer;
    }

    void sendBatch(int requestId, StreamBatch batch) {
        server.sender.sendBatch(getConnection(), requestId, batch);
    }

    void removeRead(int requestId) {
        RecoveryRead read = readsByRequestId.remove(requestId);
        if (read != null) {
            server.removeRead(read);
        }
    }

    void close() {
        getConnection().close();
        onClose(getConnection());
    }

    /** A gateway repeats a request after a short timeout. That must not restart a read that takes longer. */
    private void addRead(RecoveryRead read) {
        RecoveryRead previous = readsByRequestId.get(read.requestId);
        if (previous == null || !previous.mergeRepeat(read)) {
            removeRead(read.requestId);
            if (server.tryAddRead(read)) {
                readsByRequestId.put(read.requestId, read);
            }
        }
    }

    private Connection getConnection() {
        return Objects.requireNonNull(connection);
    }
}
