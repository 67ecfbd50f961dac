package io.beacon.fix;

import static io.beacon.fix.LogonAnswer.JOURNAL_TIMEOUT_MILLIS;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.journal.client.JournalClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.ApplicationAdapter;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.Responder;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.UnsupportedMessageType;
import quickfix.field.HeartBtInt;
import quickfix.field.MassCancelRequestType;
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

    private final FixConnection connection;
    private final int sessionId;
    private final int commitTimeoutMillis;
    private final InboundMessage logon;
    private final StoredSession stored;

    private final SessionLog log;
    private final LogMessageStore store;
    private final MessageOutput output;
    private final Session protocol;
    private final FixApplication application;
    private final HeartbeatTimer heartbeats;
    private final MessageInput input;
    private final LogoutDelay logoutDelay;
    private final LogonAnswer logonAnswer;

    /** The log entry whose commit the next message of a memory-limited session awaits, or 0 until it is chosen. */
    private long awaitedSequence;

    private int closingMillis;
    private int commitWaitMillis;
    private long lastCommittedSequence;
    private long processedMessageCount;
    private long lastProgressCount;
    private boolean stateLoaded;
    private boolean closing;

    /** Whether the session closes after the client's Logout, so that its remaining output waits for a slow reader. */
    private boolean drainRequested;

    /** Whether the connection has the answer to the client's Logout, and stays open until its socket has accepted that. */
    private boolean draining;

    private long drainIdleMillis;

    FixSession(FixAcceptor acceptor, FixConnection connection, int sessionId, InboundMessage logon) {
        this.connection = connection;
        this.sessionId = sessionId;
        this.logon = logon;
        commitTimeoutMillis = acceptor.settings.logonTimeoutMillis();
        LogonHandler logonHandler = acceptor.logonHandler;
        long logonNanos = acceptor.getMonotonicNanos();
        JournalClient journal = logonHandler.getJournal();
        journal.probeWriterLinks();
        stored = acceptor.sessionCache.openSession(journal, sessionId, logonHandler.countRestores(sessionId));
        log = stored.log;
        store = stored.store;
        output = new MessageOutput(connection, log, store, this::createResend, this::hasSequenceGap);
        application = logonHandler.createApplication(this, logon);
        protocol = QuickFixSessions.createSession(
                acceptor.settings.compId(),
                logon.getHeaderValue(SenderCompID.FIELD),
                Map.of(
                        Session.SETTING_CHECK_LATENCY,
                        "N", // SendingTimeCheck replaces it.
                        Session.SETTING_ENABLE_NEXT_EXPECTED_MSG_SEQ_NUM,
                        logon.isSetField(NextExpectedMsgSeqNum.FIELD) ? "Y" : "N"),
                new ProtocolCallbacks(),
                unusedId -> store);
        input = new MessageInput(this, protocol, store);
        logoutDelay = new LogoutDelay(stored.state, application);
        logonAnswer = new LogonAnswer(connection, logonHandler, logon, logonNanos, stored, output);
        heartbeats = new HeartbeatTimer(protocol, acceptor::getMonotonicNanos);
        stored.attachSession(this, logon, acceptor.incarnation);
    }

    int getSessionId() {
        return sessionId;
    }

    SessionLog getLog() {
        return log;
    }

    LogonAnswer getLogonAnswer() {
        return logonAnswer;
    }

    FixConnection getConnection() {
        return connection;
    }

    LogHistory getHistory() {
        return store.getHistory();
    }

    /** The current transaction stores history. */
    void setHistory(LogHistory history) {
        store.setHistory(history);
    }

    TradingState getTradingState() {
        return stored.state;
    }

    /** While this is true, the trading state must not change, and no application message may be sent. */
    boolean isWritingCheckpoint() {
        return stored.isWritingCheckpoint();
    }

    void requestCheckpoint() {
        stored.requestCheckpoint();
    }

    boolean isBufferLimited() {
        return stored.isBufferLimited();
    }

    boolean isMemoryLimited() {
        return stored.isMemoryLimited();
    }

    /** Excludes the stored session. */
    long getHeapBytes() {
        return logon.getHeapBytes()
                + connection.getHeldMessageBytes()
                + input.getHeapBytes()
                + application.getHeapBytes()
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
        if (!logonAnswer.isReleased()) {
            connection.abortConnection(text);
        } else if (!closing) {
            LOG.info("logging out sessionId={}: {}", sessionId, text);
            protocol.logout(text);
            runProtocolTimers();
            closeAfterOutput();
        }
    }

    /** Returns whether the session waits for the cluster or for its last output, and is subject to the logon timeout. */
    boolean isWaiting() {
        return !stateLoaded
                || !logonAnswer.isKeyConfirmed()
                || (closing && !isWaitingForReader())
                || output.isReadingLog()
                || application.isReadingLog();
    }

    /** Returns whether the session may have work once the connection's output has drained. */
    boolean needsPolling() {
        return isWaiting() || draining || output.isResendActive() || application.isSending() || isWritingCheckpoint();
    }

    void recordHeldLogout() {
        if (stateLoaded) {
            logoutDelay.startWait();
        }
    }

    void recordInput() {
        drainIdleMillis = 0;
        heartbeats.recordInput();
    }

    /**
     * A session at its memory limit proceeds one message at a time, so that a burst is delayed and not rejected. A reset waits
     * for the end of a resend, whose index it discards.
     */
    boolean canAcceptMessage(InboundMessage message) {
        return stateLoaded
                && !closing
                && !output.isSuspended()
                && !isWritingCheckpoint()
                && !(isBufferLimited() && !areAnswersCommitted())
                && log.getUncommittedBytes() < MAX_BACKLOG_BYTES
                && output.getQueuedBytes() + output.getHeldBytes() < MAX_BACKLOG_BYTES
                && (!message.getType().equals(MsgType.LOGOUT) || logoutDelay.tryAdmitLogout())
                && !(message.getType().equals(MsgType.LOGON) && output.isResendActive())
                && (MessageUtils.isAdminMessage(message.getType()) || application.canAcceptMessage(message))
                && (!isMassCancelOfAllPairs(message) || stored.tryAdmitLargeRequest());
    }

    @Nullable
    InboundMessage pollEarlyMessage() {
        return input.pollEarlyMessage();
    }

    void processMessage(InboundMessage message) {
        if (message.getType().equals(MsgType.LOGON)) {
            try {
                LogonChecks.checkRepeatedLogon(message, logon);
            } catch (LogonHandler.LogonException e) {
                logOut(String.valueOf(e.getMessage()));
                return;
            }
            input.discardEarlyMessages();
            output.onSequenceReset();
        }
        input.sequenceMessage(message);
        awaitedSequence = 0;
        processedMessageCount++;
    }

    boolean isClosing() {
        return closing;
    }

    /** Commits what this round has produced. Returns true if other pollers now have work. */
    boolean poll() {
        boolean keyChecked = !logonAnswer.isKeyConfirmed() && logonAnswer.pollKeyConfirmation(application);
        if (keyChecked && !logonAnswer.isKeyConfirmed()) {
            return false;
        }
        pollHistoryCheck();
        if (!logonAnswer.isCreated()) {
            return false;
        }
        boolean workCreated = (!draining && application.poll()) || keyChecked;
        output.continueOutput();
        boolean checkpointContinued = stored.isWritingCheckpoint();
        stored.commitChanges();
        closeIfDrained();
        return workCreated || checkpointContinued || stored.isWritingCheckpoint();
    }

    /**
     * A client is not silent while this gateway resends or does not read its messages, unless the client does not read either.
     * With cancel-on-disconnect, unread input must also advance: otherwise the orders of a dead client would stay indefinitely.
     */
    void onTick(boolean inputHeld, boolean readPaused, boolean outputStalled) {
        application.onTick();
        if (!logonAnswer.isCreated()) {
            logonAnswer.checkJournal();
        } else if (advanceCommitWait() >= (closing ? JOURNAL_TIMEOUT_MILLIS : commitTimeoutMillis)) {
            // Not even a Logout can be stored, and another gateway may reach the journal.
            LOG.info("disconnecting sessionId={}: no commit for waitMillis={}", sessionId, commitWaitMillis);
            connection.closeConnection();
            return;
        }
        if (!logonAnswer.isReleased()) {
            return;
        }
        boolean readPauseAllowed = pollInputProgress() || !application.hasCancelOnDisconnect();
        if (((readPaused && readPauseAllowed) || output.isResendActive()) && !outputStalled) {
            heartbeats.recordInput();
        }
        // A list advances only as the client reads. Cancel-on-disconnect must not wait for that.
        boolean waitingForClient = !application.hasCancelOnDisconnect() && connection.getQueuedBytes() > 0;
        if (closing) {
            // Requests that precede the gateway's Logout are submitted once durable. Cancel-on-disconnect waits one
            // tick for that.
            closingMillis += FixAcceptor.TICK_MILLIS;
            if (draining || (application.hasCancelOnDisconnect() && closingMillis > FixAcceptor.TICK_MILLIS)) {
                application.close();
            }
            drainIdleMillis = isWaitingForReader() && outputStalled ? drainIdleMillis + FixAcceptor.TICK_MILLIS : 0;
            if (drainIdleMillis > heartbeats.getTimeoutMillis()) {
                disconnectSilentClient(false);
            }
        } else if (logoutDelay.advanceWait(waitingForClient)
                >= (application.hasCancelOnDisconnect() ? JOURNAL_TIMEOUT_MILLIS : commitTimeoutMillis)) {
            logOut("UNAVAILABLE retryable=true: " + logoutDelay.describeMissingAnswers());
        } else if (stateLoaded && heartbeats.advanceSilence()) {
            disconnectSilentClient(readPaused && !outputStalled);
        } else if (!output.isResendActive()) {
            heartbeats.sendHeartbeatIfDue(inputHeld || !stateLoaded);
            runProtocolTimers();
            if (!inputHeld) {
                input.repeatStalledRequest(heartbeats.getTimeoutMillis());
            }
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

    private void disconnectSilentClient(boolean heartbeatsUnread) {
        long timeoutMillis = heartbeats.getTimeoutMillis();
        if (heartbeatsUnread) {
            logOut("UNAVAILABLE retryable=true: the gateway could not read heartbeats for timeoutMillis="
                    + timeoutMillis + ", so cancel-on-disconnect applies");
        } else {
            LOG.info("disconnecting sessionId={}: no message for timeoutMillis={}", sessionId, timeoutMillis);
            connection.closeConnection();
        }
    }

    /** Returns whether the input, or what it waits for, has advanced since the last call. Fills do not count. */
    private boolean pollInputProgress() {
        long previousCount = lastProgressCount;
        lastProgressCount = processedMessageCount
                + stored.state.getAnswerCount()
                + application.getListMessageCount()
                + application.getReplayedReportCount();
        return lastProgressCount != previousCount;
    }

    /** Returns for how long entries have waited without any commit. */
    private int advanceCommitWait() {
        boolean waiting = log.getUncommittedBytes() > 0 && log.getCommittedSequence() == lastCommittedSequence;
        lastCommittedSequence = log.getCommittedSequence();
        commitWaitMillis = waiting ? commitWaitMillis + FixAcceptor.TICK_MILLIS : 0;
        return commitWaitMillis;
    }

    /** The sequence numbers are current. */
    void onLogTail(LogTail tail) {
        logonAnswer.startHistoryCheck(tail);
        pollHistoryCheck();
    }

    private void pollHistoryCheck() {
        LogHistory history = logonAnswer.pollHistoryCheck();
        if (history != null) {
            answerLogon(history);
            if (stored.isLoaded()) {
                onStateLoad();
            }
        }
    }

    /** Input after the Logon waits for {@link #onStateLoad}. */
    private void answerLogon(LogHistory history) {
        logonAnswer.beginAnswer(history);
        LOG.info(
                "logon: sessionId={}, msgSeqNum={}, expectedMsgSeqNum={}, nextSenderMsgSeqNum={}",
                sessionId,
                logon.getSequenceNumber(),
                store.getNextTargetMsgSeqNum(),
                store.getNextSenderMsgSeqNum());
        protocol.setResponder(new ProtocolResponder());
        input.sequenceMessage(logon);
        if (!protocol.isLoggedOn()) {
            closeAfterOutput();
        }
        logonAnswer.finishAnswer(!closing);
    }

    /** The stored state is current. */
    void onStateLoad() {
        if (!logonAnswer.isCreated()) {
            return;
        }
        stateLoaded = true;
        output.enableResends();
        if (!closing) {
            application.start();
        }
    }

    /** Reports that follow the last answer are not awaited, so a stream of fills cannot starve a cancel. */
    private boolean areAnswersCommitted() {
        if (stored.state.getUnansweredCount() > 0) {
            return false;
        }
        if (awaitedSequence == 0) {
            awaitedSequence = log.getTransactionSequence();
        }
        return log.getUncommittedBytes() == 0 || log.getCommittedSequence() >= awaitedSequence;
    }

    private static boolean isMassCancelOfAllPairs(InboundMessage message) {
        return message.getType().equals(MsgType.ORDER_MASS_CANCEL_REQUEST)
                && message.getValue(MassCancelRequestType.FIELD).equals("7");
    }

    private boolean hasSequenceGap() {
        return input.hasSequenceGap();
    }

    private Resend createResend(LogMessageStore.Range range, boolean duplicate) {
        return new Resend(protocol.getSessionID(), range, duplicate, connection::writeText);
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
            drainRequested = logoutDelay.isLogoutReceived();
            output.runInOrder(drainRequested ? this::startDraining : connection::closeConnection);
        }
    }

    /** Returns whether the answer to the client's Logout is in the connection's queue, or behind a resend. */
    private boolean isWaitingForReader() {
        return draining || (drainRequested && output.isResendActive());
    }

    private void startDraining() {
        draining = true;
        connection.endOutput();
        closeIfDrained();
        connection.schedulePoll();
    }

    private void closeIfDrained() {
        if (draining && connection.getQueuedBytes() == 0) {
            connection.closeConnection();
        }
    }

    private final class ProtocolCallbacks extends ApplicationAdapter {
        /** Applies a verified SequenceReset before QuickFIX/J does, which would loop from 1 to NewSeqNo. */
        @Override
        public void fromAdmin(Message message, SessionID id) throws FieldNotFound {
            String type = ((InboundMessage) message).getType();
            if (type.equals(MsgType.LOGON)) {
                heartbeats.setIntervalSeconds(message.getInt(HeartBtInt.FIELD));
            } else if (type.equals(MsgType.SEQUENCE_RESET)) {
                int newNumber = message.getInt(NewSeqNo.FIELD);
                if (newNumber > store.getNextTargetMsgSeqNum()) {
                    store.setNextTargetMsgSeqNum(newNumber);
                }
            }
        }

        @Override
        public void toAdmin(Message message, SessionID id) {
            if (input.getGapStartNumber() != 0 && message.isSetField(NextExpectedMsgSeqNum.FIELD)) {
                message.setInt(NextExpectedMsgSeqNum.FIELD, input.getGapStartNumber());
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
            heartbeats.recordOutput();
            LogMessageStore.Range range = store.takeRequestedRange();
            if (range != null) {
                output.startResend(range);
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
