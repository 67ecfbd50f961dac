package io.beacon.client;

import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.Objects;

/**
 * A new order. price is in ticks and quantity in lots.
 *
 * @param clientOrderId positive, and unique among the account's open orders on the pair
 */
public record Order(
        long clientOrderId,
        Side side,
        OrderType orderType,
        long price,
        long quantity,
        SelfTradePrevention selfTradePrevention) {
    public Order {
        Objects.requireNonNull(side, "side");
        Objects.requireNonNull(orderType, "orderType");
        Objects.requireNonNull(selfTradePrevention, "selfTradePrevention");
    }

    /** Returns a good-till-cancelled order. */
    public static Order createLimitOrder(long clientOrderId, Side side, long price, long quantity) {
        return new Order(
                clientOrderId, side, OrderType.GOOD_TILL_CANCELLED, price, quantity, SelfTradePrevention.CANCEL_TAKER);
    }

    public static Order createMarketOrder(long clientOrderId, Side side, long quantity) {
        return new Order(clientOrderId, side, OrderType.MARKET, 0, quantity, SelfTradePrevention.CANCEL_TAKER);
    }

    public Order withOrderType(OrderType newOrderType) {
        return new Order(clientOrderId, side, newOrderType, price, quantity, selfTradePrevention);
    }

    public Order withSelfTradePrevention(SelfTradePrevention newPrevention) {
        return new Order(clientOrderId, side, orderType, price, quantity, newPrevention);
    }
}
