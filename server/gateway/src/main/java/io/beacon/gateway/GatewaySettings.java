package io.beacon.gateway;

import static io.beacon.cluster.SettingChecks.requirePositive;
import static io.beacon.cluster.SettingChecks.requireRange;

/**
 * Limits and timeouts of a gateway. docs/binary-protocol.md describes what a client sees of them.
 *
 * @param shardCount threads of one gateway process, each with its own sessions and partition links. A process whose
 *     cluster file does not set it derives it from its share of the cores.
 * @param maxQueueDelayMillis how long a new order may wait, here and at its pair's owner, before it is refused instead
 * @param maxUnresolvedCount commands without a result that one session may have
 * @param maxOrdersPerSecond rate limit of one session, with a burst of one second; cancels are exempt
 * @param maxSessionBufferBytes memory for the commands and undelivered reports of one session
 * @param maxShardBufferBytes the same for all sessions of a shard; beyond it, the largest users are disconnected
 * @param maxPendingFenceCount session fences in flight in a shard; beyond it, a login waits if one of its pairs has
 *     used its equal share
 * @param loginTimeoutMillis how long a connection may make no progress toward LoginAccepted
 * @param idleTimeoutMillis how long a logged-in client may be silent
 * @param feedTimeoutMillis how long a feed may leave a request unanswered before the pair's next feed is asked
 */
public record GatewaySettings(
        int shardCount,
        int maxQueueDelayMillis,

        int maxUnresolvedCount,
        int maxOrdersPerSecond,
        long maxSessionBufferBytes,
        long maxShardBufferBytes,
        int maxPendingFenceCount,
        int loginTimeoutMillis,
        int idleTimeoutMillis,
        int feedTimeoutMillis) {
    public static final int MAX_SHARD_COUNT = 16;

    public GatewaySettings {
        requireRange("shard_count", shardCount, 1, MAX_SHARD_COUNT);
        requirePositive("max_queue_delay_millis", maxQueueDelayMillis);
        requirePositive("max_unresolved_count", maxUnresolvedCount);
        requirePositive("max_orders_per_second", maxOrdersPerSecond);
        requirePositive("max_session_buffer_bytes", maxSessionBufferBytes);
        requirePositive("max_shard_buffer_bytes", maxShardBufferBytes);
        requirePositive("max_pending_fence_count", maxPendingFenceCount);
        requirePositive("login_timeout_millis", loginTimeoutMillis);
        requirePositive("idle_timeout_millis", idleTimeoutMillis);
        requirePositive("feed_timeout_millis", feedTimeoutMillis);
    }

    public static GatewaySettings createDefault() {
        return new GatewaySettings(4, 50, 65_536, 2_000_000, 48L << 20, 96L << 20, 32_768, 10_000, 10_000, 200);
    }

    /** Returns these settings with the heap budgets multiplied by scale, which is at most 1. */
    public GatewaySettings scaleBudgets(double scale) {
        return new GatewaySettings(
                shardCount,
                maxQueueDelayMillis,
                maxUnresolvedCount,
                maxOrdersPerSecond,
                maxSessionBufferBytes,
                (long) (scale * maxShardBufferBytes),
                (int) (scale * maxPendingFenceCount),
                loginTimeoutMillis,
                idleTimeoutMillis,
                feedTimeoutMillis);
    }

    /** Returns one shard's limit for unsent output. All shards share a quarter of directMemoryLimitBytes. */
    public long computeOutputShareBytes(long directMemoryLimitBytes) {
        return directMemoryLimitBytes / 4 / shardCount;
    }

    public GatewaySettings withShardCount(int count) {
        return new GatewaySettings(
                count,
                maxQueueDelayMillis,
                maxUnresolvedCount,
                maxOrdersPerSecond,
                maxSessionBufferBytes,
                maxShardBufferBytes,
                maxPendingFenceCount,
                loginTimeoutMillis,
                idleTimeoutMillis,
                feedTimeoutMillis);
    }
}
