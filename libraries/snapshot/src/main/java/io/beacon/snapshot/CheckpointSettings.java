package io.beacon.snapshot;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;

/**
 * The settings of a {@link CheckpointServer}.
 *
 * @param retainedCount consecutive checkpoints kept per pair, before which they are thinned; at least 2, so that a
 *     damaged one has a fallback
 * @param syncIntervalBytes bytes written between two syncs, which bounds how long a write-ahead log sync on the same
 *     disk can wait behind a checkpoint
 * @param maxWriteBytesPerSecond the limit for all checkpoints together, or 0 for none
 * @param minFreeBytes disk space that checkpoints leave to the journal
 */
public record CheckpointSettings(
        int retainedCount, int syncIntervalBytes, long maxWriteBytesPerSecond, long minFreeBytes) {
    public CheckpointSettings {
        requireAtLeast("retained_count", retainedCount, 2);
        requirePositive("sync_interval_bytes", syncIntervalBytes);
        requireAtLeast("max_write_bytes_per_second", maxWriteBytesPerSecond, 0);
        requireAtLeast("min_free_bytes", minFreeBytes, 0);
    }

    public static CheckpointSettings createDefault() {
        return new CheckpointSettings(3, 256 << 10, 64 << 20, 512 << 20);
    }
}
