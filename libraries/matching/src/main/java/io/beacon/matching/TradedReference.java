package io.beacon.matching;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * The price band's reference from rules version 4 on. It follows trades by periods, and only as far as all trades of a period
 * agree, so neither a quote nor a series of dust trades can move it.
 */
final class TradedReference {
    private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int REQUIRED_QUANTITY_DIVISOR = 100;

    /** 0 until a trade or the operator sets it. */
    private long price;

    /** The quantity that must have traded in the period before it can end. */
    private long requiredQuantity;

    /** 0 if no period is open, like the next three. */
    private long periodQuantity;

    private long periodStartNanos;
    private long lowestPrice;
    private long highestPrice;

    long getPrice() {
        return price;
    }

    /** Discards all state. */
    void restartAt(long initialPrice) {
        requiredQuantity = 0;
        setPrice(initialPrice);
    }

    /** Also discards the open period. */
    void setPrice(long newPrice) {
        price = newPrice;
        periodQuantity = 0;
        periodStartNanos = 0;
        lowestPrice = 0;
        highestPrice = 0;
    }

    void recordTrade(long tradePrice, long quantity, long timestampNanos) {
        if (periodQuantity == 0) {
            price = price == 0 ? tradePrice : price;
            periodStartNanos = timestampNanos;
            lowestPrice = tradePrice;
        }
        lowestPrice = Math.min(lowestPrice, tradePrice);
        highestPrice = Math.max(highestPrice, tradePrice);
        periodQuantity += Math.min(quantity, Long.MAX_VALUE - periodQuantity);
    }

    /** At the end of a period, moves the price toward the period's nearest trade by at most maxStep. */
    void endPeriodIfDue(long timestampNanos, long maxStep) {
        if (periodQuantity == 0) {
            return;
        }
        // Otherwise an owner whose clock was ahead would extend the period by the clock's error.
        periodStartNanos = Math.min(periodStartNanos, timestampNanos);
        if (Long.compareUnsigned(timestampNanos - periodStartNanos, MIN_PERIOD_NANOS) < 0
                || periodQuantity < requiredQuantity) {
            return;
        }
        long share = periodQuantity / REQUIRED_QUANTITY_DIVISOR;
        // Without the limit, one very large trade would keep the next period open for a long time.
        requiredQuantity = requiredQuantity == 0 ? share : Math.min(share, 2 * requiredQuantity);
        long nearestPrice = clampValue(price, lowestPrice, highestPrice);
        setPrice(price + clampValue(nearestPrice - price, -maxStep, maxStep));
    }

    long getStateHash() {
        long hash = Hashes.appendValue(Hashes.appendValue(price, requiredQuantity), periodQuantity);
        return Hashes.appendValue(
                Hashes.appendValue(Hashes.appendValue(hash, periodStartNanos), lowestPrice), highestPrice);
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(price).putLong(requiredQuantity).putLong(periodQuantity);
        fields.putLong(periodStartNanos).putLong(lowestPrice).putLong(highestPrice);
    }

    void readFields(ByteBuffer fields) {
        price = fields.getLong();
        requiredQuantity = fields.getLong();
        periodQuantity = fields.getLong();
        periodStartNanos = fields.getLong();
        lowestPrice = fields.getLong();
        highestPrice = fields.getLong();
    }

    private static long clampValue(long value, long minValue, long maxValue) {
        return Math.max(minValue, Math.min(maxValue, value));
    }
}
