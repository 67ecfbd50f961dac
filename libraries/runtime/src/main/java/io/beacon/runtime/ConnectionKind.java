package io.beacon.runtime;

/** Who is at the other end of a connection. */
public enum ConnectionKind {
    /** Another node. The transport exchanges keepalives and closes a connection that is silent for 3 seconds. */
    INTERNAL(16 << 20),
    /** A trader or subscriber, whose input is untrusted. The application protocol detects silence. */
    CLIENT(256 << 10),
    /** A gateway or feed, at the client's end of a CLIENT connection. The limit admits the longest list of pairs. */
    SERVER(2 << 20),
    /** As CLIENT, for a protocol with its own framing: there is no length prefix, and a frame is any run of bytes. */
    CLIENT_STREAM(256 << 10);

    private final int maxFrameLength;

    ConnectionKind(int maxFrameLength) {
        this.maxFrameLength = maxFrameLength;
    }

    /** A longer frame closes the connection. */
    public int getMaxFrameLength() {
        return maxFrameLength;
    }
}
