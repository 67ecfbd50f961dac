package io.beacon.protocol;

import io.beacon.protocol.codec.OutcomeReason;

/** Classifies the reasons of rejected commands for the client protocols. */
public final class Rejections {
    private Rejections() {}

    /** Returns whether reason is a temporary state of the pair or the account, after which the same command can succeed. */
    public static boolean isRetryable(OutcomeReason reason) {
        return switch (reason) {
            case PAIR_NOT_CONFIGURED,
                    PAIR_HALTED,
                    PAIR_CANCEL_ONLY,
                    PAIR_AUCTION,
                    PAIR_UNCROSSING,
                    REPORTS_PENDING,
                    ACCOUNT_ORDER_LIMIT,
                    BOOK_FULL,
                    FUNDS_NOT_RECONCILED -> true;
            default -> false;
        };
    }
}
