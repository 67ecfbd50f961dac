package io.beacon.partition.memory;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a pair's new orders and grants are refused for lack of memory. A book reuses records but returns no page, so above
 * its limit it takes orders only while its unused records of each kind cover the excess. The decision depends only on the
 * book, so it is the same in every epoch.
 */
public final class GrowthLimit {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthLimit.class);

    /** Price levels may exceed the limit by this part of it, or a book that was once full of orders had none to reuse. A feed can replay that much. */
    private static final int LEVEL_ALLOWANCE_DIVISOR = 8;

    /**
     * Orders in flight take a book beyond its limit. Up to this part of the limit, their pages do not reduce the allowance for
     * price levels. A feed can replay 1.16 times the limit, which covers both parts.
     */
    private static final int MAX_OVERSHOOT_DIVISOR = 64;

    private final int pairId;
    private long reserveLimitBytes = Long.MAX_VALUE;
    private boolean reached;
    private boolean logged;
    private boolean fundsLimitReached;

    public GrowthLimit(int pairId) {
        this.pairId = pairId;
    }

    /** This limit ignores price levels, because an emptied book retains some. The order credits bound their growth. */
    public void setReserveLimitBytes(long limitBytes) {
        reserveLimitBytes = limitBytes;
    }

    public void recordSize(
            long sizeBytes, long levelPageBytes, long unusedOrderBytes, long unusedLevelBytes, long limitBytes) {
        long excessBytes = Math.max(0, sizeBytes - limitBytes);
        long orderExcessBytes = Math.max(excessBytes, sizeBytes - reserveLimitBytes);
        long overshootBytes = Math.min(Math.max(0, excessBytes - levelPageBytes), limitBytes / MAX_OVERSHOOT_DIVISOR);
        reached = unusedOrderBytes < orderExcessBytes
                || unusedLevelBytes < excessBytes - overshootBytes - limitBytes / LEVEL_ALLOWANCE_DIVISOR;
        if (reached && !logged) {
            LOG.warn(
                    "the book has reached its share of direct_memory_mebibytes, so new orders are refused: pairId={}, sizeBytes={}, limitBytes={}",
                    pairId,
                    sizeBytes,
                    Math.min(limitBytes, reserveLimitBytes));
        }
        logged = reached || (logged && orderExcessBytes > 0);
    }

    /**
     * A grant reuses no record. Accounts and transfers leave a quarter of limitBytes to orders, and may take an eighth of it
     * in a book that orders have filled, as far as the feeds can replay that.
     */
    public void recordFundsSize(long sizeBytes, long fundsBytes, long limitBytes, long feedLimitBytes) {
        boolean wasReached = fundsLimitReached;
        long maxFundsBytes =
                sizeBytes > limitBytes ? limitBytes / LEVEL_ALLOWANCE_DIVISOR : limitBytes - limitBytes / 4;
        fundsLimitReached =
                fundsBytes > maxFundsBytes || sizeBytes - feedLimitBytes > feedLimitBytes / LEVEL_ALLOWANCE_DIVISOR;
        if (fundsLimitReached && !wasReached) {
            LOG.warn(
                    "the pair has reached its share of direct_memory_mebibytes, so grants are refused: pairId={}, sizeBytes={}, fundsBytes={}, limitBytes={}",
                    pairId,
                    sizeBytes,
                    fundsBytes,
                    limitBytes);
        }
    }

    /**
     * Returns whether the pair's sessions and transfers, of tableBytes, must stop growing. They may take the pair as far beyond
     * limitBytes as orders can. A book that orders have taken there still gets 1/64 of limitBytes, which a feed can replay.
     */
    public static boolean exceedsTableLimit(long sizeBytes, long tableBytes, long limitBytes) {
        long overshootBytes = limitBytes / MAX_OVERSHOOT_DIVISOR;
        return sizeBytes - limitBytes > limitBytes / LEVEL_ALLOWANCE_DIVISOR + overshootBytes
                && tableBytes > overshootBytes;
    }

    public boolean isFundsLimitReached() {
        return fundsLimitReached;
    }

    public boolean isReached() {
        return reached;
    }
}
