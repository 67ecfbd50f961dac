package io.beacon.fix;

import io.beacon.fix.LogonHandler.LogonException;
import io.beacon.fixprotocol.InboundMessage;
import org.jspecify.annotations.Nullable;
import quickfix.field.ResetSeqNumFlag;

/**
 * Decides when an authenticated Logon is answered or refused, and when the client may receive the answer. The session's output is
 * suspended until the key is confirmed and no grace period of an earlier login can be running. With CancelOnDisconnect, the pairs must also have that flag.
 */
final class LogonAnswer {
    /** Another gateway may reach the journal, so a Logon does not wait for it as long as for a slow session load. */
    static final int JOURNAL_TIMEOUT_MILLIS = 1000;

    private final FixConnection connection;
    private final LogonHandler logonHandler;
    private final InboundMessage logon;
    private final long logonNanos;
    private final StoredSession stored;
    private final LogMessageStore store;
    private final MessageOutput output;
    private final HistoryCheck historyCheck;

    private long journalSilenceMillis;
    private boolean created;
    private boolean keyConfirmed;
    private boolean awaitingLogin;

    LogonAnswer(
            FixConnection connection,
            LogonHandler logonHandler,
            InboundMessage logon,
            long logonNanos,
            StoredSession stored,
            MessageOutput output) {
        this.connection = connection;
        this.logonHandler = logonHandler;
        this.logon = logon;
        this.logonNanos = logonNanos;
        this.stored = stored;
        this.output = output;
        store = stored.store;
        historyCheck = new HistoryCheck(stored, logonHandler, logon, logonNanos);
    }

    /** Returns whether QuickFIX/J has been given the Logon. */
    boolean isCreated() {
        return created;
    }

    /** Returns whether the client can receive the answer, and the messages after it. */
    boolean isReleased() {
        return created && !output.isSuspended();
    }

    boolean isKeyConfirmed() {
        return keyConfirmed;
    }

    /** Returns true once the key is confirmed and application has its login position, or the connection is closed. */
    boolean pollKeyConfirmation(FixApplication application) {
        try {
            boolean confirmed = logonHandler.pollKeyConfirmation(stored.sessionId, logonNanos);
            keyConfirmed = application.pollLoginPosition(confirmed) && confirmed;
            updateSuspension();
            return keyConfirmed;
        } catch (LogonException e) {
            connection.abortConnection(String.valueOf(e.getMessage()));
            return true;
        }
    }

    /** Call it on each tick until the answer is created. */
    void checkJournal() {
        journalSilenceMillis =
                logonHandler.getJournal().isQuorumReachable() ? 0 : journalSilenceMillis + FixAcceptor.TICK_MILLIS;
        if (journalSilenceMillis >= JOURNAL_TIMEOUT_MILLIS) {
            connection.abortConnection(
                    "UNAVAILABLE retryable=true: the gateway reaches no journal quorum: timeoutMillis="
                            + JOURNAL_TIMEOUT_MILLIS);
        }
    }

    void startHistoryCheck(LogTail tail) {
        historyCheck.startCheck(tail);
    }

    /** Returns the history in which to answer the Logon, once. Returns null until that is known, and if the Logon is refused. */
    @Nullable
    LogHistory pollHistoryCheck() {
        try {
            LogHistory history = historyCheck.pollResult(keyConfirmed);
            return history != null && tryPassGroupCheck(history) ? history : null;
        } catch (LogonException e) {
            connection.refuseLogon(stored.sessionId, e);
            return null;
        }
    }

    /** Call it before QuickFIX/J processes the Logon, with the result of {@link #pollHistoryCheck}. */
    void beginAnswer(LogHistory history) {
        store.setHistory(history.withGracePeriodPossible(history.gracePeriodPossible() || hasGracePeriod()));
        if (history.restatementDue() && logon.getValue(ResetSeqNumFlag.FIELD).equals("Y")) {
            // No transaction may have a new history and the old numbers, even if QuickFIX/J refuses the Logon.
            store.reset();
        }
        created = true;
    }

    /** Call it after QuickFIX/J has processed the Logon. If accepted, the output is suspended until {@link #releaseAnswer}. */
    void finishAnswer(boolean accepted) {
        awaitingLogin = accepted;
        updateSuspension();
    }

    void releaseAnswer() {
        awaitingLogin = false;
        updateSuspension();
    }

    /** The pairs have committed the end of any earlier grace period. */
    void onDeadlinesStopped() {
        if (!hasGracePeriod()) {
            store.setHistory(store.getHistory().withGracePeriodPossible(false));
        }
    }

    /**
     * Refuses the Logon while its restatement could omit a pair. The client's retry has a higher MsgSeqNum, so the log first
     * stores that a new numbering has begun without ResetSeqNumFlag.
     */
    private boolean tryPassGroupCheck(LogHistory history) throws LogonException {
        try {
            if (history.restatementDue()) {
                logonHandler.requireReportedGroups();
            }
            return true;
        } catch (LogonException e) {
            if (!historyCheck.isImplicitReset()) {
                throw e;
            }
            store.setHistory(history);
            store.reset();
            stored.log.runWhenDurable(() -> connection.refuseLogon(stored.sessionId, e));
            store.commitChanges();
            return false;
        }
    }

    private boolean hasGracePeriod() {
        return LogonChecks.getCancelGraceMillis(logon) > 0;
    }

    private void updateSuspension() {
        output.setSuspended(awaitingLogin || !keyConfirmed);
    }
}
