package io.beacon.client;

/**
 * An accepted transfer. A recall moves less than it requests if less is free.
 *
 * @param repeated whether an earlier command with this number has moved the amounts
 */
public record TransferResult(long baseAmount, long quoteAmount, boolean repeated) {
    static TransferResult copyAck(Report ack) {
        return new TransferResult(ack.filledQuantity(), ack.remainingQuantity(), ack.orderId() != ack.entrySequence());
    }
}
