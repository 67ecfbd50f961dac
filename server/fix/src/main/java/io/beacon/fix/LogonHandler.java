package io.beacon.fix;

import io.beacon.fixprotocol.InboundMessage;
import io.beacon.journal.client.JournalClient;

/** Decides whose session a Logon opens. */
interface LogonHandler {
    /** The message is logged or sent, so it never contains the API key. */
    final class LogonException extends Exception {
        private static final long serialVersionUID = 1;

        /**
         * Whether the client gets a Logout. The session protocol requires silence toward a wrong identity; for a
         * fault of the cluster, see {@link FixConnection#abortConnection}.
         */
        final boolean reported;

        LogonException(String message, boolean reported) {
            super(message);
            this.reported = reported;
        }
    }

    /** Keeps a Logon that its client may have abandoned from fencing the session's log, which would end a later logon. */
    interface OrderCheck {
        OrderCheck PASSED = () -> true;

        /** Returns false while the result is unknown. Throws LogonException if the session may have a later login. */
        boolean pollResult() throws LogonException;
    }

    /** Call it once for each authenticated Logon, before any effect on the session. */
    default OrderCheck startOrderCheck() {
        return OrderCheck.PASSED;
    }

    /** Returns the sessionId. */
    int authenticateLogon(InboundMessage logon) throws LogonException;

    /**
     * Returns whether the session's key is known to have been valid at logonNanos or later. The caller asks again in each poll. A gateway
     * that reaches only the journal could otherwise resend a session's reports to a revoked key.
     */
    default boolean pollKeyConfirmation(int sessionId, long logonNanos) throws LogonException {
        return true;
    }

    /** Returns the restores and accepted losses of group 0 since the creation of the session's key. */
    default int countRestores(int sessionId) {
        return 0;
    }

    /** Throws LogonException if {@link #countRestores} may miss a restore. Requires a key that is confirmed for logonNanos. */
    default void requireCurrentRestores(long logonNanos) throws LogonException {}

    /** Throws LogonException while a journal group may hold a pair that the catalog has lost in a restore. */
    default void requireReportedGroups() throws LogonException {}

    JournalClient getJournal();

    FixApplication createApplication(FixSession session, InboundMessage logon);
}
