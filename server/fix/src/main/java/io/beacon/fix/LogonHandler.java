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

    /** Returns the sessionId. */
    int authenticateLogon(InboundMessage logon) throws LogonException;

    JournalClient getJournal();

    FixApplication createApplication(FixSession session, InboundMessage logon);
}
