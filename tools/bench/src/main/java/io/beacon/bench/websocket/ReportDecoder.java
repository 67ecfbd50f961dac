package io.beacon.bench.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.ExecutionReportEncoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeEncoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Placement;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.PairMessages;

/** Converts a parsed report to the ExecutionReport of the binary protocol. */
final class ReportDecoder {
    private final JsonInput input;
    private final PairIndex pairs;
    private final ExecutionReportEncoder report = new ExecutionReportEncoder();

    ReportDecoder(JsonInput input, PairIndex pairs) {
        this.input = input;
        this.pairs = pairs;
    }

    /** Returns 0 for a message that is not a result. */
    long decodeRequestSequence() throws MessageException {
        return RequestSequences.createRequestSequence(
                (int) input.getOptionalInteger(Field.GENERATION, RequestSequences.MAX_GENERATION),
                input.getOptionalInteger(Field.REQUEST_ID, RequestSequences.MAX_COUNTER));
    }

    BooleanType decodeBoolean(Field field) throws MessageException {
        return input.getOptionalBoolean(field) ? BooleanType.TRUE : BooleanType.FALSE;
    }

    void decodeReport(OutcomeType type, int sessionId, int accountId, MessageBuffer destination)
            throws MessageException {
        DecimalPair pair = PairMessages.decodePair(input, pairs);
        OutcomeEncoder outcome = destination
                .beginMessage(report)
                .pairId(pair.getPairId())
                .partitionId((int) input.getInteger(Field.PARTITION_ID, Integer.MAX_VALUE))
                .epoch(parseEpoch(input.getString(Field.EPOCH)))
                .outcome();
        Field reasonField = type == OutcomeType.REJECTED ? Field.CODE : Field.REASON;
        outcome.entryType(input.getConstant(Field.COMMAND, Labels.ENTRY_TYPES))
                .side(input.getConstant(Field.SIDE, Labels.SIDES, Side.NONE))
                .orderType(input.getConstant(Field.ORDER_TYPE, Labels.ORDER_TYPES, OrderType.NONE))
                .selfTradePrevention(input.getConstant(
                        Field.SELF_TRADE_PREVENTION, Labels.SELF_TRADE_PREVENTIONS, SelfTradePrevention.CANCEL_TAKER))
                .cancelOnDisconnect(decodeBoolean(Field.CANCEL_ON_DISCONNECT))
                .outcomeType(type)
                .reason(input.getConstant(reasonField, Labels.OUTCOME_REASONS, OutcomeReason.NONE))
                .placement(input.getOptionalBoolean(Field.RESTING) ? Placement.RESTING : Placement.NONE)
                .gatewayId((int) input.getInteger(Field.GATEWAY_ID, Integer.MAX_VALUE))
                .sessionId(sessionId)
                .accountId(accountId)
                .requestSequence(
                        input.hasField(Field.FEE)
                                ? input.getDecimal(
                                        Field.FEE, pair.getFeeUnit(input.getConstant(Field.SIDE, Labels.SIDES)))
                                : decodeRequestSequence())
                .clientOrderId(input.getOptionalIdentifier(Field.CLIENT_ORDER_ID))
                .price(input.getOptionalDecimal(Field.PRICE, pair.tick()))
                .quantity(input.getOptionalDecimal(Field.QUANTITY, pair.lot()))
                .relatedId(input.getOptionalIdentifier(Field.getRelatedIdField(type)))
                .timestampNanos(input.getIdentifier(Field.TIMESTAMP_NANOS))
                .sequence(input.getInteger(Field.SEQUENCE, JsonInput.MAX_SAFE_INTEGER))
                .entrySequence(input.getInteger(Field.ENTRY_SEQUENCE, JsonInput.MAX_SAFE_INTEGER))
                .previousSessionSequence(input.getInteger(Field.PREVIOUS_SEQUENCE, JsonInput.MAX_SAFE_INTEGER))
                .orderId(input.getOptionalIdentifier(Field.ORDER_ID))
                .remainingQuantity(
                        input.hasField(Field.ORDER_COUNT)
                                ? input.getInteger(Field.ORDER_COUNT, JsonInput.MAX_SAFE_INTEGER)
                                : input.getOptionalDecimal(Field.REMAINING_QUANTITY, pair.lot()))
                .filledQuantity(input.getOptionalDecimal(Field.FILLED_QUANTITY, pair.lot()));
    }

    private static long parseEpoch(String text) {
        int pointIndex = text.indexOf('.');
        return Epochs.createEpoch(
                Integer.parseInt(text, 0, pointIndex, 10), Integer.parseInt(text, pointIndex + 1, text.length(), 10));
    }
}
