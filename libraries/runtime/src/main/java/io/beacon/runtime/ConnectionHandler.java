package io.beacon.runtime;

import org.agrona.DirectBuffer;

/** Receives the events of a connection, on its environment's thread. */
public interface ConnectionHandler {
    default void onOpen(Connection connection) {}

    /** The buffer is valid only during the call. */
    void onFrame(Connection connection, DirectBuffer buffer, int offset, int length);

    /** Returns the memory that this handler holds for incomplete input. It is charged after each read of a client. */
    default long getBufferedBytes() {
        return 0;
    }

    /** Called once after onOpen, whichever side closed. */
    default void onClose(Connection connection) {}

    default void onConnectFailed() {}

    /**
     * Precedes onConnectFailed or onClose of an outgoing connection if TLS or link authentication failed.
     *
     * @param permanent whether another attempt will fail too, unless a certificate or the configuration changes
     */
    default void onHandshakeFailed(String cause, boolean permanent) {}

    /** Returns whether the caller has stopped waiting for an outgoing connection. One that has not started yet then fails without a socket. */
    default boolean isConnectAbandoned() {
        return false;
    }
}
