package io.beacon.matching;

import java.nio.ByteBuffer;

/** Applies the section "Price band" of docs/matching-rules.md. */
final class PriceBand {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    /** 0 is no band. */
    private int widthBasisPoints;

    /** 0 until the first trade. */
    private long lastTradePrice;

    void setWidth(int basisPoints) {
        widthBasisPoints = basisPoints > 0 && basisPoints <= BASIS_POINTS_PER_UNIT ? basisPoints : 0;
    }

    void recordTrade(long price) {
        lastTradePrice = price;
    }

    boolean isEnabled() {
        return widthBasisPoints != 0;
    }

    /** Returns whether order is a bid above the last trade or an ask below it, or there has been no trade. */
    boolean canMoveReference(long order) {
        return lastTradePrice == 0
                || OrderBook.getOrderKey(order) > OrderBook.getKey(OrderRecord.getSide(order), lastTradePrice);
    }

    /** Returns the lowest key of makerSide at which an incoming order may trade now. Requires isEnabled(). */
    long computeLimitKey(ReferenceQuotes quotes, int makerSide) {
        long reference = computeReferencePrice(quotes.getPrice(EntryRecord.BUY), quotes.getPrice(EntryRecord.SELL));
        if (reference == 0) {
            return 0;
        }
        long width = reference / BASIS_POINTS_PER_UNIT * widthBasisPoints
                + reference % BASIS_POINTS_PER_UNIT * widthBasisPoints / BASIS_POINTS_PER_UNIT;
        return Math.max(0, OrderBook.getKey(makerSide, reference) - width);
    }

    long getStateHash() {
        return Hashes.appendValue(widthBasisPoints, lastTradePrice);
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(widthBasisPoints).putLong(lastTradePrice);
    }

    void readFields(ByteBuffer fields) {
        widthBasisPoints = fields.getInt();
        lastTradePrice = fields.getLong();
    }

    /** The price of a side without a quote is 0. Returns 0 if there is neither a trade nor a quote. */
    private long computeReferencePrice(long bestBid, long bestAsk) {
        if (lastTradePrice == 0) {
            return bestBid == 0 || bestAsk == 0 ? bestBid + bestAsk : (bestBid + bestAsk) >>> 1;
        }
        return Math.max(bestBid, bestAsk == 0 ? lastTradePrice : Math.min(lastTradePrice, bestAsk));
    }
}
