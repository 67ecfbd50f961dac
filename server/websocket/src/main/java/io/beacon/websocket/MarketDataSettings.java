package io.beacon.websocket;

import static io.beacon.cluster.SettingChecks.requireAtLeast;
import static io.beacon.cluster.SettingChecks.requirePositive;

/**
 * The settings of a {@link MarketDataServer}.
 *
 * @param publishIntervalMicros the least time between two updates of a pair, unless a batch is full
 * @param retainedBytes recent messages of all pairs, for subscribers that lag or resume
 * @param maxLevelCount price levels of all books; beyond it, the largest book is dropped
 * @param maxSubscriberCount open connections
 * @param maxSubscriptionCount subscriptions of all connections; beyond it, a connection gets only its first
 * @param timeoutSeconds how long a connection may have no subscription, or read nothing
 * @param bookExpirySeconds how long a book without subscribers is maintained
 * @param maxStalenessMillis how far a book may trail the journal before its subscriptions end
 */
public record MarketDataSettings(
        int publishIntervalMicros,
        long retainedBytes,
        int maxLevelCount,
        int maxSubscriberCount,
        int maxSubscriptionCount,
        int timeoutSeconds,
        int bookExpirySeconds,
        int maxStalenessMillis) {
    public MarketDataSettings {
        requirePositive("publish_interval_micros", publishIntervalMicros);
        requirePositive("retained_bytes", retainedBytes);
        requirePositive("max_level_count", maxLevelCount);
        requirePositive("max_subscriber_count", maxSubscriberCount);
        requirePositive("max_subscription_count", maxSubscriptionCount);
        requirePositive("timeout_seconds", timeoutSeconds);
        requirePositive("book_expiry_seconds", bookExpirySeconds);
        requireAtLeast("max_staleness_millis", maxStalenessMillis, 200);
    }

    public static MarketDataSettings createDefault() {
        return new MarketDataSettings(5000, 64L << 20, 2_500_000, 16_384, 262_144, 10, 60, 2000);
    }

    /** Returns these settings with the heap budgets multiplied by scale, which is at most 1. */
    public MarketDataSettings scaleBudgets(double scale) {
        return new MarketDataSettings(
                publishIntervalMicros,
                (long) (scale * retainedBytes),
                (int) (scale * maxLevelCount),
                maxSubscriberCount,
                (int) (scale * maxSubscriptionCount),
                timeoutSeconds,
                bookExpirySeconds,
                maxStalenessMillis);
    }
}
