package io.beacon.client;

import io.beacon.protocol.codec.OutcomeReason;

/** The pair has rejected a funds command, which changed nothing. An earlier command with the same transfer number may have been applied. */
public final class FundsRejectedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final OutcomeReason reason;

    FundsRejectedException(Report ack) {
        super(ack.entryType() + " rejected: pairId=" + ack.pairId() + ", reason=" + ack.reason());
        reason = ack.reason();
    }

    public OutcomeReason getReason() {
        return reason;
    }
}
