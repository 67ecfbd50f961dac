package io.beacon.partition.admission;

import static io.beacon.protocol.Records.MAX_CREDIT_LIMIT;

import java.util.List;

/** One pair's part of the orders that a gateway shard may have in flight to a partition, which its free memory limits. */
public final class OrderCreditShare {
    private static final long PEAK_EXPIRY_NANOS = 1_000_000_000;

    /** A share is this multiple of the peak demand, so that it grows before the demand reaches it. */
    private static final int DEMAND_FACTOR = 4;

    /** At least this part of the credits is divided by demand, and the rest equally. */
    private static final int SPARE_DIVISOR = 4;

    private int peakOrderCount;
    private long peakNanos;
    private long equalCount;
    private long extraCount;

    /**
     * Divides totalCount, but gives each share at least 1 unless it is 0. A share keeps the extra credits that it still needs,
     * because they may be in use. Of the pairCount pairs, shares may omit those without demand or extra credits.
     */
    public static void divideCredits(long nowNanos, long totalCount, int pairCount, List<OrderCreditShare> shares) {
        long equalCount = computeEqualCount(totalCount, pairCount);
        long spareCount = Math.max(0, totalCount - equalCount * pairCount);
        for (int index = 0; index < shares.size(); index++) {
            OrderCreditShare share = shares.get(index);
            long keptCount = Math.max(0, share.getCreditCount() - equalCount);
            share.equalCount = equalCount;
            spareCount -= share.takeExtraCredits(nowNanos, Math.min(keptCount, spareCount));
        }
        for (int index = 0; index < shares.size(); index++) {
            OrderCreditShare share = shares.get(index);
            spareCount += share.extraCount;
            spareCount -= share.takeExtraCredits(nowNanos, spareCount);
        }
    }

    /** Returns 0 or a power of two, so it rarely changes. */
    public long getCreditCount() {
        return equalCount + extraCount;
    }

    public static long computeEqualCount(long totalCount, int pairCount) {
        long equalCount = (totalCount - totalCount / SPARE_DIVISOR) / Math.max(1, pairCount);
        return totalCount == 0 ? 0 : Long.highestOneBit(Math.max(1, equalCount));
    }

    public boolean hasExtraCredits() {
        return extraCount > 0;
    }

    /** Returns false if {@link #divideCredits} would leave this share at a positive currentEqualCount. */
    public boolean needsDivision(long currentEqualCount) {
        return getCreditCount() != currentEqualCount
                || currentEqualCount == 0
                || Math.min(MAX_CREDIT_LIMIT, (long) DEMAND_FACTOR * peakOrderCount) > currentEqualCount;
    }

    /** orderCount is the number of orders without a result on one shard. */
    void recordDemand(long nowNanos, int orderCount) {
        if (orderCount >= getPeakOrderCount(nowNanos)) {
            peakOrderCount = Integer.highestOneBit(orderCount);
            peakNanos = nowNanos;
        }
    }

    private int getPeakOrderCount(long nowNanos) {
        return nowNanos - peakNanos > PEAK_EXPIRY_NANOS ? 0 : peakOrderCount;
    }

    /** Replaces extraCount by at most maxCount, and returns it. */
    private long takeExtraCredits(long nowNanos, long maxCount) {
        peakOrderCount = getPeakOrderCount(nowNanos);
        long requestedCount = Math.min(MAX_CREDIT_LIMIT, (long) DEMAND_FACTOR * peakOrderCount);
        extraCount = Math.max(0, Long.highestOneBit(Math.min(requestedCount, equalCount + maxCount)) - equalCount);
        return extraCount;
    }
}
