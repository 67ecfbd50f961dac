package io.beacon.fix;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairIndex;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.InboundMessage;
import io.beacon.fixprotocol.QuickFixSessions;
import io.beacon.protocol.OrderTerms;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.RefusalReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import quickfix.Field;
import quickfix.UnsupportedMessageType;
import quickfix.field.Account;
import quickfix.field.CashOrderQty;
import quickfix.field.ClOrdID;
import quickfix.field.CollInquiryID;
import quickfix.field.DeliverToCompID;
import quickfix.field.ExecInst;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassStatusReqID;
import quickfix.field.MassStatusReqType;
import quickfix.field.MsgType;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.SecurityListRequestType;
import quickfix.field.SecurityReqID;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;

/** Turns application messages that passed the dictionary's validation into requests. It changes no state. */
final class RequestParser {
    private static final class InvalidRequestException extends Exception {
        private static final long serialVersionUID = 1;

        private final String code;

        InvalidRequestException(String code, String detail) {
            super(detail, null, false, false);
            this.code = code;
        }
    }

    private static final int MAX_ID_LENGTH = 64;
    private static final Failure MISSING_PAIRS = new Failure(
            RefusalReason.PAIR_UNAVAILABLE.name(), true, "the gateway has not received the newest list of pairs");

    /** The dictionary determines which of these a message type can have. */
    private static final Set<Integer> INTERPRETED_TAGS = Set.of(
            CashOrderQty.FIELD,
            ClOrdID.FIELD,
            CollInquiryID.FIELD,
            ExecInst.FIELD,
            MassCancelRequestType.FIELD,
            MassStatusReqID.FIELD,
            MassStatusReqType.FIELD,
            OrderID.FIELD,
            OrderQty.FIELD,
            OrdType.FIELD,
            OrigClOrdID.FIELD,
            Price.FIELD,
            SecurityListRequestType.FIELD,
            SecurityReqID.FIELD,
            quickfix.field.Side.FIELD,
            Symbol.FIELD,
            TimeInForce.FIELD);

    private final FixSession session;
    private final PairIndex pairs;
    private final FixSettings settings;
    private final TradingState state;
    private final IgnoredFields ignoredFields;
    private final BooleanSupplier hasEveryPair;

    RequestParser(
            FixSession session,
            int accountId,
            PairIndex pairs,
            FixSettings settings,
            TradingState state,
            BooleanSupplier hasEveryPair) {
        this.hasEveryPair = hasEveryPair;
        this.session = session;
        this.pairs = pairs;
        this.settings = settings;
        this.state = state;
        ignoredFields = new IgnoredFields(accountId, settings.compId());
    }

    /** Returns one request, or for a mass cancel of all orders one per pair. */
    List<Request> parseMessage(InboundMessage message) throws UnsupportedMessageType {
        Request request = createRequest(message);
        try {
            if (request.type == Request.STATUS) {
                parseStatusRequest(request, message);
            } else if (request.isListRequest()) {
                parseListRequest(request, message);
            } else if (request.type == Request.QUERY_FUNDS) {
                checkIgnoredFields(request, message);
                parseSymbol(request);
            } else if (checkClOrdId(request, message)) {
                checkIgnoredFields(request, message);
                switch (request.type) {
                    case Request.NEW_ORDER -> parseNewOrder(request, message);
                    case Request.CANCEL -> parseTarget(request, message);
                    case Request.REPLACE -> parseReplace(request, message);
                    default -> {
                        return parseMassCancel(request, message);
                    }
                }
            }
        } catch (InvalidRequestException e) {
            boolean retryable = e.code.equals(Failure.MEMORY_LIMIT) || e.code.equals(MISSING_PAIRS.code());
            request.failure = new Failure(e.code, retryable, String.valueOf(e.getMessage()));
            request.quantityText = getBoundedValue(message, OrderQty.FIELD);
            request.priceText = getBoundedValue(message, Price.FIELD);
        }
        return List.of(request);
    }

    private Request createRequest(InboundMessage message) throws UnsupportedMessageType {
        Request request = new Request(
                switch (message.getType()) {
                    case "D", "F", "G", "H", "x" -> message.getType().charAt(0);
                    case MsgType.ORDER_MASS_CANCEL_REQUEST ->
                        message.hasTag(CustomTags.CANCEL_ALL_AFTER_MILLIS)
                                ? Request.CANCEL_ALL_AFTER
                                : Request.MASS_CANCEL;
                    case MsgType.COLLATERAL_INQUIRY -> Request.QUERY_FUNDS;
                    case MsgType.ORDER_MASS_STATUS_REQUEST -> Request.MASS_STATUS;
                    default -> throw new UnsupportedMessageType();
                });
        request.account = getBoundedValue(message, Account.FIELD);
        request.clOrdId = getBoundedValue(message, ClOrdID.FIELD);
        request.origClOrdId = getBoundedValue(message, OrigClOrdID.FIELD);
        request.symbol = getBoundedValue(message, Symbol.FIELD);
        request.sideText = message.getValue(quickfix.field.Side.FIELD);
        request.qualifier = getBoundedValue(
                message,
                switch (request.type) {
                    case Request.STATUS -> OrdStatusReqID.FIELD;
                    case Request.MASS_STATUS -> MassStatusReqID.FIELD;
                    case Request.SECURITY_LIST -> SecurityReqID.FIELD;
                    case Request.QUERY_FUNDS -> CollInquiryID.FIELD;
                    default -> MassCancelRequestType.FIELD;
                });
        return request;
    }

    /** Bounds the memory of a request that waits for its answer. A truncated value is too long to be valid. */
    private static String getBoundedValue(InboundMessage message, int tag) {
        String value = message.getValue(tag);
        return value.length() > 2 * MAX_ID_LENGTH ? value.substring(0, 2 * MAX_ID_LENGTH) : value;
    }

    /** Returns false if the request repeats a known one, and is answered with its order's status. */
    private boolean checkClOrdId(Request request, InboundMessage message) throws InvalidRequestException {
        boolean possibleResend = message.getHeaderValue(PossResend.FIELD).equals("Y");
        if (state.orders.containsId(request.clOrdId)) {
            request.statusRequested =
                    (possibleResend || message.getHeaderValue(PossDupFlag.FIELD).equals("Y"))
                            && state.orders.findById(request.clOrdId) != null;
            if (request.statusRequested) {
                return false;
            }
            throw new InvalidRequestException(Failure.DUPLICATE_CL_ORD_ID, "ClOrdID (11) was used before");
        }
        if (request.clOrdId.length() > MAX_ID_LENGTH) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE, "ClOrdID (11) is longer than " + MAX_ID_LENGTH + " characters");
        }
        // A PossDupFlag needs no such check: its sequence number shows that the session never processed it.
        if (possibleResend && session.getHistory().rolledBack()) {
            throw new InvalidRequestException(
                    "UNVERIFIABLE_RESEND",
                    "this copy was not executed; a restore or an accepted loss may have removed the first one from the session's log");
        }
        if (possibleResend && state.orders.retiredIds.hasForgottenIds()) {
            throw new InvalidRequestException(
                    "UNVERIFIABLE_RESEND",
                    "this copy was not executed; ClOrdID (11) is neither open nor among the last "
                            + settings.retainedIdCount() + " closed ones");
        }
        request.reservesClOrdId = true;
        return true;
    }

    private void parseStatusRequest(Request request, InboundMessage message) throws InvalidRequestException {
        Order order = state.orders.findById(request.clOrdId);
        if (order == null && state.orders.isStatusDiscarded(request.clOrdId)) {
            throw new InvalidRequestException(
                    "STATUS_DISCARDED",
                    "ClOrdID (11) was used and answered; the order's status is no longer in memory");
        }
        if (order != null) {
            checkOrderFields(order, request, message);
        }
        request.statusRequested = true;
    }

    private void parseListRequest(Request request, InboundMessage message) throws InvalidRequestException {
        checkIgnoredFields(request, message);
        if (request.type == Request.MASS_STATUS) {
            parseScope(request, message, MassStatusReqType.FIELD, "1", "7");
        } else {
            parseScope(request, message, SecurityListRequestType.FIELD, "0", "4");
        }
        if (request.pairId == 0) {
            requireEveryPair();
        }
    }

    /** Sets the request's side, and its pairId unless the value of tag selects all pairs. */
    private void parseScope(Request request, InboundMessage message, int tag, String onePairValue, String allPairsValue)
            throws InvalidRequestException {
        request.side = request.sideText.isEmpty() ? Side.NONE : parseSide(request);
        if (message.getValue(tag).equals(onePairValue)) {
            parseSymbol(request);
        } else if (!message.getValue(tag).equals(allPairsValue) || !request.symbol.isEmpty()) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE,
                    formatField(tag) + " must be " + onePairValue + " with a Symbol (55), or " + allPairsValue
                            + " without one");
        }
    }

    private void requireEveryPair() throws InvalidRequestException {
        if (!hasEveryPair.getAsBoolean()) {
            throw new InvalidRequestException(MISSING_PAIRS.code(), MISSING_PAIRS.detail());
        }
    }

    private void parseNewOrder(Request request, InboundMessage message) throws InvalidRequestException {
        request.side = parseSide(request);
        request.orderType = parseOrderType(message);
        request.selfTradePrevention = switch (message.getValue(CustomTags.SELF_TRADE_PREVENTION)) {
            case "", "T" -> SelfTradePrevention.CANCEL_TAKER;
            case "M" -> SelfTradePrevention.CANCEL_MAKER;
            case "B" -> SelfTradePrevention.CANCEL_BOTH;
            default ->
                throw new InvalidRequestException(
                        Failure.UNSUPPORTED_VALUE, "SelfTradePrevention (7928) must be T, M or B");
        };
        parsePriceAndQuantity(request, message);
        if (state.getActiveOrderCount() >= settings.maxOpenOrderCount()) {
            throw new InvalidRequestException(
                    "SESSION_ORDER_LIMIT", "maxOpenOrderCount=" + settings.maxOpenOrderCount());
        }
        if (session.isMemoryLimited()) {
            throw new InvalidRequestException(
                    Failure.MEMORY_LIMIT, "the session has its share of maxMemoryBytes=" + settings.maxMemoryBytes());
        }
        request.clientOrderId = Order.createClientOrderId(session.getSessionId(), state.getNextOrderNumber());
    }

    private void parseReplace(Request request, InboundMessage message) throws InvalidRequestException {
        Order order = parseTarget(request, message);
        OrderType orderType = parseOrderType(message);
        // ExecInst need not be repeated.
        if (orderType != OrderType.GOOD_TILL_CANCELLED && orderType != order.orderType) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE, "OrdType (40), TimeInForce (59) and ExecInst (18) cannot change");
        }
        parsePriceAndQuantity(request, message);
    }

    private Order parseTarget(Request request, InboundMessage message) throws InvalidRequestException {
        Order order = state.orders.findById(request.origClOrdId);
        if (order == null || order.isClosed() || order.pairId == 0) {
            throw new InvalidRequestException(Failure.UNKNOWN_ORDER, "OrigClOrdID (41) names no open order");
        }
        checkOrderFields(order, request, message);
        request.clientOrderId = order.clientOrderId;
        request.side = order.side; // The pair then ignores another order that has taken the identifier.
        return order;
    }

    private void checkOrderFields(Order order, Request request, InboundMessage message) throws InvalidRequestException {
        if (order.pairId != 0
                && (parseSymbol(request).getPairId() != order.pairId || parseSide(request) != order.side)) {
            throw new InvalidRequestException(
                    Failure.ORDER_MISMATCH, "Symbol (55) or Side (54) differs from the order's");
        }
        String orderId = message.getValue(OrderID.FIELD);
        if (!orderId.isEmpty() && !orderId.equals(Order.NO_ORDER_ID) && !orderId.equals(order.formatOrderId())) {
            throw new InvalidRequestException(
                    Failure.ORDER_MISMATCH, "OrderID (37) differs from the order's, " + order.formatOrderId());
        }
    }

    private void checkIgnoredFields(Request request, InboundMessage message) throws InvalidRequestException {
        if (!request.account.equals(message.getValue(Account.FIELD))) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE,
                    "Account (1) is longer than " + request.account.length() + " characters");
        }
        for (Iterator<Field<?>> fields = message.iterator(); fields.hasNext(); ) {
            int tag = fields.next().getTag();
            if (!INTERPRETED_TAGS.contains(tag)) {
                checkIgnoredField(tag, message.getValue(tag), request);
            }
        }
        if (message.getHeader().isSetField(DeliverToCompID.FIELD)) {
            checkIgnoredField(DeliverToCompID.FIELD, message.getHeaderValue(DeliverToCompID.FIELD), request);
        }
    }

    private void checkIgnoredField(int tag, String value, Request request) throws InvalidRequestException {
        String violation = ignoredFields.findViolation(tag, value, request.symbol);
        if (violation != null) {
            throw new InvalidRequestException(Failure.UNSUPPORTED_VALUE, formatField(tag) + " " + violation);
        }
    }

    private static String formatField(int tag) {
        return QuickFixSessions.getDictionary().getFieldName(tag) + " (" + tag + ")";
    }

    private List<Request> parseMassCancel(Request request, InboundMessage message)
            throws InvalidRequestException, UnsupportedMessageType {
        parseScope(request, message, MassCancelRequestType.FIELD, "1", "7");
        if (message.hasTag(CustomTags.CANCEL_ALL_AFTER_MILLIS)) {
            request.quantity = parseTimeoutMillis(request, message.getValue(CustomTags.CANCEL_ALL_AFTER_MILLIS));
        }
        if (request.pairId != 0) {
            return List.of(request);
        }
        List<Request> requests = new ArrayList<>();
        for (DecimalPair pair : pairs.listPairs()) {
            Request part = createRequest(message);
            part.reservesClOrdId = requests.isEmpty();
            part.symbol = pair.getSymbol();
            part.pairId = pair.getPairId();
            part.side = request.side;
            part.quantity = request.quantity;
            requests.add(part);
        }
        if (!hasEveryPair.getAsBoolean()) {
            request.reservesClOrdId = requests.isEmpty();
            request.failure = MISSING_PAIRS;
            requests.add(request);
        }
        return requests;
    }

    private int parseTimeoutMillis(Request request, String text) throws InvalidRequestException {
        if (!text.matches("[0-9]{1,9}")
                || Integer.parseInt(text) > Records.MAX_CANCEL_ALL_AFTER_MILLIS
                || request.side != Side.NONE) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE,
                    "CancelAllAfterMillis (9011) must be from 0 to " + Records.MAX_CANCEL_ALL_AFTER_MILLIS
                            + ", in a request without Side (54)");
        }
        return Integer.parseInt(text);
    }

    private void parseQuoteAmount(Request request, InboundMessage message, DecimalPair pair)
            throws InvalidRequestException {
        if (request.orderType != OrderType.MARKET || request.side != Side.BUY || message.isSetField(Price.FIELD)) {
            throw new InvalidRequestException(
                    Failure.UNSUPPORTED_VALUE, "CashOrderQty (152) needs a market buy without Price (44)");
        }
        request.price =
                parseDecimal(message, CashOrderQty.FIELD, pair.createQuoteUnit(), OutcomeReason.INVALID_AMOUNT.name());
        long maxQuantity = pair.definition().maxQuantity();
        request.quantity = message.isSetField(OrderQty.FIELD)
                ? parseDecimal(message, OrderQty.FIELD, pair.lot(), Failure.INVALID_QUANTITY)
                : maxQuantity - maxQuantity % pair.definition().rules().quantityIncrement();
        request.orderType = OrderType.QUOTE_MARKET;
    }

    private void parsePriceAndQuantity(Request request, InboundMessage message) throws InvalidRequestException {
        DecimalPair pair = parseSymbol(request);
        if (message.isSetField(CashOrderQty.FIELD)) {
            parseQuoteAmount(request, message, pair);
            return;
        }
        request.quantity = parseDecimal(message, OrderQty.FIELD, pair.lot(), Failure.INVALID_QUANTITY);
        if (!OrderTerms.isUnpriced(request.orderType) || message.isSetField(Price.FIELD)) {
            request.price = parseDecimal(message, Price.FIELD, pair.tick(), Failure.INVALID_PRICE);
        }
        if (OrderTerms.isUnpriced(request.orderType) && request.price != 0) {
            throw new InvalidRequestException(
                    Failure.INVALID_PRICE, "Price (44) must be absent or 0 in a market order");
        }
    }

    private DecimalPair parseSymbol(Request request) throws InvalidRequestException {
        DecimalPair pair = pairs.findPair(request.symbol);
        if (pair == null) {
            requireEveryPair();
            throw new InvalidRequestException(Failure.UNKNOWN_SYMBOL, "Symbol (55) names no pair");
        }
        request.pairId = pair.getPairId();
        return pair;
    }

    private static long parseDecimal(InboundMessage message, int tag, DecimalUnit unit, String code)
            throws InvalidRequestException {
        String text = message.getValue(tag);
        try {
            return unit.parseCount(text);
        } catch (DecimalUnit.InvalidDecimalException e) {
            throw new InvalidRequestException(
                    code, formatField(tag) + " " + (text.isEmpty() ? "is missing" : e.getMessage()));
        }
    }

    private static Side parseSide(Request request) throws InvalidRequestException {
        return switch (request.sideText) {
            case "1" -> Side.BUY;
            case "2" -> Side.SELL;
            default -> throw new InvalidRequestException(Failure.UNSUPPORTED_VALUE, "Side (54) must be 1 or 2");
        };
    }

    private static OrderType parseOrderType(InboundMessage message) throws InvalidRequestException {
        String combination = message.getValue(OrdType.FIELD) + "/" + message.getValue(TimeInForce.FIELD) + "/"
                + getBoundedValue(message, ExecInst.FIELD);
        return switch (combination) {
            case "2//", "2/1/" -> OrderType.GOOD_TILL_CANCELLED;
            case "2//6", "2/1/6" -> OrderType.POST_ONLY;
            case "2/3/" -> OrderType.IMMEDIATE_OR_CANCEL;
            case "2/4/" -> OrderType.FILL_OR_KILL;
            case "1//", "1/3/" -> OrderType.MARKET;
            default ->
                throw new InvalidRequestException(
                        Failure.UNSUPPORTED_VALUE,
                        "OrdType (40) / TimeInForce (59) / ExecInst (18) = " + combination + " is not supported");
        };
    }
}
