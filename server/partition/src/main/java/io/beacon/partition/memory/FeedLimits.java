package io.beacon.partition.memory;

import io.beacon.cluster.Catalog;
import org.agrona.collections.Long2LongHashMap;

/**
 * The largest book that all feeds of a pair can replay, to regenerate outcomes that they have missed. A feed's limit
 * outlives its connection and the pair's epochs.
 */
public final class FeedLimits {
    private final Long2LongHashMap limitBytesByFeedIndex = new Long2LongHashMap(Long.MAX_VALUE);

    /** A cache, because an owner reads its limit in every round. */
    private final Long2LongHashMap limitBytesByPairId = new Long2LongHashMap(-1);

    private Catalog catalog = Catalog.EMPTY;

    public void applyCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        limitBytesByPairId.clear();
    }

    public void recordFeedMemory(int feedIndex, long directMemoryBytes) {
        long pageBytes = MemoryBudget.divideLimit(directMemoryBytes).pageBytes();
        limitBytesByFeedIndex.put(feedIndex, MemoryBudget.computeConsumerLimit(pageBytes, 0, 0));
        limitBytesByPairId.clear();
    }

    /** Returns Long.MAX_VALUE if no feed of pairId has connected to this process. */
    public long getLimitBytes(int pairId) {
        long limitBytes = limitBytesByPairId.get(pairId);
        if (limitBytes < 0) {
            limitBytes = catalog.getFeeds(pairId).stream()
                    .mapToLong(feed -> limitBytesByFeedIndex.get(feed.index()))
                    .min()
                    .orElse(Long.MAX_VALUE);
            limitBytesByPairId.put(pairId, limitBytes);
        }
        return limitBytes;
    }
}
