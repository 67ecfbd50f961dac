package io.beacon.journal;

import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

/**
 * Settings of a journal replica.
 *
 * @param initialSegmentBytes the least size of the first write-ahead log segment after a start; sizes then double
 * @param segmentBytes the largest segment size
 * @param maxUnarchivedBytes appends are refused while the segments that are not archived exceed this size. It bounds
 *     the memory for entries and the restart time.
 * @param maxBatchBytes appends are refused while this much waits for the next sync
 * @param backgroundStepBytes how much segment preparation and archiving process between two syncs of their file
 * @param backgroundPauseMicros the pause after each such step, unless the work is overdue
 * @param blockEntryCount entries per compressed archive block
 * @param readEntryCount the most entries in one answer to a reader or peer
 * @param scrubIntervalMillis one archive file is verified per interval
 * @param memoryChunkShift entries are held in memory in chunks of 2^memoryChunkShift
 */
public record JournalSettings(
        int initialSegmentBytes,
        int segmentBytes,
        long maxUnarchivedBytes,
        int maxBatchBytes,
        int backgroundStepBytes,
        int backgroundPauseMicros,
        int blockEntryCount,
        int readEntryCount,
        int scrubIntervalMillis,
        int memoryChunkShift) {

    public JournalSettings {
        requireRange("segment_bytes", segmentBytes, 256, 1 << 29);
        requireRange("initial_segment_bytes", initialSegmentBytes, 256, segmentBytes);
        requireRange("max_unarchived_bytes", maxUnarchivedBytes, 2L * segmentBytes, 1 << 30);
        requireRange("max_batch_bytes", maxBatchBytes, 1, 1 << 28);
        requireRange("background_step_bytes", backgroundStepBytes, 64, 1 << 26);
        requireRange("background_pause_micros", backgroundPauseMicros, 0, 1_000_000);
        requireRange("block_entry_count", blockEntryCount, 1, 1 << 16);
        requireRange("read_entry_count", readEntryCount, 1, 1 << 16);
        requirePositive("scrub_interval_millis", scrubIntervalMillis);
        requireRange("memory_chunk_shift", memoryChunkShift, 0, 16);
    }

    /**
     * Throws IllegalArgumentException unless limitBytes holds the unarchived entries, three batches, and three segments: one
     * each for loading, for a repair and for the reserve.
     */
    void requireDirectMemory(long limitBytes) {
        long requiredBytes = maxUnarchivedBytes + 3L * segmentBytes + 3L * maxBatchBytes;
        if (limitBytes < requiredBytes) {
            throw new IllegalArgumentException("processes.journal.direct_memory_mebibytes is too small for"
                    + " max_unarchived_bytes, segment_bytes and max_batch_bytes: requiredBytes=" + requiredBytes
                    + ", limitBytes=" + limitBytes);
        }
    }

    public static JournalSettings createDefault() {
        return new JournalSettings(2 << 20, 32 << 20, 192L << 20, 8 << 20, 256 << 10, 1_000, 1024, 16_384, 10_000, 8);
    }

    /** Returns settings that make a few dozen entries fill a segment, for simulations. */
    public static JournalSettings createSmall() {
        return new JournalSettings(2 << 10, 16 << 10, 256 << 10, 64 << 10, 4 << 10, 1_000, 16, 64, 200, 4);
    }
}
