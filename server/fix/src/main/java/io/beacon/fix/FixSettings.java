package io.beacon.fix;

import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

/**
 * Limits of a gateway's FIX port; docs/fix.md describes what a client sees of them.
 *
 * @param threadCount threads that serve FIX connections; 0 closes the port
 * @param compId the gateway's SenderCompID
 * @param maxMessageBytes the largest BodyLength that a client may send
 * @param logonTimeoutMillis how long a connection may wait for its Logon, for its session log or for a resend to advance
 * @param maxConnectionCount connections per thread
 * @param maxOpenOrderCount open and unacknowledged orders per session
 * @param retainedIdCount ClOrdIDs of answered requests and closed orders that a session remembers
 * @param checkpointEntryCount the least number of session log entries between two checkpoints
 * @param maxMemoryBytes the heap of all sessions of a thread; see {@link SessionCache}
 */
public record FixSettings(
        int threadCount,
        String compId,
        int maxMessageBytes,
        int logonTimeoutMillis,
        int maxConnectionCount,
        int maxOpenOrderCount,
        int retainedIdCount,
        int checkpointEntryCount,
        long maxMemoryBytes) {
    private static final int MAX_THREAD_COUNT = 8;

    public FixSettings {
        requireRange("thread_count", threadCount, 0, MAX_THREAD_COUNT);
        requireRange("max_message_bytes", maxMessageBytes, 256, 1 << 20);
        requirePositive("logon_timeout_millis", logonTimeoutMillis);
        requirePositive("max_connection_count", maxConnectionCount);
        requireRange("max_open_order_count", maxOpenOrderCount, 1, 1_000_000);
        requireRange("retained_id_count", retainedIdCount, 1, 1_000_000);
        requirePositive("checkpoint_entry_count", checkpointEntryCount);
        requirePositive("max_memory_bytes", maxMemoryBytes);
        if (!compId.matches("[!-~]{1,64}")) {
            throw new IllegalArgumentException("comp_id=" + compId + " must be 1 to 64 printable ASCII characters");
        }
    }

    public static FixSettings createDefault() {
        return new FixSettings(2, "BEACON", 4096, 10_000, 1024, 100_000, 10_000, 16_384, 192 << 20);
    }

    /** Returns these settings with the heap budget multiplied by scale, which is at most 1. */
    public FixSettings scaleBudgets(double scale) {
        return new FixSettings(
                threadCount,
                compId,
                maxMessageBytes,
                logonTimeoutMillis,
                maxConnectionCount,
                maxOpenOrderCount,
                retainedIdCount,
                checkpointEntryCount,
                (long) (scale * maxMemoryBytes));
    }
}
