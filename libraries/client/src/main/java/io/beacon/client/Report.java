package io.beacon.client;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.Side;

/**
 * An immutable copy of an outcome, whose fields docs/matching-rules.md defines. Prices are in ticks and quantities in
 * lots.
 *
 * @param partitionId the partition that emitted the outcome, in epoch
 * @param sequence the position in the pair's outcome stream
 * @param entrySequence the position of the causing command in the pair's journal
 */
public record Report(
        int pairId,
        int partitionId,
        long epoch,
        long sequence,
        long entrySequence,
        long timestampNanos,
        OutcomeType outcomeType,
        OutcomeReason reason,
        EntryType entryType,
        int sessionId,
        int accountId,
        long requestSequence,
        long orderId,
        long clientOrderId,
        long relatedId,
        Side side,
        OrderType orderType,
        Placement placement,
        long price,
        long quantity,
        long remainingQuantity,
        long filledQuantity) {

    static Report copyOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        return new Report(
                pairId,
                partitionId,
                epoch,
                outcome.sequence(),
                outcome.entrySequence(),
                outcome.timestampNanos(),
                outcome.outcomeType(),
                outcome.reason(),
                outcome.entryType(),
                outcome.sessionId(),
                outcome.accountId(),
                outcome.requestSequence(),
                outcome.orderId(),
                outcome.clientOrderId(),
                outcome.relatedId(),
                outcome.side(),
                outcome.orderType(),
                outcome.placement(),
                outcome.price(),
                outcome.quantity(),
                outcome.remainingQuantity(),
                outcome.filledQuantity());
    }

    /** Returns whether this is the ack of a command that took effect. */
    public boolean isAccepted() {
        return outcomeType == OutcomeType.ACCEPTED;
    }
}
