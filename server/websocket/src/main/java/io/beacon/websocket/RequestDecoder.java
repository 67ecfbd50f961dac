package io.beacon.websocket;

import static io.beacon.websocketprotocol.Field.API_KEY;
import static io.beacon.websocketprotocol.Field.CANCEL_ON_DISCONNECT;
import static io.beacon.websocketprotocol.Field.CLIENT_ORDER_ID;
import static io.beacon.websocketprotocol.Field.CURSORS;
import static io.beacon.websocketprotocol.Field.FIRST_UNRESOLVED_REQUEST_ID;
import static io.beacon.websocketprotocol.Field.NEW_CLIENT_ORDER_ID;
import static io.beacon.websocketprotocol.Field.ORDER_TYPE;
import static io.beacon.websocketprotocol.Field.PREVIOUS_GENERATION;
import static io.beacon.websocketprotocol.Field.PRICE;
import static io.beacon.websocketprotocol.Field.QUANTITY;
import static io.beacon.websocketprotocol.Field.REQUEST_ID;
import static io.beacon.websocketprotocol.Field.SELF_TRADE_PREVENTION;
import static io.beacon.websocketprotocol.Field.SIDE;
import static io.beacon.websocketprotocol.Field.SYMBOL;
import static io.beacon.websocketprotocol.Field.TYPE;
import static io.beacon.websocketprotocol.Field.UNRESOLVED_COUNT;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.gateway.CommandFields;
import io.beacon.gateway.LoginRequest;
import io.beacon.gateway.PairCursor;
import io.beacon.protocol.Cursors;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.Records;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.Labels;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.PairMessages;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts a parsed message to a login or a command. It checks representation; the matcher checks ranges. */
final class RequestDecoder {
    private static final int NO_PAIR_ID = -1;
    private static final int UNKNOWN_PAIR_ID = Integer.MAX_VALUE;
    private static final Set<Field> NEW_ORDER_FIELDS = EnumSet.of(
            TYPE,
            REQUEST_ID,
            SYMBOL,
            SIDE,
            ORDER_TYPE,
            SELF_TRADE_PREVENTION,
            CLIENT_ORDER_ID,
            PRICE,
            QUANTITY,
            Field.QUOTE_AMOUNT);
    private static final Set<Field> REPLACE_FIELDS =
            EnumSet.of(TYPE, REQUEST_ID, SYMBOL, CLIENT_ORDER_ID, NEW_CLIENT_ORDER_ID, PRICE, QUANTITY);
    private static final Set<Field> ORDER_REFERENCE_FIELDS = EnumSet.of(TYPE, REQUEST_ID, SYMBOL, CLIENT_ORDER_ID);
    private static final Set<Field> MASS_CANCEL_FIELDS = EnumSet.of(TYPE, REQUEST_ID, SYMBOL, SIDE);
    private static final Set<Field> ALL_PAIRS_LIST_FIELDS = EnumSet.of(TYPE, REQUEST_ID, Field.PAIR_COUNT);
    private static final Set<Field> ALL_PAIRS_CANCEL_FIELDS = EnumSet.of(TYPE, REQUEST_ID, Field.PAIR_COUNT, SIDE);
    private static final Set<Field> TIMEOUT_FIELDS = EnumSet.of(TYPE, REQUEST_ID, SYMBOL, Field.TIMEOUT_MILLIS);
    private static final Set<Field> ALL_PAIRS_TIMEOUT_FIELDS =
            EnumSet.of(TYPE, REQUEST_ID, Field.PAIR_COUNT, Field.TIMEOUT_MILLIS);
    private static final Set<Field> LOGIN_FIELDS = EnumSet.of(
            TYPE,
            API_KEY,
            CANCEL_ON_DISCONNECT,
            PREVIOUS_GENERATION,
            FIRST_UNRESOLVED_REQUEST_ID,
            UNRESOLVED_COUNT,
            CURSORS,
            Field.CURSOR_TIMESTAMPS,
            Field.REPLAY_SINCE_NANOS,
            Field.INSTANCE_ID,
            Field.ATTEMPT_NUMBER,
            Field.COMPLETE_CURSORS,
            Field.CANCEL_GRACE_MILLIS,
            Field.PAIR_COUNT);

    private final JsonInput input;
    private final PairIndex pairs;
    private final CommandFields fields = new CommandFields();

    RequestDecoder(JsonInput input, PairIndex pairs) {
        this.input = input;
        this.pairs = pairs;
    }

    LoginRequest decodeLogin() throws MessageException {
        input.requireOnlyFields(LOGIN_FIELDS);
        int generation = (int) input.getOptionalInteger(PREVIOUS_GENERATION, RequestSequences.MAX_GENERATION);
        long firstRequestId = input.getOptionalInteger(FIRST_UNRESOLVED_REQUEST_ID, RequestSequences.MAX_COUNTER);
        List<PairCursor> cursors = decodeCursors();
        return new LoginRequest(
                input.getString(API_KEY),
                input.getOptionalBoolean(CANCEL_ON_DISCONNECT),
                generation,
                RequestSequences.createRequestSequence(generation, firstRequestId),
                (int) input.getOptionalInteger(UNRESOLVED_COUNT, Integer.MAX_VALUE),
                cursors,
                input.getOptionalIdentifier(Field.REPLAY_SINCE_NANOS),
                (int) input.getOptionalInteger(Field.INSTANCE_ID, Integer.MAX_VALUE),
                (int) input.getOptionalInteger(Field.ATTEMPT_NUMBER, Integer.MAX_VALUE),
                (int) input.getOptionalInteger(Field.CANCEL_GRACE_MILLIS, Records.MAX_CANCEL_GRACE_MILLIS));
    }

    List<PairCursor> decodeCursors() throws MessageException {
        List<PairCursor> cursors = new ArrayList<>();
        Map<String, Long> timestamps = input.getCursorTimestamps();
        for (Map.Entry<String, Long> cursor : input.getCursors().entrySet()) {
            DecimalPair pair = pairs.findPair(cursor.getKey());
            cursors.add(new PairCursor(
                    // The session refuses an unknown pair. Each gets its own pairId, because cursors must not repeat
                    // one.
                    pair == null ? UNKNOWN_PAIR_ID - cursors.size() : pair.getPairId(),
                    cursor.getValue(),
                    timestamps.getOrDefault(cursor.getKey(), Cursors.NO_TIMESTAMP)));
        }
        return cursors;
    }

    /** The result is valid until the next call. accountId is the session's. */
    CommandFields decodeCommand(String type, long requestSequence, int accountId) throws MessageException {
        switch (type) {
            case "new_order" -> decodeNewOrder(beginCommand(EntryType.NEW_ORDER, requestSequence, NEW_ORDER_FIELDS));
            case "replace" -> decodeReplace(beginCommand(EntryType.REPLACE, requestSequence, REPLACE_FIELDS));
            case "cancel" -> {
                beginCommand(EntryType.CANCEL, requestSequence, ORDER_REFERENCE_FIELDS);
                fields.clientOrderId = input.getIdentifier(CLIENT_ORDER_ID);
            }
            case "mass_cancel" -> {
                beginCommand(EntryType.MASS_CANCEL, requestSequence, MASS_CANCEL_FIELDS);
                fields.side = input.getConstant(SIDE, Labels.SIDES, Side.NONE).value();
            }
            case "list_orders" -> {
                beginCommand(EntryType.LIST_ORDERS, requestSequence, ORDER_REFERENCE_FIELDS);
                fields.clientOrderId = input.getOptionalIdentifier(CLIENT_ORDER_ID);
            }
            case "cancel_all_after" -> {
                beginCommand(EntryType.CANCEL_ALL_AFTER, requestSequence, TIMEOUT_FIELDS);
                decodeTimeout();
            }
            case "query_funds" -> {
                beginCommand(EntryType.QUERY_FUNDS, requestSequence, FundsMessages.QUERY_FIELDS);
                fields.relatedId = input.hasField(Field.ACCOUNT_ID)
                        ? input.getInteger(Field.ACCOUNT_ID, Integer.MAX_VALUE)
                        : accountId;
            }
            case "grant_funds" -> decodeTransfer(EntryType.GRANT_FUNDS, requestSequence);
            case "recall_funds" -> decodeTransfer(EntryType.RECALL_FUNDS, requestSequence);
            default ->
                throw MessageException.createForField(
                        ErrorCode.INVALID_FIELD,
                        TYPE,
                        "must be one of new_order, cancel, replace, mass_cancel, cancel_all_after, list_orders, query_funds, grant_funds, recall_funds");
        }
        return fields;
    }

    /** Returns the part for pair of a message with pair_count. pair is null beyond the gateway's list. */
    CommandFields decodeCommandForPair(String type, long requestSequence, @Nullable DecimalPair pair)
            throws MessageException {
        EntryType entryType = Objects.requireNonNullElse(Labels.ENTRY_TYPES.findConstant(type), EntryType.NULL_VAL);
        input.requireOnlyFields(
                switch (entryType) {
                    case MASS_CANCEL -> ALL_PAIRS_CANCEL_FIELDS;
                    case LIST_ORDERS -> ALL_PAIRS_LIST_FIELDS;
                    case CANCEL_ALL_AFTER -> ALL_PAIRS_TIMEOUT_FIELDS;
                    default ->
                        throw MessageException.createForField(
                                ErrorCode.INVALID_FIELD,
                                TYPE,
                                "must be mass_cancel, cancel_all_after or list_orders with pair_count");
                });
        if (pair == null) {
            throw MessageException.createForField(
                    ErrorCode.UNKNOWN_PAIR, Field.PAIR_COUNT, "is above the number of pairs");
        }
        fields.reset(entryType, requestSequence, pair.getPairId());
        if (entryType == EntryType.CANCEL_ALL_AFTER) {
            decodeTimeout();
        }
        fields.side = input.getConstant(SIDE, Labels.SIDES, Side.NONE).value();
        return fields;
    }

    /** Returns a command without a pair. The session refuses it in its turn, after confirming its pairs if error depends on them. */
    CommandFields createPlaceholder(long requestSequence, MessageException error) {
        return fields.reset(
                EntryType.CANCEL, requestSequence, error.code == ErrorCode.UNKNOWN_PAIR ? UNKNOWN_PAIR_ID : NO_PAIR_ID);
    }

    private DecimalPair beginCommand(EntryType type, long requestSequence, Set<Field> typeFields)
            throws MessageException {
        input.requireOnlyFields(typeFields);
        DecimalPair pair = PairMessages.decodePair(input, pairs);
        fields.reset(type, requestSequence, pair.getPairId());
        return pair;
    }

    private void decodeNewOrder(DecimalPair pair) throws MessageException {
        OrderType orderType = input.getConstant(ORDER_TYPE, Labels.ORDER_TYPES, OrderType.GOOD_TILL_CANCELLED);
        fields.side = input.getConstant(SIDE, Labels.SIDES).value();
        fields.orderType = orderType.value();
        fields.selfTradePrevention = input.getConstant(
                        SELF_TRADE_PREVENTION, Labels.SELF_TRADE_PREVENTIONS, SelfTradePrevention.CANCEL_TAKER)
                .value();
        fields.clientOrderId = input.getIdentifier(CLIENT_ORDER_ID);
        if (OrderTerms.usesQuoteAmount(orderType)) {
            fields.relatedId = input.getDecimal(Field.QUOTE_AMOUNT, pair.createQuoteUnit());
        } else if (input.hasField(Field.QUOTE_AMOUNT)) {
            throw MessageException.createForField(
                    ErrorCode.INVALID_FIELD, Field.QUOTE_AMOUNT, "needs the order_type quote_market");
        }
        fields.price = OrderTerms.isUnpriced(orderType)
                ? input.getOptionalDecimal(PRICE, pair.tick())
                : input.getDecimal(PRICE, pair.tick());
        fields.quantity = input.getDecimal(QUANTITY, pair.lot());
    }

    private void decodeTimeout() throws MessageException {
        fields.quantity = input.getInteger(Field.TIMEOUT_MILLIS, Records.MAX_CANCEL_ALL_AFTER_MILLIS);
    }

    private void decodeTransfer(EntryType type, long requestSequence) throws MessageException {
        FundsMessages.decodeTransfer(input, beginCommand(type, requestSequence, FundsMessages.TRANSFER_FIELDS), fields);
    }

    private void decodeReplace(DecimalPair pair) throws MessageException {
        fields.clientOrderId = input.getIdentifier(CLIENT_ORDER_ID);
        fields.relatedId = input.getOptionalIdentifier(NEW_CLIENT_ORDER_ID);
        fields.price = input.getDecimal(PRICE, pair.tick());
        fields.quantity = input.getDecimal(QUANTITY, pair.lot());
    }
}
