package io.beacon.client;

import io.beacon.protocol.ConfigurationFields;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.EpochEntryDecoder;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.FundsRulesEntryDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.RulesEntryDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StatusEntryDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable copy of an outcome, whose fields docs/matching-rules.md defines. Prices are in ticks and quantities in
 * lots.
 *
 * @param partitionId the partition that emitted the outcome, in epoch
 * @param sequence the position in the pair's outcome stream
 * @param entrySequence the position of the causing command in the pair's journal
 * @param pairEvent the content of an entry about the whole pair, whose session and order fields are 0 or NONE
 * @param clientOrderText the text of clientOrderId in a session's report, or empty
 * @param newClientOrderText the text of relatedId in the ack of a REPLACE, or empty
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
        long filledQuantity,
        @Nullable PairEvent pairEvent,
        String clientOrderText,
        String newClientOrderText) {
    private static final OutcomeDecoder EMPTY_OUTCOME =
            new OutcomeDecoder().wrap(new UnsafeBuffer(new byte[OutcomeDecoder.ENCODED_LENGTH]), 0);

    /** Creates a report without texts. */
    public Report(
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
            long filledQuantity,
            @Nullable PairEvent pairEvent) {
        this(
                pairId,
                partitionId,
                epoch,
                sequence,
                entrySequence,
                timestampNanos,
                outcomeType,
                reason,
                entryType,
                sessionId,
                accountId,
                requestSequence,
                orderId,
                clientOrderId,
                relatedId,
                side,
                orderType,
                placement,
                price,
                quantity,
                remainingQuantity,
                filledQuantity,
                pairEvent,
                "",
                "");
    }

    /** Copies a message that a {@link SessionListener} has received. It consumes the message's texts. */
    public static Report copyMessage(ExecutionReportDecoder message) {
        OutcomeDecoder outcome = message.outcome();
        boolean hasTexts = Continuations.readDistance(outcome.buffer(), outcome.offset()) > 0;
        String text = hasTexts ? message.clientOrderText() : "";
        String newText = hasTexts ? message.newClientOrderText() : "";
        return copyOutcome(message.pairId(), message.partitionId(), message.epoch(), outcome, text, newText);
    }

    static Report copyOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        return copyOutcome(pairId, partitionId, epoch, outcome, "", "");
    }

    private static Report copyOutcome(
            int pairId, int partitionId, long epoch, OutcomeDecoder outcome, String text, String newText) {
        PairEvent pairEvent = decodePairEvent(outcome);
        // A pair event occupies the bytes of the session and order fields.
        OutcomeDecoder fields = pairEvent == null ? outcome : EMPTY_OUTCOME;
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
                fields.sessionId(),
                fields.accountId(),
                fields.requestSequence(),
                fields.orderId(),
                fields.clientOrderId(),
                fields.relatedId(),
                fields.side(),
                fields.orderType(),
                fields.placement(),
                fields.price(),
                fields.quantity(),
                fields.remainingQuantity(),
                fields.filledQuantity(),
                pairEvent,
                text,
                newText);
    }

    private static @Nullable PairEvent decodePairEvent(OutcomeDecoder outcome) {
        if (outcome.outcomeType() != OutcomeType.CONTROL) {
            return null;
        }
        return switch (outcome.entryType()) {
            case TRADING_STATUS ->
                new PairEvent.StatusChange(new StatusEntryDecoder()
                        .wrap(outcome.buffer(), outcome.offset())
                        .tradingStatus());
            case TRADING_RULES -> {
                RulesEntryDecoder entry = new RulesEntryDecoder().wrap(outcome.buffer(), outcome.offset());
                yield new PairEvent.Rules(
                        entry.priceIncrement(), entry.quantityIncrement(), entry.priceBandBasisPoints());
            }
            case FUNDS_RULES -> {
                FundsRulesEntryDecoder entry = new FundsRulesEntryDecoder().wrap(outcome.buffer(), outcome.offset());
                yield new PairEvent.FundsRules(
                        entry.fundsCheck() == BooleanType.TRUE,
                        entry.makerFeePpm(),
                        entry.takerFeePpm(),
                        entry.minNotional());
            }
            case EPOCH_START, SEAL -> {
                EpochEntryDecoder entry = new EpochEntryDecoder().wrap(outcome.buffer(), outcome.offset());
                yield new PairEvent.OwnerChange(entry.epoch(), entry.partitionId());
            }
            case PAIR_CONFIGURATION ->
                new PairEvent.Configuration(ConfigurationFields.decodeEntry(outcome.buffer(), outcome.offset()));
            default -> null;
        };
    }

    /** Returns whether this is the ack of a command that took effect. */
    public boolean isAccepted() {
        return outcomeType == OutcomeType.ACCEPTED;
    }

    /** Returns the fee of a FILL, in lots for a buy and in quote units for a sell. It is 0 for any other outcome. */
    public long getFee() {
        return outcomeType == OutcomeType.FILL ? requestSequence : 0;
    }
}
