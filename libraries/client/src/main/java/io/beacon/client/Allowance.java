package io.beacon.client;

/**
 * An account's funds on one pair, in lots and quote units.
 *
 * @param lastTransferNumber that of the last transfer that the account has issued there, or 0
 * @param unreconciledGeneration the history generation that the pair waits to be reconciled for, or 0
 */
public record Allowance(
        int accountId,
        long freeBase,
        long reservedBase,
        long freeQuote,
        long reservedQuote,
        long lastTransferNumber,
        long unreconciledGeneration) {
    static Allowance copyAck(Report ack) {
        return new Allowance(
                (int) ack.relatedId(),
                ack.quantity(),
                ack.filledQuantity(),
                ack.price(),
                ack.remainingQuantity(),
                ack.clientOrderId(),
                ack.orderId());
    }
}
