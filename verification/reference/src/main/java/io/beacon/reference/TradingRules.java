package io.beacon.reference;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import java.math.BigInteger;
import java.util.function.Predicate;

/** The part of a TRADING_RULES entry that affects outcomes. */
record TradingRules(long priceIncrement, long quantityIncrement, int priceBandBasisPoints) {
    static final TradingRules NONE = new TradingRules(1, 1, 0);

    /** Returns the reason of the first check that fails, or NONE. */
    OutcomeReason checkIncrements(long price, long quantity) {
        if (priceIncrement > 1 && price % priceIncrement != 0) {
            return OutcomeReason.PRICE_INCREMENT;
        }
        return quantityIncrement > 1 && quantity % quantityIncrement != 0
                ? OutcomeReason.QUANTITY_INCREMENT
                : OutcomeReason.NONE;
    }

    /** Returns the worst price at which an incoming order on side may trade. */
    long computeBandLimit(Side side, OrderBook book, Predicate<Order> quoteFilter) {
        long referencePrice =
                priceBandBasisPoints < 1 || priceBandBasisPoints > 10_000 ? 0 : book.computeReferencePrice(quoteFilter);
        if (referencePrice == 0) {
            return side == Side.BUY ? Long.MAX_VALUE : 0;
        }
        BigInteger reference = BigInteger.valueOf(referencePrice);
        BigInteger width =
                reference.multiply(BigInteger.valueOf(priceBandBasisPoints)).divide(BigInteger.valueOf(10_000));
        BigInteger limit = side == Side.BUY ? reference.add(width) : reference.subtract(width);
        return limit.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
    }
}
