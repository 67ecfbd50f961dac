package io.beacon.reference;

import java.math.BigInteger;
import java.util.LongSummaryStatistics;

/** The reference price and its periods, as the section "Price band" of docs/matching-rules.md defines them. */
final class BandReference {
    private static final BigInteger MIN_PERIOD_NANOS = BigInteger.valueOf(10_000_000_000L);

    private long price;
    private long requiredQuantity;
    private LongSummaryStatistics periodPrices = new LongSummaryStatistics();
    private BigInteger periodQuantity = BigInteger.ZERO;
    private long periodStartNanos;

    BandReference(long initialPrice) {
        price = initialPrice;
    }

    long getPrice() {
        return price;
    }

    void setPrice(long newPrice) {
        price = newPrice;
        periodPrices = new LongSummaryStatistics();
        periodQuantity = BigInteger.ZERO;
    }

    void recordTrade(long tradePrice, long quantity, long timestampNanos) {
        if (price == 0) {
            price = tradePrice;
        }
        if (periodPrices.getCount() == 0) {
            periodStartNanos = timestampNanos;
        }
        periodPrices.accept(tradePrice);
        periodQuantity = periodQuantity.add(BigInteger.valueOf(quantity));
    }

    void endPeriodIfDue(long timestampNanos, TradingRules rules) {
        periodStartNanos = Math.min(periodStartNanos, timestampNanos);
        BigInteger ageNanos = BigInteger.valueOf(timestampNanos).subtract(BigInteger.valueOf(periodStartNanos));
        long quantity = periodQuantity.min(BigInteger.valueOf(Long.MAX_VALUE)).longValueExact();
        if (periodPrices.getCount() == 0 || ageNanos.compareTo(MIN_PERIOD_NANOS) < 0 || quantity < requiredQuantity) {
            return;
        }
        long maxRequiredQuantity = requiredQuantity == 0 ? Long.MAX_VALUE : Math.multiplyExact(requiredQuantity, 2);
        requiredQuantity = Math.min(quantity / 100, maxRequiredQuantity);
        long maxStep = Math.max(1, rules.computeBandWidth(price).longValueExact());
        if (periodPrices.getMin() > price) {
            setPrice(price + Math.min(maxStep, periodPrices.getMin() - price));
        } else if (periodPrices.getMax() < price) {
            setPrice(price - Math.min(maxStep, price - periodPrices.getMax()));
        } else {
            setPrice(price);
        }
    }
}
