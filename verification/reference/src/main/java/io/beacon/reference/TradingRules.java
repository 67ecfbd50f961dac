package io.beacon.reference;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import java.math.BigInteger;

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

    boolean hasBand() {
        return priceBandBasisPoints >= 1 && priceBandBasisPoints <= 10_000;
    }

    BigInteger computeBandWidth(long referencePrice) {
        return BigInteger.valueOf(referencePrice)
                .multiply(BigInteger.valueOf(priceBandBasisPoints))
                .divide(BigInteger.valueOf(10_000));
    }

    /** Returns the worst price at which an incoming order on side may trade. referencePrice is 0 for no limit. */
    long computeBandLimit(Side side, long referencePrice) {
        if (referencePrice == 0) {
            return side == Side.BUY ? Long.MAX_VALUE : 0;
        }
        BigInteger reference = BigInteger.valueOf(referencePrice);
        BigInteger width = computeBandWidth(referencePrice);
        BigInteger limit = side == Side.BUY ? reference.add(width) : reference.subtract(width);
        return limit.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
    }
}
