package io.beacon.client;

import io.beacon.protocol.codec.RefusalReason;

/** A command was not sequenced and never will be, so sending it again cannot duplicate it. */
public final class CommandRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final RefusalReason reason;
    private final boolean retryable;

    CommandRefusedException(RefusalReason reason, boolean retryable, String cause) {
        // Refusals come in large numbers under overload, and their stack trace would show only the I/O thread.
        super("command refused: reason=" + reason + ", retryable=" + retryable + ": " + cause, null, false, false);
        this.reason = reason;
        this.retryable = retryable;
    }

    public RefusalReason getReason() {
        return reason;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
