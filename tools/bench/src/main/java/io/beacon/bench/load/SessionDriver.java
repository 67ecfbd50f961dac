package io.beacon.bench.load;

import io.beacon.runtime.Address;

/**
 * The client of one protocol behind a {@link LoadSession}. It reconnects by itself, records its logins and commands in
 * the history, and passes results and reports to the session. Used only on the environment's thread.
 */
interface SessionDriver {
    void start();

    boolean isLoggedIn();

    /** Returns the gateway of the current login. */
    Address getGatewayAddress();

    boolean canSend();

    /** Requires {@link #canSend}. */
    void sendCommand(int pairId, Command command);

    /** Closes the current connection and continues on the next gateway. */
    void reconnect();

    void setReadPaused(boolean paused);

    void close();
}
