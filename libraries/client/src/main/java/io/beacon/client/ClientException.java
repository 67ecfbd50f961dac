package io.beacon.client;

import io.beacon.protocol.codec.DisconnectReason;
import org.jspecify.annotations.Nullable;

/** A session or subscription has ended or could not start. As the result of a command: its status is unknown. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final @Nullable DisconnectReason feedReason;

    ClientException(String message) {
        this(message, null);
    }

    ClientException(String message, @Nullable DisconnectReason feedReason) {
        super(message);
        this.feedReason = feedReason;
    }

    /** Returns whether a feed refused a position because a restore or an accepted loss may have discarded its history. */
    public boolean isHistoryDiscarded() {
        return feedReason == DisconnectReason.UNAVAILABLE;
    }
}
