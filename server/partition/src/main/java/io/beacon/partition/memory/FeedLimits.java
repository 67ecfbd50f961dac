package io.beacon.partition.memory;

import io.beacon.cluster.Catalog;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The largest book that all feeds of a pair can replay, to regenerate outcomes that they have missed. A feed's limit
 * outlives its connection, the pair's epochs and this process.
 */
public final class FeedLimits {
    private final Long2LongHashMap limitBytesByFeedIndex = new Long2LongHashMap(Long.MAX_VALUE);

    /** A cache, because an owner reads its limit in every round. */
    private final Long2LongHashMap limitBytesByPairId = new Long2LongHashMap(-1);

    private Catalog catalog = Catalog.EMPTY;
    private @Nullable FeedMemoryFile file;

    /** The limit of a feed that has neither connected nor a stored value. */
    private long defaultLimitBytes = Long.MAX_VALUE;

    /** configuredBytes is the feeds' direct memory in the cluster file, or 0 if it sets none. */
    public void restoreLimits(FeedMemoryFile storedFile, long configuredBytes) {
        file = storedFile;
        defaultLimitBytes = configuredBytes > 0 ? computeLimitBytes(configuredBytes) : Long.MAX_VALUE;
        storedFile
                .getBytesByFeedIndex()
                .forEach((feedIndex, storedBytes) -> limitBytesByFeedIndex.put(
                        feedIndex.longValue(), Math.min(defaultLimitBytes, computeLimitBytes(storedBytes))));
        limitBytesByPairId.clear();
    }

    public void applyCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        limitBytesByPairId.clear();
    }

    public void recordFeedMemory(int feedIndex, long directMemoryBytes) {
        limitBytesByFeedIndex.put(feedIndex, computeLimitBytes(directMemoryBytes));
        limitBytesByPairId.clear();
        if (file != null) {
            file.storeFeedMemory(feedIndex, directMemoryBytes);
        }
    }

    /** Returns Long.MAX_VALUE if the memory of no feed of pairId is known. */
    public long getLimitBytes(int pairId) {
        long limitBytes = limitBytesByPairId.get(pairId);
        if (limitBytes < 0) {
            limitBytes = catalog.getFeeds(pairId).stream()
                    .mapToLong(feed -> limitBytesByFeedIndex.getOrDefault(feed.index(), defaultLimitBytes))
                    .min()
                    .orElse(Long.MAX_VALUE);
            limitBytesByPairId.put(pairId, limitBytes);
        }
        return limitBytes;
    }

    private static long computeLimitBytes(long directMemoryBytes) {
        return MemoryBudget.computeConsumerLimit(
                MemoryBudget.divideLimit(directMemoryBytes).pageBytes(), 0, 0);
    }
}
