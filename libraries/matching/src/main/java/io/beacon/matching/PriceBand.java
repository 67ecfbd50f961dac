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

    /** Returns the lowest key of makerSide at which an incoming order may trade now. */
    long computeLimitKey(OrderBook book, int makerSide) {
        if (widthBasisPoints == 0 || !book.hasOrderWithin(makerSide, 0)) {
            return 0;
        }
        long reference = computeReferencePrice(book.getBestPrice(EntryRecord.BUY), book.getBestPrice(EntryRecord.SELL));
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

    /** The price of an empty side is 0, and at most one side is empty. */
    private long computeReferencePrice(long bestBid, long bestAsk) {
        if (lastTradePrice == 0) {
            return bestBid == 0 || bestAsk == 0 ? bestBid + bestAsk : (bestBid + bestAsk) >>> 1;
        }
        return Math.max(bestBid, bestAsk == 0 ? lastTradePrice : Math.min(lastTradePrice, bestAsk));
    }
}
