package io.beacon.fixprotocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.Initiator;
import quickfix.InvalidMessage;
import quickfix.MemoryStore;
import quickfix.Message;
import quickfix.MessageStore;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.MsgType;
import quickfix.field.Text;

/**
 * A QuickFIX/J initiator session on an {@link Environment}, so that a load generator thread or a simulation can run
 * many of them. It moves to the next gateway when a connection ends, and continues its sequence numbers there.
 */
public final class FixInitiator {
    public interface Listener {
        /** An application message, in sequence and once. */
        void onMessage(Message message) throws FieldNotFound;

        default void onLogon() {}

        /** A logged-on connection has ended. cause is the Text of the gateway's Logout, if it sent one. */
        default void onConnectionLost(String cause) {}

        /** One side answered a message with a session-level Reject. */
        void onReject(String description);
    }

    private static final int HEARTBEAT_SECONDS = 5;
    private static final int MAX_MESSAGE_BYTES = 16 << 10;
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Environment environment;
    private final List<Address> gateways;
    private final Map<Integer, String> logonFields;
    private final Listener listener;
    private final TreeMap<Integer, String> sentMessages = new TreeMap<>();
    private final Session session;
    private Environment.@Nullable Cancellable timer;
    private @Nullable Connection connection;
    private int attemptCount;
    private String logoutText = "";
    private boolean closed;

    /** logonFields has the Password and any of the {@link CustomTags}. */
    public FixInitiator(
            Environment environment,
            List<Address> gateways,
            String targetCompId,
            Map<Integer, String> logonFields,
            Listener listener) {
        this.environment = environment;
        this.gateways = gateways;
        this.logonFields = logonFields;
        this.listener = listener;
        Map<String, String> settings = Map.of(
                SessionFactory.SETTING_CONNECTION_TYPE,
                SessionFactory.INITIATOR_CONNECTION_TYPE,
                Session.SETTING_HEARTBTINT,
                Integer.toString(HEARTBEAT_SECONDS),
                Initiator.SETTING_RECONNECT_INTERVAL,
                "0");
        session = QuickFixSessions.createSession(
                "CLIENT", targetCompId, settings, new Callbacks(), unusedId -> createStore());
    }

    public static Message createMessage(String messageType) {
        return QuickFixSessions.createMessage(messageType);
    }

    public void start() {
        timer = environment.scheduleRepeating(TICK_NANOS, this::runTimers);
        connect();
    }

    /** Returns the gateway of the latest connection attempt. */
    public Address getGatewayAddress() {
        return gateways.get(Math.max(0, attemptCount - 1) % gateways.size());
    }

    public boolean isLoggedOn() {
        return session.isLoggedOn();
    }

    /** Returns the message's MsgSeqNum. While the session is not logged on, the message waits for a ResendRequest. */
    public int sendMessage(Message message) {
        int sequenceNumber = session.getExpectedSenderNum();
        session.send(message);
        return sequenceNumber;
    }

    /** Frees the messages up to one that the gateway has answered, and so will never request again. */
    public void releaseMessages(int lastSequenceNumber) {
        sentMessages.headMap(lastSequenceNumber, true).clear();
    }

    /** Closes the connection without a Logout, and continues on the next gateway. */
    public void reconnect() {
        if (connection != null) {
            connection.close();
        }
    }

    public void setReadPaused(boolean paused) {
        if (connection != null) {
            connection.setReadPaused(paused);
        }
    }

    public void close() {
        closed = true;
        reconnect();
        if (timer != null) {
            timer.cancel();
        }
        try {
            session.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private MessageStore createStore() {
        try {
            return new MemoryStore() {
                @Override
                public boolean set(int sequenceNumber, String message) {
                    return sentMessages.put(sequenceNumber, message) == null;
                }

                @Override
                public void get(int firstNumber, int lastNumber, Collection<String> messages) {
                    messages.addAll(sentMessages
                            .subMap(firstNumber, Math.max(firstNumber, lastNumber + 1))
                            .values());
                }
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void connect() {
        if (!closed) {
            environment.connect(
                    gateways.get(attemptCount++ % gateways.size()), ConnectionKind.CLIENT_STREAM, new Attempt());
        }
    }

    private void runTimers() {
        try {
            session.next();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class Attempt implements ConnectionHandler, Responder {
        private final FixFramer framer = new FixFramer(MAX_MESSAGE_BYTES);

        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            if (closed) {
                opened.close();
                return;
            }
            logoutText = "the connection closed";
            session.setResponder(this);
            runTimers();
        }

        @Override
        public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
            framer.appendBytes(buffer, offset, length);
            try {
                for (String text = framer.readMessage(); text != null && source.isOpen(); text = framer.readMessage()) {
                    InboundMessage message = InboundMessage.parseText(text);
                    if (message == null || message.findViolation() != null) {
                        throw new InvalidMessage("garbled message: " + text);
                    }
                    session.next(message);
                }
            } catch (FixFramer.FramingException
                    | FieldNotFound
                    | RejectLogon
                    | IncorrectDataFormat
                    | IncorrectTagValue
                    | UnsupportedMessageType
                    | InvalidMessage
                    | IOException e) {
                listener.onReject(e.toString());
                source.close();
            }
        }

        @Override
        public void onClose(Connection source) {
            connection = null;
            try {
                session.disconnect(logoutText, false);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            onConnectFailed();
        }

        @Override
        public void onConnectFailed() {
            environment.schedule(RECONNECT_DELAY_NANOS, FixInitiator.this::connect);
        }

        @Override
        public boolean send(String message) {
            requireNonNull(connection).send(new UnsafeBuffer(message.getBytes(ISO_8859_1)), message.length());
            return true;
        }

        @Override
        public void disconnect() {
            reconnect();
        }

        @Override
        public String getRemoteAddress() {
            return "gateway";
        }
    }

    private final class Callbacks extends ApplicationAdapter {
        private boolean loggedOn;

        @Override
        public void onLogon(SessionID id) {
            loggedOn = true;
            listener.onLogon();
        }

        @Override
        public void onLogout(SessionID id) {
            if (loggedOn && !closed) {
                loggedOn = false;
                listener.onConnectionLost(logoutText);
            }
        }

        @Override
        public void toAdmin(Message message, SessionID id) {
            if (hasType(message, MsgType.LOGON)) {
                logonFields.forEach(message::setString);
            } else if (hasType(message, MsgType.REJECT)) {
                listener.onReject("sent " + message);
            }
        }

        @Override
        public void fromAdmin(Message message, SessionID id) {
            if (hasType(message, MsgType.LOGOUT)) {
                logoutText = message.getOptionalString(Text.FIELD).orElse("Logout");
            } else if (hasType(message, MsgType.REJECT)) {
                listener.onReject("received " + message);
            }
        }

        @Override
        public void fromApp(Message message, SessionID id) throws FieldNotFound {
            ((InboundMessage) message).restoreFields();
            listener.onMessage(message);
        }

        private static boolean hasType(Message message, String type) {
            return message.getHeader()
                    .getOptionalString(MsgType.FIELD)
                    .orElse("")
                    .equals(type);
        }
    }
}
