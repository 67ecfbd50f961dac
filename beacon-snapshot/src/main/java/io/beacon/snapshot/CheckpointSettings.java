package io.beacon.snapshot;

/**
 * The settings of a {@link CheckpointServer}.
 *
 * @param retainedCount checkpoints kept per pair; at least 2, so that a damaged one has a fallback
 * @param syncIntervalBytes bytes written between two syncs, which bounds how long a write-ahead log sync on the same
 *     disk can wait behind a checkpoint
 * @param maxWriteBytesPerSecond the limit for all checkpoints together, or 0 for none
 * @param minFreeBytes disk space that checkpoints leave to the journal
 */
public record CheckpointSettings(
        int retainedCount, int syncIntervalBytes, long maxWriteBytesPerSecond, long minFreeBytes) {
    public CheckpointSettings {
        if (retainedCount < 2 || syncIntervalBytes < 1 || maxWriteBytesPerSecond < 0 || minFreeBytes < 0) {
            throw new IllegalArgumentException("checkpoint settings need retainedCount >= 2, syncIntervalBytes >= 1 "
                    + "and no negative value: retainedCount=" + retainedCount + ", syncIntervalBytes="
                    + syncIntervalBytes + ", maxWriteBytesPerSecond=" + maxWriteBytesPerSecond + ", minFreeBytes="
                    + minFreeBytes);
        }
    }

    public static CheckpointSettings createDefault() {
        return new CheckpointSettings(3, 256 << 10, 64 << 20, 512 << 20);
    }
}
