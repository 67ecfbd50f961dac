package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.journal.JournalClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.RejectLogon;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.HeartBtInt;
import quickfix.field.MsgType;
import quickfix.field.NewSeqNo;
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.SenderCompID;

/**
 * An authenticated connection's session layer: QuickFIX/J's protocol state machine, with its store in a {@link
 * SessionLog}. The client sees a message only after it is durable, so any gateway can continue the session.
 */
final class FixSession {
    private static final Logger LOG = LoggerFactory.getLogger(FixSession.class);

    /** Input waits while the journal or the client is this far behind. */
    private static final long MAX_BACKLOG_BYTES = 4 << 20;

    /** Another gateway may reach the journal, so a Logon does not wait for it as long as for a slow session load. */
    private static final int JOURNAL_TIMEOUT_MILLIS = 1000;

    private final FixConnection connection;
    private final JournalClient journal;
    private final int sessionId;
    private final InboundMessage logon;
    private final StoredSession stored;
    private final EarlyMessages earlyMessages = new EarlyMessages();
    private final SessionLog log;
    private final LogMessageStore store;
    private final MessageOutput output;
    private final Session protocol;
    private final FixApplication application;
    private final int heartbeatSeconds;
    private long heldMillis;
    private long journalSilenceMillis;
    private boolean logonAnswered;
    private boolean stateLoaded;
    private boolean closing;

    FixSession(FixAcceptor acceptor, FixConnection connection, int sessionId, InboundMessage logon) {
        this.connection = connection;
        this.sessionId = sessionId;
        this.logon = logon;
        journal = acceptor.logonHandler.getJournal();
        journal.probeWriterLinks();
        stored = acceptor.sessionCache.openSession(journal, sessionId);
        log = stored.log;
        store = stored.store;
        output = new MessageOutput(connection, log);
        application = acceptor.logonHandler.createApplication(this, logon);
        protocol = QuickFixSessions.createSession(
                acceptor.settings.compId(),
                logon.getHeaderValue(SenderCompID.FIELD),
                Map.of(
                        Session.SETTING_ENABLE_NEXT_EXPECTED_MSG_SEQ_NUM,
                        logon.isSetField(NextExpectedMsgSeqNum.FIELD) ? "Y" : "N"),
                new ProtocolCallbacks(),
                unusedId -> store);
        heartbeatSeconds = Integer.parseInt(logon.getValue(HeartBtInt.FIELD));
        protocol.setHeartBeatInterval(heartbeatSeconds);
        stored.attachSession(this, acceptor.gatewayIndex, acceptor.incarnation);
    }

    int getSessionId() {
        return sessionId;
    }

    SessionLog getLog() {
        return log;
    }

    FixConnection getConnection() {
        return connection;
    }

    TradingState getTradingState() {
        return stored.state;
    }

    boolean isMemoryLimited() {
        return stored.isMemoryLimited();
    }

    /** Excludes the stored session. */
    long getHeapBytes() {
        return logon.getHeapBytes()
                + connection.getHeldMessageBytes()
                + earlyMessages.getHeapBytes()
                + output.getHeapBytes();
    }

    void updateCharge() {
        stored.updateCharge();
    }

    long getQueuedBytes() {
        return output.getQueuedBytes();
    }

    void sendMessage(Message message) {
        protocol.send(message);
    }

    /** Runs an application's event. After a Logout it is dropped; it is not in the log, so the next logon repeats it. */
    void runUnlessClosing(Runnable callback) {
        if (!closing) {
            connection.runGuarded(callback);
        }
    }

    /** Sends a Logout and closes the connection, without waiting for the client's Logout. */
    void logOut(String text) {
        if (!logonAnswered) {
            connection.abortConnection(text);
        } else if (!closing) {
            LOG.info("logging out sessionId={}: {}", sessionId, text);
            protocol.logout(text);
            runProtocolTimers();
            closeAfterOutput();
        }
    }

    /** Returns whether the session waits for the journal or for its output, and is subject to the logon timeout. */
    boolean isWaiting() {
        return !stateLoaded || closing || output.isResendActive();
    }

    /** A session at its memory limit proceeds one message at a time, so that a burst is delayed and not rejected. */
    boolean canAcceptMessage(InboundMessage message) {
        return !isWaiting()
                && !(isMemoryLimited() && (log.getUncommittedBytes() > 0 || stored.state.getUnansweredCount() > 0))
                && log.getUncommittedBytes() < MAX_BACKLOG_BYTES
                && output.getQueuedBytes() < MAX_BACKLOG_BYTES
                && (MessageUtils.isAdminMessage(message.getType()) || application.canAcceptMessage());
    }

    void processMessage(InboundMessage message) {
        if (!earlyMessages.admitMessage(message, store.getNextTargetMsgSeqNum(), isMemoryLimited())) {
            return;
        }
        if (earlyMessages.isOverflowing()) {
            logOut("PROTOCOL_ERROR retryable=false: no resend of MsgSeqNum=" + store.getNextTargetMsgSeqNum());
            return;
        }
        try {
            protocol.next(message);
            earlyMessages.releaseMessages(store.getNextTargetMsgSeqNum());
        } catch (FieldNotFound
                | RejectLogon
                | IncorrectDataFormat
                | IncorrectTagValue
                | UnsupportedMessageType
                | InvalidMessage
                | IOException e) {
            logOut("PROTOCOL_ERROR retryable=false: cannot process MsgSeqNum=" + message.getSequenceNumber());
        }
    }

    /** Commits what this round has produced. Returns true if other pollers now have work. */
    boolean poll() {
        if (!logonAnswered) {
            return false;
        }
        boolean workCreated = application.poll();
        output.throttleResend();
        store.commitChanges();
        if (stateLoaded && log.isCheckpointDue() && stored.canWriteCheckpoint()) {
            stored.state.encodeState(log.beginRecord(RecordType.TRADING_CHECKPOINT));
            store.writeCheckpoint();
            log.commitCheckpoint();
        }
        return workCreated;
    }

    /** A client is not silent while this gateway does not read its messages, unless the client does not read either. */
    void onTick(boolean inputHeld) {
        application.onTick();
        if (!logonAnswered) {
            checkJournal();
        }
        if (!logonAnswered || closing || output.isResendActive()) {
            return;
        }
        if (stateLoaded && (!inputHeld || output.getQueuedBytes() >= MAX_BACKLOG_BYTES)) {
            heldMillis = 0;
            runProtocolTimers();
            return;
        }
        heldMillis += FixAcceptor.TICK_MILLIS;
        if (heldMillis >= TimeUnit.SECONDS.toMillis(heartbeatSeconds) / 2) {
            heldMillis = 0;
            protocol.generateHeartbeat();
        }
    }

    /** failed means that an exception ended the connection. */
    void close(boolean failed) {
        stored.detachSession(failed);
        application.close();
        try {
            protocol.close();
        } catch (IOException e) {
            LOG.warn("cannot close the QuickFIX/J session: sessionId={}", sessionId, e);
        }
    }

    private void checkJournal() {
        journalSilenceMillis = journal.isQuorumReachable() ? 0 : journalSilenceMillis + FixAcceptor.TICK_MILLIS;
        if (journalSilenceMillis >= JOURNAL_TIMEOUT_MILLIS) {
            connection.abortConnection(
                    "UNAVAILABLE retryable=true: the gateway reaches no journal quorum: timeoutMillis="
                            + JOURNAL_TIMEOUT_MILLIS);
        }
    }

    /** The sequence numbers are current. Input after the Logon waits for {@link #startApplication}. */
    void answerLogon() {
        logonAnswered = true;
        LOG.info(
                "logon: sessionId={}, msgSeqNum={}, expectedMsgSeqNum={}, nextSenderMsgSeqNum={}",
                sessionId,
                logon.getSequenceNumber(),
                store.getNextTargetMsgSeqNum(),
                store.getNextSenderMsgSeqNum());
        protocol.setResponder(new ProtocolResponder());
        processMessage(logon);
        if (!protocol.isLoggedOn()) {
            closeAfterOutput();
        }
    }

    /** The stored state is current. */
    void startApplication() {
        stateLoaded = true;
        output.enableResends();
        if (!closing) {
            application.start();
        }
    }

    private void runProtocolTimers() {
        try {
            protocol.next();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void closeAfterOutput() {
        if (!closing) {
            closing = true;
            output.runInOrder(connection::closeConnection);
        }
    }

    private final class ProtocolCallbacks extends ApplicationAdapter {
        /** Applies a verified SequenceReset before QuickFIX/J does, which would loop from 1 to NewSeqNo. */
        @Override
        public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
            if (((InboundMessage) message).getType().equals(MsgType.SEQUENCE_RESET)) {
                int newNumber = message.getInt(NewSeqNo.FIELD);
                if (newNumber > store.getNextTargetMsgSeqNum()) {
                    earlyMessages.releaseMessages(store.getNextTargetMsgSeqNum() + 1);
                    earlyMessages.skipMessages(newNumber);
                    store.setNextTargetMsgSeqNum(newNumber);
                }
            }
        }

        @Override
        public void fromApp(Message message, SessionID id) throws FieldNotFound, UnsupportedMessageType {
            application.onMessage((InboundMessage) message);
        }
    }

    private final class ProtocolResponder implements Responder {
        @Override
        public boolean send(String message) {
            LogMessageStore.Range range = store.takeRequestedRange();
            if (range != null) {
                output.startResend(
                        new Resend(protocol.getSessionID(), range, connection::writeText),
                        () -> store.findEntries(range));
            }
            // The store returned no message, so QuickFIX/J fills the whole range. The resend replaces that gap fill.
            if (range == null || !MsgType.SEQUENCE_RESET.equals(MessageUtils.getStringField(message, MsgType.FIELD))) {
                output.sendMessage(message);
            }
            return true;
        }

        @Override
        public void disconnect() {
            closeAfterOutput();
        }

        @Override
        public String getRemoteAddress() {
            return "sessionId=" + sessionId;
        }
    }
}
