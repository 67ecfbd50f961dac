package io.beacon.bench.websocket;

import io.beacon.client.ClientContext;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.DisconnectEncoder;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.HeartbeatEncoder;
import io.beacon.protocol.codec.LoginAcceptedEncoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.RefusalEncoder;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.Handshake;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * Lets a ClientSession trade over WebSocket JSON, by converting each of its frames to and from the binary protocol. The
 * load generator thereby has one implementation of resume and of history recording. One instance serves one thread.
 */
public final class JsonConnector implements ClientContext.Connector {
    private static final int MAX_MESSAGE_BYTES = 1 << 20;

    private final Environment environment;
    private final JsonInput input = new JsonInput();
    private final JsonOutput output = new JsonOutput();
    private final MessageBuffer frame = new MessageBuffer();
    private final RefusalEncoder refusal = new RefusalEncoder();
    private final PairIndex pairs;
    private final RequestEncoder requests;
    private final ReportDecoder reports;

    /** catalog must have every pair that the sessions use. */
    public JsonConnector(Environment environment, Catalog catalog) {
        this.environment = environment;
        pairs = new PairIndex(() -> catalog);
        requests = new RequestEncoder(output, pairs);
        reports = new ReportDecoder(input, pairs);
    }

    @Override
    public void connect(Address address, ConnectionHandler handler) {
        environment.connect(address, ConnectionKind.CLIENT_STREAM, new JsonConnection(address, handler).stream);
    }

    private final class JsonConnection implements Connection, WebSocketStream.Listener {
        private final ConnectionHandler handler;
        private final WebSocketStream stream;
        private boolean opened;
        private int sessionId;
        private int accountId;

        JsonConnection(Address address, ConnectionHandler handler) {
            this.handler = handler;
            stream = new WebSocketStream(environment, Handshake.createForClient(address, MAX_MESSAGE_BYTES), this);
        }

        @Override
        public void send(DirectBuffer message, int length) {
            if (Messages.getTemplateId(message, 0) == LoginDecoder.TEMPLATE_ID) {
                // Replayed reports precede login_accepted, so the identity comes from the key's claims.
                String[] keyParts = requests.writeLogin(message).split("\\.", -1);
                sessionId = Integer.parseInt(keyParts[1]);
                accountId = Integer.parseInt(keyParts[2]);
            } else {
                requests.writeRequest(message);
            }
            output.sendMessage(stream);
        }

        @Override
        public void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength) {
            throw new IllegalArgumentException("no client message has a payload: payloadLength=" + payloadLength);
        }

        @Override
        public void flush() {
            getSocket().flush();
        }

        @Override
        public long getQueuedBytes() {
            return stream.getQueuedBytes();
        }

        @Override
        public void setReadPaused(boolean paused) {
            getSocket().setReadPaused(paused);
        }

        @Override
        public boolean isOpen() {
            return getSocket().isOpen();
        }

        @Override
        public void close() {
            getSocket().close();
        }

        @Override
        public void onHandshakeCompleted() {
            opened = true;
            handler.onOpen(this);
        }

        @Override
        public void onText(byte[] bytes, int offset, int length) {
            if (!isOpen()) {
                return;
            }
            try {
                input.parseMessage(bytes, offset, length);
                decodeMessage(input.getString(Field.TYPE));
            } catch (MessageException e) {
                onInvalidInput(e.code, e.getDescription());
                return;
            }
            handler.onFrame(this, frame.getBuffer(), 0, frame.getLength());
        }

        /** Ends the session, so that a defect of the server cannot pass as a lost connection. */
        @Override
        public void onInvalidInput(ErrorCode code, String description) {
            if (opened) {
                frame.beginMessage(new DisconnectEncoder())
                        .reason(DisconnectReason.PROTOCOL_ERROR)
                        .retryable(BooleanType.FALSE)
                        .text("invalid message from the gateway: " + description);
                handler.onFrame(this, frame.getBuffer(), 0, frame.getLength());
            }
        }

        @Override
        public void onClosed() {
            if (opened) {
                handler.onClose(this);
            } else {
                handler.onConnectFailed();
            }
        }

        @Override
        public void onConnectFailed() {
            handler.onConnectFailed();
        }

        private Connection getSocket() {
            return Objects.requireNonNull(stream.getConnection());
        }

        private void decodeMessage(String type) throws MessageException {
            switch (type) {
                case "heartbeat" -> frame.beginMessage(new HeartbeatEncoder());
                case "login_accepted" -> decodeLoginAccepted();
                case "refused" -> {
                    RefusalReason reason = input.getConstant(Field.CODE, Labels.REFUSAL_REASONS);
                    frame.beginMessage(refusal)
                            .requestSequence(reports.decodeRequestSequence())
                            .reason(reason)
                            .retryable(reports.decodeBoolean(Field.RETRYABLE));
                }
                case "disconnect" -> {
                    DisconnectReason reason = Labels.DISCONNECT_REASONS.findConstant(input.getString(Field.CODE));
                    frame.beginMessage(new DisconnectEncoder())
                            .reason(reason == null ? DisconnectReason.PROTOCOL_ERROR : reason)
                            .retryable(reports.decodeBoolean(Field.RETRYABLE))
                            .text(input.getString(Field.MESSAGE));
                }
                default ->
                    reports.decodeReport(
                            input.getConstant(Field.TYPE, Labels.OUTCOME_TYPES), sessionId, accountId, frame);
            }
        }

        private void decodeLoginAccepted() throws MessageException {
            int generation = (int) input.getInteger(Field.GENERATION, RequestSequences.MAX_GENERATION);
            Map<String, Long> cursors = input.getCursors();
            LoginAcceptedEncoder login = frame.beginMessage(new LoginAcceptedEncoder())
                    .sessionId((int) input.getInteger(Field.SESSION_ID, Integer.MAX_VALUE))
                    .accountId((int) input.getInteger(Field.ACCOUNT_ID, Integer.MAX_VALUE))
                    .generation(generation)
                    .firstRequestSequence(RequestSequences.createRequestSequence(generation, 1))
                    .maxUnresolvedCount((int) input.getInteger(Field.MAX_UNRESOLVED_COUNT, Integer.MAX_VALUE));
            LoginAcceptedEncoder.CursorsEncoder group = login.cursorsCount(cursors.size());
            for (Map.Entry<String, Long> cursor : cursors.entrySet()) {
                DecimalPair pair = pairs.findPair(cursor.getKey());
                if (pair == null) {
                    throw MessageException.createForField(ErrorCode.UNKNOWN_PAIR, Field.CURSORS, "has an unknown pair");
                }
                group.next().pairId(pair.getPairId()).sequence(cursor.getValue());
            }
            Map<String, Long> timestampsBySymbol = input.getCursorTimestamps();
            LoginAcceptedEncoder.CursorTimestampsEncoder timestamps = login.cursorTimestampsCount(cursors.size());
            for (String symbol : cursors.keySet()) {
                timestamps.next().timestampNanos(timestampsBySymbol.getOrDefault(symbol, Cursors.NO_TIMESTAMP));
            }
        }
    }
}
