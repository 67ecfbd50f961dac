package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.beacon.fixprotocol.FixFramer;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import java.time.Duration;
import java.time.LocalDateTime;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.SystemTime;
import quickfix.field.BeginString;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;

/** One client connection: framing, the checks of its first message, flow control of its input, and its timeout. */
final class FixConnection implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FixConnection.class);
    private static final int MAX_HEARTBEAT_SECONDS = 300;

    /** The unsent output of a thread's connections, resent messages included. */
    private static final long OUTPUT_BUDGET_BYTES = 512 << 20;

    /** Whether the acceptor's queue of connections to poll contains this one. */
    boolean pollScheduled;

    private final FixAcceptor acceptor;
    private final FixFramer framer;
    private @Nullable Connection connection;
    private @Nullable FixSession session;
    private @Nullable InboundMessage heldMessage;
    private String clientCompId = "";
    private int connectedSessionId;
    private int waitingMillis;
    private boolean readPaused;
    private boolean closed;
    private boolean failed;

    FixConnection(FixAcceptor acceptor) {
        this.acceptor = acceptor;
        framer = new FixFramer(acceptor.settings.maxMessageBytes());
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        if (!acceptor.addConnection(this)) {
            closeConnection();
        }
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        framer.appendBytes(buffer, offset, length);
        runGuarded(this::processInput);
    }

    @Override
    public long getBufferedBytes() {
        return framer.trimBuffer();
    }

    @Override
    public void onClose(Connection source) {
        closed = true;
        acceptor.removeConnection(this);
        acceptor.connectedSessionIds.remove(connectedSessionId);
        if (session != null) {
            session.close(failed);
        }
    }

    /** Runs a callback unless the connection has closed. A failure closes this connection and discards its open transaction. */
    void runGuarded(Runnable callback) {
        if (closed) {
            return;
        }
        schedulePoll();
        try {
            callback.run();
            if (session != null) {
                session.updateCharge();
            }
        } catch (RuntimeException e) {
            failed = true;
            LOG.warn("closing a FIX connection after an exception: sessionId={}", connectedSessionId, e);
            closeConnection();
        }
    }

    boolean isAwaitingLogon() {
        return connectedSessionId == 0;
    }

    void schedulePoll() {
        if (!pollScheduled) {
            pollScheduled = true;
            acceptor.schedulePoll(this);
        }
    }

    /** Continues held input and commits the session's changes. */
    void poll() {
        if (heldMessage != null) {
            processInput();
        }
        if (session != null && !closed && session.poll()) {
            acceptor.requestRound();
        }
    }

    /** Returns whether progress depends on the connection's output draining, which has no callback. */
    boolean needsPolling() {
        return !closed && session != null && (heldMessage != null || session.isWaiting());
    }

    void onTick() {
        waitingMillis = session == null || session.isWaiting() ? waitingMillis + FixAcceptor.TICK_MILLIS : 0;
        if (waitingMillis > acceptor.settings.logonTimeoutMillis()) {
            abortConnection("LOGIN_TIMEOUT retryable=true: no progress for logonTimeoutMillis="
                    + acceptor.settings.logonTimeoutMillis());
        } else if (session != null) {
            session.onTick(heldMessage != null);
        }
    }

    void recordProgress() {
        waitingMillis = 0;
    }

    long getQueuedBytes() {
        return requireNonNull(connection).getQueuedBytes();
    }

    int getHeldMessageBytes() {
        return heldMessage == null ? 0 : heldMessage.getHeapBytes();
    }

    void writeText(String message) {
        requireNonNull(connection).send(new UnsafeBuffer(message.getBytes(ISO_8859_1)), message.length());
    }

    /** Closes with a Logout that cannot be stored. Its MsgSeqNum is 0, so that it uses none of the session's numbers. */
    void abortConnection(String text) {
        if (closed) {
            return;
        }
        if (session != null) {
            LOG.info("disconnecting sessionId={}: {}", session.getSessionId(), text);
        }
        if (!clientCompId.isEmpty()) {
            Message logout = QuickFixSessions.createMessage(MsgType.LOGOUT);
            Message.Header header = logout.getHeader();
            header.setString(BeginString.FIELD, FixVersions.BEGINSTRING_FIX44);
            header.setString(SenderCompID.FIELD, acceptor.settings.compId());
            header.setString(TargetCompID.FIELD, clientCompId);
            header.setInt(MsgSeqNum.FIELD, 0);
            header.setUtcTimeStamp(SendingTime.FIELD, SystemTime.getLocalDateTime(), true);
            logout.setString(Text.FIELD, text);
            writeText(logout.toString());
        }
        closeConnection();
    }

    /** The session is released later, in {@link #onClose}, because the session core may be the caller. */
    void closeConnection() {
        closed = true;
        requireNonNull(connection).close();
    }

    private void processInput() {
        while (!closed) {
            InboundMessage message = heldMessage == null ? readMessage() : heldMessage;
            heldMessage = null;
            if (message == null) {
                break;
            } else if (session == null) {
                openSession(message);
            } else if (session.canAcceptMessage(message)) {
                session.processMessage(message);
            } else {
                heldMessage = message;
                break;
            }
        }
        if (readPaused != (heldMessage != null)) {
            readPaused = !readPaused;
            requireNonNull(connection).setReadPaused(readPaused);
        }
    }

    /** After the Logon, a garbled message is ignored; the gap that it leaves causes a ResendRequest. */
    private @Nullable InboundMessage readMessage() {
        try {
            for (String text = framer.readMessage(); text != null; text = framer.readMessage()) {
                InboundMessage message = InboundMessage.parseText(text);
                if (message != null) {
                    return message;
                } else if (session == null) {
                    closeConnection();
                    return null;
                }
            }
            if (session == null && framer.hasSkippedInput()) {
                closeConnection();
            }
        } catch (FixFramer.FramingException e) {
            abortConnection("PROTOCOL_ERROR retryable=false: " + e.getMessage());
        }
        return null;
    }

    private void openSession(InboundMessage logon) {
        clientCompId = logon.getHeaderValue(SenderCompID.FIELD);
        if (!logon.getType().equals(MsgType.LOGON) || clientCompId.isEmpty()) {
            closeConnection();
            return;
        }
        int sessionId = 0;
        try {
            sessionId = acceptor.logonHandler.authenticateLogon(logon);
            checkLogon(logon);
            if (!requireNonNull(connection).tryAdmit(OUTPUT_BUDGET_BYTES)) {
                throw new LogonHandler.LogonException(
                        "UNAVAILABLE retryable=true: the gateway has its maximum number of connections", true);
            }
            if (!acceptor.connectedSessionIds.add(sessionId)) {
                throw new LogonHandler.LogonException("the session has another connection to this gateway", false);
            }
            connectedSessionId = sessionId;
            session = new FixSession(acceptor, this, sessionId, logon);
        } catch (LogonHandler.LogonException e) {
            if (sessionId != 0) { // Anyone can open a connection, so only authenticated clients can add to the log.
                LOG.info("refusing a Logon: sessionId={}: {}", sessionId, e.getMessage());
            }
            if (e.reported) {
                abortConnection(String.valueOf(e.getMessage()));
            } else {
                closeConnection();
            }
        }
    }

    private void checkLogon(InboundMessage logon) throws LogonHandler.LogonException {
        if (!logon.getHeaderValue(BeginString.FIELD).equals(FixVersions.BEGINSTRING_FIX44)) {
            throw new LogonHandler.LogonException("BeginString is not " + FixVersions.BEGINSTRING_FIX44, false);
        }
        if (!logon.getHeaderValue(TargetCompID.FIELD).equals(acceptor.settings.compId())) {
            throw new LogonHandler.LogonException("TargetCompID is not " + acceptor.settings.compId(), false);
        }
        checkSendingTime(logon);
        String interval = logon.getValue(HeartBtInt.FIELD);
        if (!interval.matches("0{0,6}[1-9][0-9]{0,2}") || Integer.parseInt(interval) > MAX_HEARTBEAT_SECONDS) {
            throw new LogonHandler.LogonException(
                    "PROTOCOL_ERROR retryable=false: HeartBtInt must be from 1 to " + MAX_HEARTBEAT_SECONDS, true);
        }
    }

    private static void checkSendingTime(InboundMessage logon) throws LogonHandler.LogonException {
        LocalDateTime sendingTime;
        try {
            sendingTime = logon.getHeader().getUtcTimeStamp(SendingTime.FIELD);
        } catch (FieldNotFound | FieldException e) {
            throw new LogonHandler.LogonException(
                    "PROTOCOL_ERROR retryable=false: SendingTime (52) must be YYYYMMDD-HH:MM:SS with 0, 3, 6, 9 or 12"
                            + " fractional digits",
                    true);
        }
        long offsetSeconds = Duration.between(SystemTime.getLocalDateTime(), sendingTime)
                .abs()
                .toSeconds();
        if (offsetSeconds >= QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS) {
            throw new LogonHandler.LogonException(
                    "SendingTime is not within " + QuickFixSessions.MAX_CLOCK_OFFSET_SECONDS
                            + " seconds of the gateway's clock: offsetSeconds=" + offsetSeconds,
                    false);
        }
    }
}
