package io.beacon.feed;

/**
 * The settings of a {@link FeedNode}.
 *
 * @param blockOutcomeCount outcomes per block, the unit of compression, checksums and caching; at most 2,048
 * @param flushIntervalMillis interval at which incomplete blocks are written
 * @param cacheBlockCount written or loaded blocks that stay in memory
 * @param maxPendingBlockCount blocks that may wait for the disk; later ones are not written
 * @param segmentBytes size at which a segment file is closed; at most 1 GiB
 * @param maxSegmentCount segment files that are retained
 * @param minFreeBytes disk space that the feed leaves free, by deleting its oldest segments
 * @param syncIntervalBytes bytes written between two syncs, which bounds the feed's dirty pages
 * @param maxRegenerationCount pair states held at once to regenerate for subscribers; gateways may use as many again
 * @param regenerationReadAheadCount outcomes regenerated past the one that a reader needs
 * @param maxSubscriberCount open subscriber connections
 */
public record FeedSettings(
        int blockOutcomeCount,
        int flushIntervalMillis,
        int cacheBlockCount,
        int maxPendingBlockCount,
        int segmentBytes,
        int maxSegmentCount,
        long minFreeBytes,
        int syncIntervalBytes,
        int maxRegenerationCount,
        int regenerationReadAheadCount,
        int maxSubscriberCount) {
    public FeedSettings {
        checkRange("blockOutcomeCount", blockOutcomeCount, 1, Block.MAX_OUTCOME_COUNT);
        checkRange("flushIntervalMillis", flushIntervalMillis, 1, Integer.MAX_VALUE);
        checkRange("cacheBlockCount", cacheBlockCount, 1, Integer.MAX_VALUE);
        checkRange("maxPendingBlockCount", maxPendingBlockCount, 2, Integer.MAX_VALUE);
        checkRange("segmentBytes", segmentBytes, 1, 1 << 30);
        checkRange("maxSegmentCount", maxSegmentCount, 2, Integer.MAX_VALUE);
        checkRange("minFreeBytes", minFreeBytes, 0, Long.MAX_VALUE);
        checkRange("syncIntervalBytes", syncIntervalBytes, 1, Integer.MAX_VALUE);
        checkRange("maxRegenerationCount", maxRegenerationCount, 1, 1024);
        checkRange("regenerationReadAheadCount", regenerationReadAheadCount, 1, Integer.MAX_VALUE);
        checkRange("maxSubscriberCount", maxSubscriberCount, 1, Integer.MAX_VALUE);
    }

    public static FeedSettings createDefault() {
        return new FeedSettings(512, 1000, 1024, 2048, 128 << 20, 64, 1L << 30, 512 << 10, 4, 1 << 20, 8192);
    }

    private static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(name + "=" + value + " is outside the range from " + min + " to " + max);
        }
    }
}
