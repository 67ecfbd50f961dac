package io.beacon.feed;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

import io.beacon.protocol.Records;

/**
 * The settings of a {@link FeedNode}.
 *
 * @param blockOutcomeCount outcomes per block, the unit of compression, checksums and caching; at most 2,048
 * @param flushIntervalMillis age at which an incomplete block is written
 * @param cacheBlockCount written or loaded blocks that stay in memory
 * @param maxPendingBlockCount blocks that may wait for the disk; later ones are not written
 * @param segmentBytes size at which a segment file is closed; at most 1 GiB
 * @param maxSegmentCount segment files that are retained
 * @param minFreeBytes disk space that the feed leaves free, by deleting its oldest segments
 * @param syncIntervalBytes bytes written between two syncs, which bounds the feed's dirty pages
 * @param maxRegenerationCount states of one pair, or of all pairs while memory is short, held at once to regenerate for
 *     subscribers; gateways and resuming sessions may each use as many again
 * @param regenerationReadAheadCount outcomes that a running replay skips to reach a reader, instead of loading a
 *     checkpoint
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
        requireRange("block_outcome_count", blockOutcomeCount, 1, Block.MAX_OUTCOME_COUNT);
        requirePositive("flush_interval_millis", flushIntervalMillis);
        requirePositive("cache_block_count", cacheBlockCount);
        requireAtLeast("max_pending_block_count", maxPendingBlockCount, 2);
        requireRange("segment_bytes", segmentBytes, 1, 1 << 30);
        requireAtLeast("max_segment_count", maxSegmentCount, 2);
        requireAtLeast("min_free_bytes", minFreeBytes, 0);
        requirePositive("sync_interval_bytes", syncIntervalBytes);
        requireRange("max_regeneration_count", maxRegenerationCount, 1, 1024);
        requirePositive("regeneration_read_ahead_count", regenerationReadAheadCount);
        requirePositive("max_subscriber_count", maxSubscriberCount);
    }

    public static FeedSettings createDefault() {
        return new FeedSettings(512, 1000, 1024, 2048, 128 << 20, 64, 1L << 30, 512 << 10, 4, 1 << 20, 8192);
    }

    /** Returns the memory of blockCount full blocks. Smaller blocks count toward each limit by their size. */
    long computeBlockBytes(int blockCount) {
        return (long) blockCount * (Block.OVERHEAD_BYTES + blockOutcomeCount * Records.OUTCOME_LENGTH);
    }

    /** Returns these settings with the heap budgets multiplied by scale, which is at most 1. A flush of all open blocks still fits. */
    public FeedSettings scaleBudgets(double scale) {
        int minPendingCount = Math.min(maxPendingBlockCount, OutcomeStore.MAX_OPEN_BLOCK_COUNT);
        return new FeedSettings(
                blockOutcomeCount,
                flushIntervalMillis,
                (int) (scale * cacheBlockCount),
                Math.max(minPendingCount, (int) (scale * maxPendingBlockCount)),
                segmentBytes,
                maxSegmentCount,
                minFreeBytes,
                syncIntervalBytes,
                maxRegenerationCount,
                regenerationReadAheadCount,
                maxSubscriberCount);
    }
}
