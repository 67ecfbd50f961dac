package io.beacon.fix;

import io.beacon.fix.LogonHandler.LogonException;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.protocol.RequestSequences;
import org.jspecify.annotations.Nullable;
import quickfix.field.ResetSeqNumFlag;

/**
 * Keeps a session closed whose log a restore or an accepted loss may have rolled back. Its client has higher sequence numbers than
 * the log, so the standard recovery would execute its old requests again, and skip new reports.
 */
final class HistoryCheck {
    private static final String REFUSAL_TEXT =
            "JOURNAL_LOSS retryable=false: a restore or an accepted loss may have removed messages"
                    + " of this session; log on with ResetSeqNumFlag (141) Y, and do not resend earlier requests";

    private final StoredSession stored;
    private final LogonHandler logonHandler;
    private final InboundMessage logon;
    private final long logonNanos;

    /** The end of the log, from its read until the check has a result. */
    private @Nullable LogTail tail;

    private boolean implicitReset;

    HistoryCheck(StoredSession stored, LogonHandler logonHandler, InboundMessage logon, long logonNanos) {
        this.logonNanos = logonNanos;
        this.stored = stored;
        this.logonHandler = logonHandler;
        this.logon = logon;
    }

    void startCheck(LogTail logTail) {
        tail = logTail;
    }

    /** Returns whether the result is a rollback that the Logon has passed without ResetSeqNumFlag. */
    boolean isImplicitReset() {
        return implicitReset;
    }

    /** Returns the history in which the Logon continues the log, once. Returns null until that is known. */
    @Nullable
    LogHistory pollResult(boolean keyConfirmed) throws LogonException {
        LogTail checked = tail;
        if (checked == null) {
            return null;
        }
        LogHistory current = LogHistory.createIntact(
                stored.log.getHistoryGeneration(), logonHandler.countRestores(stored.sessionId));
        LogHistory logged = checked.findHistory();
        boolean intact;
        if (logged != null) {
            // This gateway's catalog may be older than that of the last logon.
            intact = logged.generation() == current.generation() && logged.restoreCount() >= current.restoreCount();
        } else if (current.generation() == 0 && current.restoreCount() == 0) {
            intact = true;
        } else if (keyConfirmed && stored.isLoaded()) {
            // The log is empty, or an earlier release wrote it last. Its login's generation counts the restores before
            // that login.
            logonHandler.requireCurrentRestores(logonNanos);
            intact = stored.state.getGeneration() / RequestSequences.RESTORE_GENERATION_COUNT >= current.restoreCount();
        } else {
            return null;
        }
        tail = null;
        if (intact) {
            // An earlier release keeps no record of a rollback, so any restore in the key's lifetime counts as one.
            return logged != null
                    ? logged
                    : new LogHistory(
                            current.generation(),
                            current.restoreCount(),
                            current.restoreCount() > 0,
                            false,
                            LogHistory.UNKNOWN_PAIR_COUNT,
                            false);
        }
        // A client's first message also starts a new numbering if the log has no earlier one.
        boolean explicitReset = logon.getValue(ResetSeqNumFlag.FIELD).equals("Y");
        implicitReset = !explicitReset && !checked.isComplete() && logon.getSequenceNumber() == 1;
        if (explicitReset || implicitReset) {
            return current.withRollback();
        }
        throw new LogonException(REFUSAL_TEXT, true);
    }
}
