package io.beacon.feed;

/** How a reader moves through a stream, which decides what is loaded or regenerated for it. */
enum ReadPattern {
    /** A subscriber reads forward. */
    SUBSCRIPTION(true, false),
    /** A gateway reads forward, and its sessions wait for the result. */
    GATEWAY_SCAN(true, true),

    /** The search for the start of a drop copy reads backward. */
    BACKWARD_SEARCH(false, false),
    /** The feed fills the newest part of a gap before anyone asks for it. */
    BACKFILL(false, false);

    private final boolean forward;
    private final boolean urgent;

    ReadPattern(boolean forward, boolean urgent) {
        this.forward = forward;
        this.urgent = urgent;
    }

    boolean isForward() {
        return forward;
    }

    boolean isUrgent() {
        return urgent;
    }
}
