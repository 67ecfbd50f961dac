package io.beacon.matching;

import java.math.BigInteger;

/**
 * One computation of the section "The auction price" of docs/matching-rules.md. Until isComplete(), the caller passes the next best
 * quantity of the side that needsBid() names. Consecutive quantities may have the same price.
 */
public final class AuctionPrice {
    private BigInteger volume = BigInteger.ZERO;
    private BigInteger unpairedBidQuantity = BigInteger.ZERO;
    private BigInteger unpairedAskQuantity = BigInteger.ZERO;
    private long bidPrice;
    private long askPrice;
    private boolean bidsEnded;
    private boolean asksEnded;
    private long lastPairedBidPrice;
    private long lastPairedAskPrice;

    public boolean isComplete() {
        return !needsBid() && (asksEnded || unpairedAskQuantity.signum() > 0);
    }

    public boolean needsBid() {
        return !bidsEnded && unpairedBidQuantity.signum() == 0;
    }

    public void addQuantity(long price, BigInteger quantity) {
        if (needsBid()) {
            bidPrice = price;
            unpairedBidQuantity = quantity;
        } else {
            askPrice = price;
            unpairedAskQuantity = quantity;
        }
        BigInteger pairedQuantity = unpairedBidQuantity.min(unpairedAskQuantity);
        if (pairedQuantity.signum() > 0 && bidPrice >= askPrice) {
            volume = volume.add(pairedQuantity);
            unpairedBidQuantity = unpairedBidQuantity.subtract(pairedQuantity);
            unpairedAskQuantity = unpairedAskQuantity.subtract(pairedQuantity);
            lastPairedBidPrice = bidPrice;
            lastPairedAskPrice = askPrice;
        }
    }

    /** Replaces addQuantity for a side that has no further quantity. */
    public void endSide() {
        if (needsBid()) {
            bidsEnded = true;
        } else {
            asksEnded = true;
        }
    }

    public BigInteger getVolume() {
        return volume;
    }

    /** Requires isComplete() and a positive volume. referencePrice is 0 for a pair without a reference or a trade. */
    long selectPrice(long referencePrice, long priceIncrement) {
        long lowPrice = bidsEnded ? lastPairedAskPrice : Math.max(lastPairedAskPrice, bidPrice);
        long highPrice = asksEnded ? lastPairedBidPrice : Math.min(lastPairedBidPrice, askPrice);
        long targetPrice = referencePrice > 0 ? referencePrice : (lowPrice + highPrice) >>> 1;
        return Math.max(lowPrice, Math.min(highPrice, targetPrice - targetPrice % priceIncrement));
    }
}
