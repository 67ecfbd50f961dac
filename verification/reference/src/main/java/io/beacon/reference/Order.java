package io.beacon.reference;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import org.jspecify.annotations.Nullable;

/** An incoming or resting order. */
final class Order {
    final long orderId;
    final Session session;
    final Side side;
    final OrderType orderType;
    final SelfTradePrevention selfTradePrevention;
    long clientOrderId;
    CommandContinuations.@Nullable Words text;
    long price;
    long quantity;
    long filledQuantity;

    /** Whether it was placed with the funds check on. */
    boolean funded;

    long reservedAmount;
    /** The budget of a QUOTE_MARKET order. */
    long remainingQuoteAmount;

    /** The worst price at which it may trade as an incoming order. */
    long bandLimit;
    /** Increases each time that an order enters the book. */
    long insertionNumber;

    // Its price level and its neighbors there, while it rests.
    @Nullable
    PriceLevel level;

    @Nullable
    Order olderOrder;

    @Nullable
    Order newerOrder;

    /** The reason of a pending CANCELLED, or NONE. */
    OutcomeReason cancelReason = OutcomeReason.NONE;

    EntryType cancelEntryType = EntryType.NULL_VAL;

    /** The last entry in which a deadline cancelled the order. */
    long expiryEntrySequence = -1;

    /** The recipient of a pending OPEN_ORDER. */
    @Nullable
    Session listingRequester;

    Order(long orderId, Session session, Side side, OrderType orderType, SelfTradePrevention selfTradePrevention) {
        this.orderId = orderId;
        this.session = session;
        this.side = side;
        this.orderType = orderType;
        this.selfTradePrevention = selfTradePrevention;
    }

    long getRemainingQuantity() {
        return quantity - filledQuantity;
    }

    boolean isCancelled() {
        return cancelReason != OutcomeReason.NONE;
    }

    boolean isWithinBand(long makerPrice) {
        return side == Side.BUY ? makerPrice <= bandLimit : makerPrice >= bandLimit;
    }

    boolean isMarketOrder() {
        return orderType == OrderType.MARKET || orderType == OrderType.QUOTE_MARKET;
    }

    boolean canRest() {
        return orderType == OrderType.GOOD_TILL_CANCELLED || orderType == OrderType.POST_ONLY;
    }
}
