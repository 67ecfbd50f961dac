package io.beacon.client;

import io.beacon.protocol.ClientOrderTexts;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.Objects;

/**
 * A new order. price is in ticks and quantity in lots.
 *
 * @param clientOrderId positive, and unique among the account's open orders on the pair
 * @param clientOrderText the identifier if it is text, from which clientOrderId is derived, and otherwise empty
 */
public record Order(
        long clientOrderId,
        Side side,
        OrderType orderType,
        long price,
        long quantity,
        SelfTradePrevention selfTradePrevention,
        String clientOrderText) {
    public Order {
        if (!clientOrderText.isEmpty()
                && clientOrderId != ClientOrderTexts.computeId(requireValidText(clientOrderText))) {
            throw new IllegalArgumentException("clientOrderId is not that of the text: clientOrderId=" + clientOrderId
                    + ", clientOrderText=" + clientOrderText);
        }
        Objects.requireNonNull(side, "side");
        Objects.requireNonNull(orderType, "orderType");
        Objects.requireNonNull(selfTradePrevention, "selfTradePrevention");
    }

    public Order(
            long clientOrderId,
            Side side,
            OrderType orderType,
            long price,
            long quantity,
            SelfTradePrevention selfTradePrevention) {
        this(clientOrderId, side, orderType, price, quantity, selfTradePrevention, "");
    }

    /** Returns a good-till-cancelled order. */
    public static Order createLimitOrder(long clientOrderId, Side side, long price, long quantity) {
        return new Order(
                clientOrderId, side, OrderType.GOOD_TILL_CANCELLED, price, quantity, SelfTradePrevention.CANCEL_TAKER);
    }

    public static Order createLimitOrder(String clientOrderText, Side side, long price, long quantity) {
        return createLimitOrder(0, side, price, quantity).withClientOrderText(clientOrderText);
    }

    public static Order createMarketOrder(String clientOrderText, Side side, long quantity) {
        return createMarketOrder(0, side, quantity).withClientOrderText(clientOrderText);
    }

    public static Order createMarketOrder(long clientOrderId, Side side, long quantity) {
        return new Order(clientOrderId, side, OrderType.MARKET, 0, quantity, SelfTradePrevention.CANCEL_TAKER);
    }

    public Order withOrderType(OrderType newOrderType) {
        return new Order(clientOrderId, side, newOrderType, price, quantity, selfTradePrevention, clientOrderText);
    }

    public Order withSelfTradePrevention(SelfTradePrevention newPrevention) {
        return new Order(clientOrderId, side, orderType, price, quantity, newPrevention, clientOrderText);
    }

    /** Returns text, or throws IllegalArgumentException. */
    static String requireValidText(String text) {
        if (!ClientOrderTexts.isValid(text)) {
            throw new IllegalArgumentException("clientOrderText must have 1 to " + ClientOrderTexts.MAX_LENGTH
                    + " letters, digits and characters of \"._:/-\": clientOrderText=" + text);
        }
        return text;
    }

    private Order withClientOrderText(String text) {
        return new Order(
                ClientOrderTexts.computeId(requireValidText(text)),
                side,
                orderType,
                price,
                quantity,
                selfTradePrevention,
                text);
    }
}
