package io.beacon.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.beacon.fixprotocol.FixFramer;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.gateway.SessionTransport;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FixVersions;
import quickfix.Message;
import quickfix.SystemTime;
import quickfix.field.BeginString;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SenderCompID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.Text;

/** One client connection: framing, the checks of its first message, flow control of its input, and its timeout. */
final class FixConnection implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(FixConnection.class);
    /** How much is read behind a held message, so that heartbeats and the end of the connection are noticed. */
    private static final int READ_AHEAD_BYTES = 16 << 10;

    /**
     * The read-ahead and one read of the transport, which flow control may hold for any session. maxConnectionCount bounds the
     * total, so it is not charged to the transport's budget for incomplete input, which closes connections.
     */
    private static final int SESSION_INPUT_BYTES = 66 << 10;

    /** The unsent output of a thread's connections, resent messages included. */
    private static final long MAX_OUTPUT_BYTES = 512 << 20;

    /** Further input waits for the next round, so that a burst delays neither the thread's other sessions nor the responses of its links. */
    private static final int MAX_ROUND_MESSAGE_COUNT = 64;

    /** Whether the acceptor's queue of connections to poll contains this one. */
    boolean pollScheduled;

    private final FixAcceptor acceptor;
    private final FixFramer framer;
    private final SendingTimeCheck sendingTimeCheck = new SendingTimeCheck();
    private @Nullable Connection connection;
    private @Nullable FixSession session;
    private @Nullable InboundMessage heldMessage;
    private LogonHandler.@Nullable OrderCheck orderCheck;
    private String clientCompId = "";
    private int connectedSessionId;
    private int waitingMillis;
    private int roundMessageCount;
    private long acceptDelayNanos;
    private long establishedNanos;
    private long holdStartMillis;
    private long writtenBytes;

    /** writtenBytes less the queued bytes, at the last tick. */
    private long drainedBytes;

    private boolean readPaused;
    private boolean outputEnded;
    private boolean closed;
    private boolean failed;
    private boolean framingFailed;

    FixConnection(FixAcceptor acceptor) {
        this.acceptor = acceptor;
        framer = new FixFramer(acceptor.settings.maxMessageBytes());
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        long delayNanos = opened.getAcceptDelayNanos();
        acceptDelayNanos = delayNanos > SessionTransport.MAX_DELAY_NANOS ? delayNanos : 0;
        establishedNanos = acceptor.getMonotonicNanos() - delayNanos;
        opened.limitSocketQueue();
        if (!acceptor.addConnection(this)) {
            closeConnection();
        }
    }

    /** Returns the time from the TCP handshake to onOpen if the client may have abandoned the connection within it, or 0. */
    long getAcceptDelayNanos() {
        return acceptDelayNanos;
    }

    /** Returns the time since the TCP handshake if there is an accept delay, or 0. */
    long getDelayedAgeNanos() {
        return acceptDelayNanos == 0 ? 0 : acceptor.getMonotonicNanos() - establishedNanos;
    }

    @Override
    public void onFrame(Connection source, DirectBuffer buffer, int offset, int length) {
        if (framingFailed) {
            return;
        }
        framer.appendBytes(buffer, offset, length);
        if (session != null) {
            session.recordInput();
        }
        runGuarded(this::processInput);
    }

    @Override
    public long getBufferedBytes() {
        return Math.max(0, framer.trimBuffer() - (session == null ? 0 : SESSION_INPUT_BYTES));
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
            acceptor.sessionCache.exceptionCount++;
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
        processInput();
        if ((session != null && !closed && session.poll()) || roundMessageCount == MAX_ROUND_MESSAGE_COUNT) {
            acceptor.requestRound();
        }
        roundMessageCount = 0;
    }

    /** Returns whether progress depends on the connection's output draining, which has no callback. */
    boolean needsPolling() {
        return !closed && (heldMessage != null || (session != null && session.needsPolling()));
    }

    void onTick() {
        long previousDrainedBytes = drainedBytes;
        drainedBytes = writtenBytes - getQueuedBytes();
        boolean outputStalled = drainedBytes < writtenBytes && drainedBytes <= previousDrainedBytes;
        waitingMillis = session == null || session.isWaiting() ? waitingMillis + FixAcceptor.TICK_MILLIS : 0;
        if (waitingMillis > acceptor.settings.logonTimeoutMillis()) {
            abortConnection("LOGIN_TIMEOUT retryable=true: no progress for logonTimeoutMillis="
                    + acceptor.settings.logonTimeoutMillis());
        } else if (session != null) {
            if (heldMessage != null
                    && (heldMessage.getType().equals(MsgType.LOGOUT)
                            || framer.hasUnreadField(MsgType.FIELD + "=" + MsgType.LOGOUT))) {
                session.recordHeldLogout();
            }
            session.onTick(heldMessage != null, readPaused, outputStalled);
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

    /** Discards later messages, as a close does. */
    void endOutput() {
        outputEnded = true;
        requireNonNull(connection).flush();
    }

    void writeText(String message) {
        if (outputEnded) {
            return;
        }
        writtenBytes += message.length();
        requireNonNull(connection).send(new UnsafeBuffer(message.getBytes(ISO_8859_1)), message.length());
    }

    /**
     * Closes without a Logout, because none can be stored. QuickFIX counts a Logout as the next message whatever its MsgSeqNum, so
     * it would never request the stored message with that number.
     */
    void abortConnection(String text) {
        if (!closed) {
            LOG.info("disconnecting sessionId={}: {}", connectedSessionId, text);
            closeConnection();
        }
    }

    /**
     * Closes the connection, with a Logout for an error that the client must correct. Its MsgSeqNum is 0, because it is part of no
     * session. sessionId is 0 if the client is not authenticated.
     */
    void refuseLogon(int sessionId, LogonHandler.LogonException cause) {
        String text = String.valueOf(cause.getMessage());
        if (sessionId != 0) { // Anyone can open a connection, so only authenticated clients can add to the log.
            LOG.info("refusing a Logon: sessionId={}: {}", sessionId, text);
        }
        if (cause.reported) {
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
        while (!closed && !framingFailed) {
            InboundMessage message = heldMessage == null ? readMessage() : heldMessage;
            if (message == null) {
                break;
            } else if (session == null) {
                openSession(message);
                heldMessage = session == null ? message : null;
                if (session == null) {
                    break;
                }
            } else if (roundMessageCount < MAX_ROUND_MESSAGE_COUNT && session.canAcceptMessage(message)) {
                roundMessageCount++;
                if (heldMessage != null) {
                    heldMessage = null;
                    sendingTimeCheck.addDelay(SystemTime.currentTimeMillis() - holdStartMillis);
                }
                session.processMessage(message);
            } else {
                if (heldMessage == null) {
                    heldMessage = message;
                    holdStartMillis = SystemTime.currentTimeMillis();
                }
                break;
            }
        }
        if (readPaused != (heldMessage != null && framer.getUnreadBytes() >= READ_AHEAD_BYTES)) {
            readPaused = !readPaused;
            framer.releaseUnusedCapacity();
            requireNonNull(connection).setReadPaused(readPaused);
        }
    }

    /** After the Logon, a garbled message is ignored; the gap that it leaves causes a ResendRequest. */
    private @Nullable InboundMessage readMessage() {
        InboundMessage earlyMessage = session == null ? null : session.pollEarlyMessage();
        if (earlyMessage != null) {
            return earlyMessage;
        }
        try {
            for (String text = framer.readMessage(); text != null; text = framer.readMessage()) {
                InboundMessage message = InboundMessage.parseText(text);
                if (message != null) {
                    sendingTimeCheck.checkMessage(message);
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
            if (session == null) {
                closeConnection();
            } else {
                session.logOut("PROTOCOL_ERROR retryable=false: " + e.getMessage());
                framingFailed = true;
            }
        }
        return null;
    }

    /** Leaves session null if it closes the connection, or if orderCheck has no result yet. The caller then repeats the call. */
    private void openSession(InboundMessage logon) {
        clientCompId = logon.getHeaderValue(SenderCompID.FIELD);
        if (!logon.getType().equals(MsgType.LOGON) || clientCompId.isEmpty()) {
            closeConnection();
            return;
        }
        int sessionId = connectedSessionId;
        try {
            if (orderCheck == null) {
                sessionId = acceptor.logonHandler.authenticateLogon(logon);
                LogonChecks.checkLogon(logon, acceptor.settings.compId());
                admitSession(sessionId);
                orderCheck = acceptor.logonHandler.startOrderCheck();
            }
            if (orderCheck.pollResult()) {
                session = new FixSession(acceptor, this, sessionId, logon);
            }
        } catch (LogonHandler.LogonException e) {
            refuseLogon(sessionId, e);
        }
    }

    private void admitSession(int sessionId) throws LogonHandler.LogonException {
        if (!requireNonNull(connection).tryAdmit(Math.min(MAX_OUTPUT_BYTES, acceptor.getOutputShareBytes()))) {
            throw new LogonHandler.LogonException(
                    "UNAVAILABLE retryable=true: the gateway has its maximum number of connections", false);
        }
        if (!acceptor.connectedSessionIds.add(sessionId)) {
            throw new LogonHandler.LogonException("the session has another connection to this gateway", false);
        }
        connectedSessionId = sessionId;
    }
}
