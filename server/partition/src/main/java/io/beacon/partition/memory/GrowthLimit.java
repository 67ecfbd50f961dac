package io.beacon.partition.memory;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a pair's new orders are refused for lack of memory. A book reuses the records of removed orders but
 * returns no page, so the limit on its size is converted to one on its resting orders whenever it grows beyond it.
 */
public final class GrowthLimit {
    private static final Logger LOG = LoggerFactory.getLogger(GrowthLimit.class);
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final int pairId;
    private long previousSizeBytes;
    private long maxOrderCount = NO_LIMIT;
    private boolean reached;

    public GrowthLimit(int pairId, long sizeBytes) {
        this.pairId = pairId;
        previousSizeBytes = sizeBytes;
    }

    public void recordSize(long sizeBytes, long restingOrderCount, long orderCapacity, long limitBytes) {
        if (sizeBytes <= limitBytes) {
            maxOrderCount = NO_LIMIT;
        } else if (sizeBytes > previousSizeBytes) {
            if (maxOrderCount == NO_LIMIT) {
                LOG.warn(
                        "the book has reached its share of direct_memory_mebibytes, so new orders are refused: pairId={}, sizeBytes={}, limitBytes={}, restingOrderCount={}",
                        pairId,
                        sizeBytes,
                        limitBytes,
                        restingOrderCount);
            }
            // Price levels can grow within the capacity. At twice its limit, the book would take all free memory.
            double usableFraction = Math.max(0, 2 - (double) sizeBytes / limitBytes);
            maxOrderCount = Math.min(maxOrderCount, (long) (usableFraction * orderCapacity));
        }
        previousSizeBytes = sizeBytes;
        reached = restingOrderCount > maxOrderCount;
    }

    public boolean isReached() {
        return reached;
    }
}
