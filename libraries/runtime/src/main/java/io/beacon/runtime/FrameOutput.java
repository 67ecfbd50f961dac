package io.beacon.runtime;

import org.agrona.DirectBuffer;

/** The sending half of a connection or of a pipe between two threads. Sending copies the bytes and never blocks. */
public interface FrameOutput {
    /** Sends the first length bytes of message as one frame. */
    default void send(DirectBuffer message, int length) {
        send(message, length, message, 0, 0);
    }

    /** Sends the first length bytes of message, followed by a payload, as one frame. */
    void send(DirectBuffer message, int length, DirectBuffer payload, int payloadOffset, int payloadLength);

    /**
     * Declares whether the following frames respond to no request of the peer. On a machine that is over its packet budget,
     * such frames wait, and leave with the next response.
     */
    default void setUnsolicited(boolean unsolicited) {}

    /** Writes queued frames now instead of after the current round of pollers. */
    void flush();

    /** Returns the bytes sent and not yet accepted by the operating system or passed to the other thread. */
    long getQueuedBytes();
}
