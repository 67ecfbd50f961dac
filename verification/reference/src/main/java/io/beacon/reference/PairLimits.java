package io.beacon.reference;

import io.beacon.protocol.codec.OutcomeReason;

/** The part of a PAIR_CONFIGURATION entry that affects outcomes. */
record PairLimits(
        long maxPrice, long minQuantity, long maxQuantity, int maxAccountOrderCount, int maxRestingOrderCount) {
    /** Returns the reason of the first check that fails, or NONE. */
    OutcomeReason checkPriceAndQuantity(Order order, long price, long quantity, TradingRules rules) {
        boolean isPriceValid = order.isMarketOrder() ? price == 0 : price >= 1 && price <= maxPrice;
        if (!isPriceValid) {
            return OutcomeReason.INVALID_PRICE;
        }
        if (quantity < 1 || quantity < minQuantity || quantity > maxQuantity) {
            return OutcomeReason.INVALID_QUANTITY;
        }
        OutcomeReason reason = rules.checkIncrements(price, quantity);
        if (reason != OutcomeReason.NONE) {
            return reason;
        }
        return price > Long.MAX_VALUE / quantity ? OutcomeReason.NOTIONAL_OVERFLOW : OutcomeReason.NONE;
    }
}
