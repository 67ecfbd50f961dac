package io.beacon.bench.load;

import io.beacon.cluster.DecimalUnit;
import io.beacon.cluster.PairDefinition;
import io.beacon.fixprotocol.CustomTags;
import io.beacon.fixprotocol.FixInitiator;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecInst;
import quickfix.field.ExecType;
import quickfix.field.LastPx;
import quickfix.field.LastQty;
import quickfix.field.LeavesQty;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MsgType;
import quickfix.field.OrdStatusReqID;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;

/** Converts between the load's commands and outcomes and the standard FIX fields of one pair. */
final class FixMessages {
    private final String symbol;
    private final DecimalUnit tick;
    private final DecimalUnit lot;

    FixMessages(PairDefinition pair) {
        symbol = pair.symbol();
        tick = new DecimalUnit(pair.tickSize());
        lot = new DecimalUnit(pair.lotSize());
    }

    /** orderClOrdId names the order that a cancel, replace or status request concerns. */
    Message createRequest(Command command, String requestId, String orderClOrdId) {
        EntryType type = command.kind.getEntryType();
        Message request = FixInitiator.createMessage(
                switch (type) {
                    case CANCEL -> MsgType.ORDER_CANCEL_REQUEST;
                    case REPLACE -> MsgType.ORDER_CANCEL_REPLACE_REQUEST;
                    case MASS_CANCEL -> MsgType.ORDER_MASS_CANCEL_REQUEST;
                    case LIST_ORDERS -> MsgType.ORDER_STATUS_REQUEST;
                    default -> MsgType.ORDER_SINGLE;
                });
        request.setString(Symbol.FIELD, symbol);
        Side side = type == EntryType.NEW_ORDER || type == EntryType.MASS_CANCEL
                ? command.side
                : OpenOrders.getSide(command.clientOrderId);
        if (side != Side.NONE) {
            request.setString(quickfix.field.Side.FIELD, side == Side.BUY ? "1" : "2");
        }
        if (type == EntryType.LIST_ORDERS) {
            request.setString(ClOrdID.FIELD, orderClOrdId);
            request.setString(OrdStatusReqID.FIELD, requestId);
            return request;
        }
        request.setString(ClOrdID.FIELD, requestId);
        request.setField(new TransactTime());
        if (type == EntryType.MASS_CANCEL) {
            request.setString(MassCancelRequestType.FIELD, "1");
        } else if (type == EntryType.NEW_ORDER) {
            request.setString(
                    CustomTags.SELF_TRADE_PREVENTION,
                    switch (command.selfTradePrevention) {
                        case CANCEL_MAKER -> "M";
                        case CANCEL_BOTH -> "B";
                        default -> "T";
                    });
        } else {
            request.setString(OrigClOrdID.FIELD, orderClOrdId);
        }
        if (type == EntryType.NEW_ORDER || type == EntryType.REPLACE) {
            setOrderFields(request, command);
        }
        return request;
    }

    /** After a restore, an identifier has a third part that names its history. */
    private static boolean matchesId(String id, int pairId, long sequence) {
        return (id + "-").startsWith(pairId + "-" + sequence + "-");
    }

    /** Returns whether the standard fields of an execution report say what its outcome says. */
    boolean matchesOutcome(Message report, int pairId, OutcomeDecoder outcome) throws FieldNotFound {
        boolean fill = outcome.outcomeType() == OutcomeType.FILL;
        return report.getString(Symbol.FIELD).equals(symbol)
                && matchesId(report.getString(OrderID.FIELD), pairId, outcome.orderId())
                && matchesId(report.getString(ExecID.FIELD), pairId, outcome.sequence())
                && (report.getChar(ExecType.FIELD) == ExecType.TRADE) == fill
                && (report.getChar(quickfix.field.Side.FIELD) == '1') == (outcome.side() == Side.BUY)
                && report.getString(CumQty.FIELD).equals(lot.formatCount(outcome.filledQuantity()))
                && report.getString(LeavesQty.FIELD).equals(lot.formatCount(outcome.remainingQuantity()))
                && report.getString(fill ? LastQty.FIELD : OrderQty.FIELD).equals(lot.formatCount(outcome.quantity()))
                && report.getOptionalString(fill ? LastPx.FIELD : Price.FIELD)
                        .orElse("0")
                        .equals(tick.formatCount(outcome.price()));
    }

    private void setOrderFields(Message request, Command command) {
        OrderType orderType = command.kind.getOrderType();
        request.setString(OrderQty.FIELD, lot.formatCount(command.quantity));
        request.setChar(OrdType.FIELD, orderType == OrderType.MARKET ? OrdType.MARKET : OrdType.LIMIT);
        if (orderType != OrderType.MARKET) {
            request.setString(Price.FIELD, tick.formatCount(command.price));
        }
        switch (orderType) {
            case IMMEDIATE_OR_CANCEL -> request.setChar(TimeInForce.FIELD, TimeInForce.IMMEDIATE_OR_CANCEL);
            case FILL_OR_KILL -> request.setChar(TimeInForce.FIELD, TimeInForce.FILL_OR_KILL);
            case POST_ONLY -> request.setString(ExecInst.FIELD, "6");
            default -> {}
        }
    }
}
