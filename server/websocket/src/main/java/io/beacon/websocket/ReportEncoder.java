package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.protocol.Continuations;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Fees;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.Records;
import io.beacon.protocol.Rejections;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes acks, order reports and refusals. A report has all of its outcome except the recipient's own session and
 * account, so the load generator can restore the outcome's bytes, and the history checker verifies this protocol too.
 */
public final class ReportEncoder {
    private final JsonOutput output;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    public ReportEncoder(JsonOutput output) {
        this.output = output;
    }

    public JsonOutput writeReport(DecimalPair pair, int partitionId, long epoch, DirectBuffer buffer, int offset) {
        OutcomeType type = outcome.wrap(buffer, offset).outcomeType();
        boolean ack = type == OutcomeType.ACCEPTED || type == OutcomeType.REJECTED;
        output.beginMessage(Labels.OUTCOME_TYPES.getLabel(type.value()).getValue());
        if (ack) {
            writeRequestId(outcome.requestSequence());
        }
        output.writeLabel(Field.COMMAND, Labels.ENTRY_TYPES.getLabel(outcome.entryTypeRaw()))
                .writeString(Field.SYMBOL, pair.getSymbol());
        if (type == OutcomeType.REJECTED) {
            writeRejection(outcome.reason());
        } else if (outcome.reason() != OutcomeReason.NONE) {
            output.writeLabel(Field.REASON, Labels.OUTCOME_REASONS.getLabel(outcome.reasonRaw()));
        }
        if (Records.isFundsCommand(outcome.entryTypeRaw())) {
            FundsMessages.writeAck(output, pair, outcome);
        } else if (outcome.entryType() == EntryType.CANCEL_ALL_AFTER) {
            output.writeInteger(Field.TIMEOUT_MILLIS, outcome.quantity());
        } else {
            writeOrderFields(pair, type, ack);
        }
        if (Continuations.hasCancelOnDisconnect(outcome)) {
            output.writeBoolean(Field.CANCEL_ON_DISCONNECT, true);
        }
        return output.writeInteger(Field.SEQUENCE, outcome.sequence())
                .writeInteger(Field.PREVIOUS_SEQUENCE, outcome.previousSessionSequence())
                .writeInteger(Field.ENTRY_SEQUENCE, outcome.entrySequence())
                .writeIdentifier(Field.TIMESTAMP_NANOS, outcome.timestampNanos())
                .writeString(Field.EPOCH, Epochs.formatEpoch(epoch))
                .writeInteger(Field.PARTITION_ID, partitionId)
                .writeInteger(Field.GATEWAY_ID, outcome.gatewayId());
    }

    JsonOutput writeRefusal(long requestSequence, RefusalReason reason, boolean retryable) {
        String message =
                switch (reason) {
                    case OVERLOADED -> "the pair has no capacity or no memory for the command";
                    case PAIR_UNAVAILABLE -> "the command waited too long for an owner of its pair";
                    case NOT_SEQUENCED -> "the command did not reach its pair before the connection ended";
                    case RATE_LIMIT -> "the session is above max_orders_per_second";
                    case ACCOUNT_DISABLED ->
                        "the account is disabled, and may only cancel, list orders and query funds";
                    case NOT_PERMITTED -> "this kind of key cannot send the command, or the upgrade is not finalized";
                    default -> "the command was not sequenced";
                };
        return beginRefusal(requestSequence).writeError(Labels.formatLabel(reason), retryable, null, message);
    }

    JsonOutput beginRefusal(long requestSequence) {
        output.beginMessage("refused");
        writeRequestId(requestSequence);
        return output;
    }

    private void writeRequestId(long requestSequence) {
        output.writeInteger(Field.REQUEST_ID, RequestSequences.getCounter(requestSequence))
                .writeInteger(Field.GENERATION, RequestSequences.getGeneration(requestSequence));
    }

    private void writeOrderFields(DecimalPair pair, OutcomeType type, boolean ack) {
        output.writeOptionalIdentifier(Field.ORDER_ID, outcome.orderId());
        output.writeOptionalIdentifier(Field.CLIENT_ORDER_ID, outcome.clientOrderId());
        if (ack && OrderTerms.usesQuoteAmount(outcome.orderType())) {
            output.writeString(Field.QUOTE_AMOUNT, pair.createQuoteUnit().formatCount(outcome.relatedId()));
        } else if (ack
                && outcome.relatedId() != 0
                && (outcome.entryType() == EntryType.MASS_CANCEL || outcome.entryType() == EntryType.LIST_ORDERS)) {
            output.writeInteger(Field.PAIR_COUNT, outcome.relatedId());
        } else if (!ack || outcome.entryType() == EntryType.REPLACE) {
            output.writeOptionalIdentifier(Field.getRelatedIdField(type), outcome.relatedId());
        }
        if (outcome.sideRaw() != 0) {
            output.writeLabel(Field.SIDE, Labels.SIDES.getLabel(outcome.sideRaw()));
        }
        if (outcome.orderTypeRaw() != 0) {
            output.writeLabel(Field.ORDER_TYPE, Labels.ORDER_TYPES.getLabel(outcome.orderTypeRaw()))
                    .writeLabel(
                            Field.SELF_TRADE_PREVENTION,
                            Labels.SELF_TRADE_PREVENTIONS.getLabel(outcome.selfTradePreventionRaw()));
        }
        if (outcome.price() != 0) {
            output.writeString(Field.PRICE, pair.tick().formatCount(outcome.price()));
        }
        if (outcome.quantity() != 0) {
            output.writeString(Field.QUANTITY, pair.lot().formatCount(outcome.quantity()));
        }
        if (type == OutcomeType.FILL && Fees.getFee(outcome) != 0) {
            output.writeString(Field.FEE, pair.getFeeUnit(outcome.side()).formatCount(Fees.getFee(outcome)));
        }
        if (ack && outcome.entryType() == EntryType.LIST_ORDERS) {
            output.writeInteger(Field.ORDER_COUNT, outcome.remainingQuantity());
        } else if (type != OutcomeType.REJECTED && outcome.orderId() != 0) {
            output.writeString(Field.REMAINING_QUANTITY, pair.lot().formatCount(outcome.remainingQuantity()))
                    .writeString(Field.FILLED_QUANTITY, pair.lot().formatCount(outcome.filledQuantity()))
                    .writeBoolean(Field.RESTING, outcome.placement() == Placement.RESTING);
        }
    }

    private void writeRejection(OutcomeReason reason) {
        Field newIdField = outcome.entryType() == EntryType.REPLACE && outcome.relatedId() != 0
                ? Field.NEW_CLIENT_ORDER_ID
                : Field.CLIENT_ORDER_ID;
        switch (reason) {
            case PAIR_NOT_CONFIGURED -> writeError(Field.SYMBOL, "is not open for trading yet");
            case PAIR_HALTED -> writeError(Field.SYMBOL, "is halted");
            case PAIR_CANCEL_ONLY -> writeError(Field.SYMBOL, "accepts only cancels");
            case PAIR_AUCTION ->
                writeError(Field.ORDER_TYPE, "must be good_till_cancelled or post_only during an auction");
            case PAIR_UNCROSSING -> writeError(Field.SYMBOL, "is executing the trades of its auction");
            case INVALID_TIMEOUT ->
                writeError(Field.TIMEOUT_MILLIS, "must be from 0 to " + Records.MAX_CANCEL_ALL_AFTER_MILLIS);
            case PAIR_DELISTED -> writeError(Field.SYMBOL, "is delisted");
            case ACCOUNT_DISABLED -> writeError(null, "the account is disabled");
            case PRICE_BAND -> writeError(null, "the best opposite price is outside the pair's price band");
            case PRICE_INCREMENT -> writeError(Field.PRICE, "must be a multiple of price_increment");
            case QUANTITY_INCREMENT -> writeError(Field.QUANTITY, "must be a multiple of quantity_increment");
            case REPORTS_PENDING -> writeError(null, "the account's last list or mass cancel is still being reported");
            case INVALID_SIDE -> writeError(Field.SIDE, "is not valid");
            case INVALID_ORDER_TYPE -> writeError(Field.ORDER_TYPE, "is not valid");
            case INVALID_SELF_TRADE_PREVENTION -> writeError(Field.SELF_TRADE_PREVENTION, "is not valid");
            case INVALID_CLIENT_ORDER_ID -> writeError(newIdField, "must be positive");
            case INVALID_PRICE ->
                writeError(Field.PRICE, "must be from tick_size to max_price, or absent in a market order");
            case INVALID_QUANTITY -> writeError(Field.QUANTITY, "must be from min_quantity to max_quantity");
            case NOTIONAL_OVERFLOW -> writeError(Field.QUANTITY, "in lots times price in ticks must be below 2^63");
            case DUPLICATE_CLIENT_ORDER_ID -> writeError(newIdField, "is that of another open order");
            case UNKNOWN_ORDER -> writeError(Field.CLIENT_ORDER_ID, "is not that of an open order");
            case QUANTITY_NOT_ABOVE_FILLED -> writeError(Field.QUANTITY, "must be above the filled quantity");
            case POST_ONLY_WOULD_TRADE -> writeError(Field.PRICE, "would make a post_only order trade");
            case ACCOUNT_ORDER_LIMIT -> writeError(null, "the account has its limit of open orders on the pair");
            case INSUFFICIENT_FUNDS -> writeError(null, "the account's free funds on the pair do not cover the order");
            case MIN_NOTIONAL -> writeError(null, "the order's quote amount is below min_notional");
            case INVALID_AMOUNT -> writeError(null, "an amount must be positive");
            case INVALID_ACCOUNT -> writeError(Field.ACCOUNT_ID, "must be positive");
            case FUNDS_CHECK_OFF -> writeError(Field.SYMBOL, "has no funds check");
            case FUNDS_NOT_RECONCILED -> writeError(Field.SYMBOL, "waits for the venue to reconcile its funds");
            case FUNDS_OVERFLOW -> writeError(null, "the pair would hold more than 2^63 - 1 units of an asset");
            case INVALID_TRANSFER_NUMBER -> writeError(Field.TRANSFER_NUMBER, "must follow the issuer's last one");
            case TRANSFER_EXPIRED -> writeError(Field.TRANSFER_NUMBER, "was used, and its result is no longer stored");
            case TRANSFER_MISMATCH -> writeError(Field.TRANSFER_NUMBER, "was used with other contents");
            case BOOK_FULL -> writeError(null, "the book has its limit of resting orders");
            default -> writeError(null, "the matcher rejected the command");
        }
    }

    private void writeError(@Nullable Field field, String text) {
        output.writeError(
                Labels.OUTCOME_REASONS.getLabel(outcome.reasonRaw()).getValue(),
                Rejections.isRetryable(outcome.reason()),
                field == null ? null : field.label,
                field == null ? text : field.label + " " + text);
    }
}
