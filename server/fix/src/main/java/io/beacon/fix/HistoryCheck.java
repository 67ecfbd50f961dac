package io.beacon.fix;

import io.beacon.fix.LogonHandler.LogonException;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.protocol.RequestSequences;
import quickfix.field.ResetSeqNumFlag;

/**
 * Keeps a session closed whose log a restore or an accepted loss may have rolled back. Its client has higher sequence numbers than
 * the log, so the standard recovery would execute its old requests again, and skip new reports.
 */
final class HistoryCheck {
    static final String REFUSAL_TEXT =
            "JOURNAL_LOSS retryable=false: a restore or an accepted loss may have removed messages"
                    + " of this session; log on with ResetSeqNumFlag (141) Y, and do not resend earlier requests";

    private HistoryCheck() {}

    /** Returns whether the end of the log suffices for {@link #selectHistory}. Otherwise use {@link #inferHistory}. */
    static boolean isConclusive(LogTail tail, long generation) {
        return tail.findHistory() != null || generation == 0;
    }

    /** Returns the history in which logon continues the log. generation is the group's current one. */
    static LogHistory selectHistory(LogTail tail, long generation, InboundMessage logon) throws LogonException {
        LogHistory stored = tail.findHistory();
        if (stored == null) {
            return LogHistory.createIntact(generation);
        }
        return stored.generation() == generation ? stored : requireReset(tail, generation, logon);
    }

    /**
     * As {@link #selectHistory}, for a log that is empty or ends with a transaction of release 0.4.0 or earlier. The generation of its
     * last login has the number of restores that preceded that login.
     *
     * @param restoreCount the restores and accepted losses of group 0 since the creation of the session's key
     */
    static LogHistory inferHistory(
            LogTail tail, long generation, InboundMessage logon, int loginGeneration, int restoreCount)
            throws LogonException {
        return loginGeneration / RequestSequences.RESTORE_GENERATION_COUNT >= restoreCount
                ? LogHistory.createIntact(generation)
                : requireReset(tail, generation, logon);
    }

    /** A client's first message also starts a new numbering if the log has no earlier one. */
    private static LogHistory requireReset(LogTail tail, long generation, InboundMessage logon) throws LogonException {
        if (logon.getValue(ResetSeqNumFlag.FIELD).equals("Y")
                || (!tail.isComplete() && logon.getSequenceNumber() == 1)) {
            return LogHistory.createRolledBack(generation);
        }
        throw new LogonException(REFUSAL_TEXT, true);
    }
}
