package io.beacon.fix;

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
import quickfix.field.NextExpectedMsgSeqNum;
import quickfix.field.SenderCompID;

/**
 * An authenticated connection's session layer: QuickFIX/J's protocol state machine, with its store in a {@link
 * SessionLog}. The client sees a message only after it is durable, so any gateway can continue the session.
 */
final class FixSession implements SessionLog.Owner {
    private static final Logger LOG = LoggerFactory.getLogger(FixSession.class);

    /** Input waits while the journal or the client is this far behind. */
    private static final long MAX_BACKLOG_BYTES = 4 << 20;

    /** QuickFIX/J queues the messages after a gap without a bound. */
    private static final int MAX_EARLY_MESSAGE_COUNT = 1000;

    /** Another gateway may reach the journal, so a Logon does not wait for it as long as for a slow session load. */
    private static final int JOURNAL_TIMEOUT_MILLIS = 1000;

    private final FixConnection connection;
    private final JournalClient journal;
    private final int sessionId;
    private final SessionLog log;
    private final LogMessageStore store;
    private final MessageOutput output;
    private final Session protocol;
    private final FixApplication application;
    private final int heartbeatSeconds;
    private long heldMillis;
    private long journalSilenceMillis;
    private boolean recovered;
    private boolean closing;
    private int earlyMessageCount;
    private int highestEarlyNumber;

    FixSession(FixAcceptor acceptor, FixConnection connection, int sessionId, InboundMessage logon) {
        this.connection = connection;
        this.sessionId = sessionId;
        journal = acceptor.logonHandler.getJournal();
        journal.probeWriterLinks();
        log = new SessionLog(journal, sessionId, acceptor.settings.checkpointEntryCount(), this);
        store = new LogMessageStore(log);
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
        log.recoverLog(acceptor.gatewayIndex, acceptor.incarnation, this::applyRecord, () -> answerLogon(logon));
    }

    int getSessionId() {
        return sessionId;
    }

    SessionLog getLog() {
        return log;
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
            runGuarded(callback);
        }
    }

    /** Sends a Logout and closes the connection, without waiting for the client's Logout. */
    void logOut(String text) {
        if (!recovered) {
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
        return !recovered || closing || output.isResendActive();
    }

    boolean canAcceptMessage(InboundMessage message) {
        return !isWaiting()
                && log.getUncommittedBytes() < MAX_BACKLOG_BYTES
                && output.getQueuedBytes() < MAX_BACKLOG_BYTES
                && (MessageUtils.isAdminMessage(message.getType()) || application.canAcceptMessage());
    }

    void processMessage(InboundMessage message) {
        if (!admitEarlyMessage(message)) {
            return;
        }
        try {
            protocol.next(message);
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
        if (!recovered) {
            return false;
        }
        boolean workCreated = application.poll();
        output.throttleResend();
        store.commitChanges();
        if (log.isCheckpointDue()) {
            application.writeCheckpoint();
            store.writeCheckpoint();
            log.commitCheckpoint();
        }
        return workCreated;
    }

    /** A client is not silent while this gateway does not read its messages, unless the client does not read either. */
    void onTick(boolean inputHeld) {
        application.onTick();
        if (!recovered) {
            checkJournal();
        }
        if (isWaiting()) {
            return;
        }
        if (!inputHeld || output.getQueuedBytes() >= MAX_BACKLOG_BYTES) {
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

    void close() {
        log.close();
        application.close();
        try {
            protocol.close();
        } catch (IOException e) {
            LOG.warn("cannot close the QuickFIX/J session: sessionId={}", sessionId, e);
        }
    }

    @Override
    public void runGuarded(Runnable callback) {
        connection.runGuarded(callback);
    }

    @Override
    public void onTransactionOpen() {
        connection.schedulePoll();
    }

    @Override
    public void onFenced() {
        connection.abortConnection("SUPERSEDED retryable=false: the session has a later logon");
    }

    private void checkJournal() {
        journalSilenceMillis = journal.isQuorumReachable() ? 0 : journalSilenceMillis + FixAcceptor.TICK_MILLIS;
        if (journalSilenceMillis >= JOURNAL_TIMEOUT_MILLIS) {
            connection.abortConnection(
                    "UNAVAILABLE retryable=true: the gateway reaches no journal quorum: timeoutMillis="
                            + JOURNAL_TIMEOUT_MILLIS);
        }
    }

    private void applyRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        connection.recordProgress();
        if (!store.applyRecord(type, record, transactionSequence)) {
            application.applyRecord(type, record);
        }
    }

    private void answerLogon(InboundMessage logon) {
        recovered = true;
        LOG.info(
                "logon: sessionId={}, msgSeqNum={}, expectedMsgSeqNum={}, nextSenderMsgSeqNum={}",
                sessionId,
                logon.getSequenceNumber(),
                store.getNextTargetMsgSeqNum(),
                store.getNextSenderMsgSeqNum());
        protocol.setResponder(new ProtocolResponder());
        processMessage(logon);
        if (protocol.isLoggedOn()) {
            application.start();
        } else {
            closeAfterOutput();
        }
    }

    /** An application message beyond the bound is dropped; the open-ended ResendRequest for the gap covers it. */
    private boolean admitEarlyMessage(InboundMessage message) {
        int expectedNumber = store.getNextTargetMsgSeqNum();
        if (expectedNumber > highestEarlyNumber) {
            earlyMessageCount = 0;
        }
        if (message.getSequenceNumber() <= expectedNumber) {
            return true;
        }
        if (earlyMessageCount >= MAX_EARLY_MESSAGE_COUNT && !MessageUtils.isAdminMessage(message.getType())) {
            return false;
        }
        highestEarlyNumber = Math.max(highestEarlyNumber, message.getSequenceNumber());
        if (++earlyMessageCount > 2 * MAX_EARLY_MESSAGE_COUNT) {
            logOut("PROTOCOL_ERROR retryable=false: no resend of MsgSeqNum=" + expectedNumber);
            return false;
        }
        return true;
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
                        new Resend(protocol.getSessionID(), range, connection::writeText), store.findEntries(range));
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
