package io.beacon.bench.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairIndex;
import io.beacon.protocol.Messages;
import io.beacon.protocol.RequestSequences;
import io.beacon.protocol.codec.CancelOrderDecoder;
import io.beacon.protocol.codec.HeartbeatDecoder;
import io.beacon.protocol.codec.ListOrdersDecoder;
import io.beacon.protocol.codec.LoginDecoder;
import io.beacon.protocol.codec.MassCancelDecoder;
import io.beacon.protocol.codec.NewOrderDecoder;
import io.beacon.protocol.codec.ReplaceOrderDecoder;
import io.beacon.protocol.codec.Side;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.Labels;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** The inverse of {@link RequestDecoder}: writes a client's frame of the binary protocol as JSON. */
final class RequestEncoder {
    private final JsonOutput output;
    private final PairIndex pairs;
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final MassCancelDecoder massCancel = new MassCancelDecoder();
    private final ListOrdersDecoder listOrders = new ListOrdersDecoder();

    RequestEncoder(JsonOutput output, PairIndex pairs) {
        this.output = output;
        this.pairs = pairs;
    }

    /** Writes the login, and returns its API key. */
    String writeLogin(DirectBuffer frame) {
        LoginDecoder login = Messages.wrapMessage(new LoginDecoder(), frame, 0);
        output.beginMessage("login")
                .writeBoolean(Field.CANCEL_ON_DISCONNECT, login.cancelOnDisconnectRaw() != 0)
                .writeInteger(Field.CANCEL_GRACE_MILLIS, login.cancelGraceMillis())
                .writeInteger(Field.PREVIOUS_GENERATION, login.previousGeneration())
                .writeInteger(
                        Field.FIRST_UNRESOLVED_REQUEST_ID,
                        RequestSequences.getCounter(login.firstUnresolvedRequestSequence()))
                .writeInteger(Field.UNRESOLVED_COUNT, login.unresolvedCount())
                .beginObject(Field.CURSORS);
        Map<String, Long> timestampsBySymbol = new LinkedHashMap<>();
        for (LoginDecoder.CursorsDecoder cursor : login.cursors()) {
            String symbol = pairs.getPair(cursor.pairId()).getSymbol();
            output.writeCursor(symbol, cursor.sequence());
            timestampsBySymbol.put(symbol, cursor.timestampNanos());
        }
        output.endObject().beginObject(Field.CURSOR_TIMESTAMPS);
        timestampsBySymbol.forEach(output::writeCursorTimestamp);
        String apiKey = login.apiKey();
        output.endObject().writeString(Field.API_KEY, apiKey);
        return apiKey;
    }

    /** Writes a command or a heartbeat. */
    void writeRequest(DirectBuffer frame) {
        int templateId = Messages.getTemplateId(frame, 0);
        switch (templateId) {
            case HeartbeatDecoder.TEMPLATE_ID -> output.beginMessage("heartbeat");
            case NewOrderDecoder.TEMPLATE_ID -> writeNewOrder(Messages.wrapMessage(newOrder, frame, 0));
            case ReplaceOrderDecoder.TEMPLATE_ID -> writeReplace(Messages.wrapMessage(replace, frame, 0));
            case CancelOrderDecoder.TEMPLATE_ID -> {
                Messages.wrapMessage(cancel, frame, 0);
                beginCommand("cancel", cancel.requestSequence(), cancel.pairId());
                output.writeIdentifier(Field.CLIENT_ORDER_ID, cancel.clientOrderId());
            }
            case MassCancelDecoder.TEMPLATE_ID -> {
                Messages.wrapMessage(massCancel, frame, 0);
                beginCommand("mass_cancel", massCancel.requestSequence(), massCancel.pairId());
                if (massCancel.side() != Side.NONE) {
                    output.writeLabel(Field.SIDE, Labels.SIDES.getLabel(massCancel.sideRaw()));
                }
            }
            case ListOrdersDecoder.TEMPLATE_ID -> {
                Messages.wrapMessage(listOrders, frame, 0);
                beginCommand("list_orders", listOrders.requestSequence(), listOrders.pairId());
                output.writeOptionalIdentifier(Field.CLIENT_ORDER_ID, listOrders.clientOrderId());
            }
            default -> throw new IllegalArgumentException("templateId=" + templateId + " is not a command");
        }
    }

    private DecimalPair beginCommand(String type, long requestSequence, int pairId) {
        DecimalPair pair = pairs.getPair(pairId);
        output.beginMessage(type)
                .writeInteger(Field.REQUEST_ID, RequestSequences.getCounter(requestSequence))
                .writeString(Field.SYMBOL, pair.getSymbol());
        return pair;
    }

    private void writeNewOrder(NewOrderDecoder order) {
        DecimalPair pair = beginCommand("new_order", order.requestSequence(), order.pairId());
        output.writeLabel(Field.SIDE, Labels.SIDES.getLabel(order.sideRaw()))
                .writeLabel(Field.ORDER_TYPE, Labels.ORDER_TYPES.getLabel(order.orderTypeRaw()))
                .writeLabel(
                        Field.SELF_TRADE_PREVENTION,
                        Labels.SELF_TRADE_PREVENTIONS.getLabel(order.selfTradePreventionRaw()))
                .writeIdentifier(Field.CLIENT_ORDER_ID, order.clientOrderId())
                .writeString(Field.PRICE, pair.tick().formatCount(order.price()))
                .writeString(Field.QUANTITY, pair.lot().formatCount(order.quantity()));
    }

    private void writeReplace(ReplaceOrderDecoder order) {
        DecimalPair pair = beginCommand("replace", order.requestSequence(), order.pairId());
        output.writeIdentifier(Field.CLIENT_ORDER_ID, order.clientOrderId())
                .writeOptionalIdentifier(Field.NEW_CLIENT_ORDER_ID, order.newClientOrderId())
                .writeString(Field.PRICE, pair.tick().formatCount(order.price()))
                .writeString(Field.QUANTITY, pair.lot().formatCount(order.quantity()));
    }
}
