package io.beacon.matching;

import java.nio.ByteBuffer;

/** Applies the section "Price band" of docs/matching-rules.md. */
final class PriceBand {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    /** Is all zeros unless followsTrades. */
    final TradedReference tradedReference = new TradedReference();

    /** Whether the pair has a band, and rules version 4 or later. */
    private boolean followsTrades;

    /** 0 is no band. */
    private int widthBasisPoints;

    /** 0 until the first trade. */
    private long lastTradePrice;

    void setWidth(int basisPoints) {
        widthBasisPoints = basisPoints > 0 && basisPoints <= BASIS_POINTS_PER_UNIT ? basisPoints : 0;
    }

    /** Follows each change of the width or of the rules version. */
    void selectReference(int rulesVersion) {
        if (followsTrades != (isEnabled() && rulesVersion >= 4)) {
            followsTrades = !followsTrades;
            tradedReference.restartAt(followsTrades ? lastTradePrice : 0);
        }
    }

    void setReferencePrice(long price) {
        if (followsTrades && price > 0) {
            tradedReference.setPrice(price);
        }
    }

    void recordTrade(long price, long quantity, long timestampNanos) {
        lastTradePrice = price;
        if (followsTrades) {
            tradedReference.recordTrade(price, quantity, timestampNanos);
        }
    }

    void recordAuctionTrade(long price) {
        lastTradePrice = price;
        setReferencePrice(price);
    }

    /** Returns the price that an auction prefers, or 0. */
    long getAuctionReference() {
        return tradedReference.getPrice() > 0 ? tradedReference.getPrice() : lastTradePrice;
    }

    /** Returns whether computeLimitKey reads its quotes. */
    boolean needsQuotes() {
        return isEnabled() && tradedReference.getPrice() == 0;
    }

    boolean isEnabled() {
        return widthBasisPoints != 0;
    }

    /** Returns whether order is a bid above the last trade or an ask below it, or there has been no trade. */
    boolean canMoveReference(long order) {
        return lastTradePrice == 0
                || OrderBook.getOrderKey(order) > OrderBook.getKey(OrderRecord.getSide(order), lastTradePrice);
    }

    /** Returns the lowest key of makerSide at which a crossing order may trade. It can end a period. Requires isEnabled(). */
    long computeLimitKey(ReferenceQuotes quotes, int makerSide, long timestampNanos) {
        long reference;
        if (needsQuotes()) {
            reference = computeQuotedReference(quotes.getPrice(EntryRecord.BUY), quotes.getPrice(EntryRecord.SELL));
        } else {
            tradedReference.endPeriodIfDue(timestampNanos, Math.max(1, computeWidth(tradedReference.getPrice())));
            reference = tradedReference.getPrice();
        }
        return reference == 0 ? 0 : Math.max(0, OrderBook.getKey(makerSide, reference) - computeWidth(reference));
    }

    long getStateHash() {
        long hash = Hashes.appendValue(widthBasisPoints, lastTradePrice);
        return followsTrades ? Hashes.appendValue(hash, tradedReference.getStateHash()) : hash;
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(widthBasisPoints).putLong(lastTradePrice);
    }

    void readFields(ByteBuffer fields) {
        widthBasisPoints = fields.getInt();
        lastTradePrice = fields.getLong();
    }

    private long computeWidth(long reference) {
        return reference / BASIS_POINTS_PER_UNIT * widthBasisPoints
                + reference % BASIS_POINTS_PER_UNIT * widthBasisPoints / BASIS_POINTS_PER_UNIT;
    }

    /** The price of a side without a quote is 0. Returns 0 if there is neither a trade nor a quote. */
    private long computeQuotedReference(long bestBid, long bestAsk) {
        if (lastTradePrice == 0) {
            return bestBid == 0 || bestAsk == 0 ? bestBid + bestAsk : (bestBid + bestAsk) >>> 1;
        }
        return Math.max(bestBid, bestAsk == 0 ? lastTradePrice : Math.min(lastTradePrice, bestAsk));
    }
}
