package io.beacon.client;

import java.time.Duration;

/**
 * The options of a {@link BeaconClient}.
 *
 * @param cancelOnDisconnect whether the session's orders are cancelled when its connection ends
 * @param connectTimeout time for the first login
 * @param sendTimeout time that a command may wait in the client, for a login or behind other commands
 * @param maxQueuedCount commands that may wait in the client
 */
public record ClientOptions(
        boolean cancelOnDisconnect,
        Duration connectTimeout,
        Duration sendTimeout,
        int maxQueuedCount,
        ClientSettings settings) {
    public ClientOptions {
        if (connectTimeout.toMillis() < 1 || sendTimeout.toMillis() < 1 || maxQueuedCount < 1) {
            throw new IllegalArgumentException("options must be positive: connectTimeout=" + connectTimeout
                    + ", sendTimeout=" + sendTimeout + ", maxQueuedCount=" + maxQueuedCount);
        }
    }

    public static ClientOptions createDefault() {
        return new ClientOptions(
                false, Duration.ofSeconds(30), Duration.ofSeconds(5), 65_536, ClientSettings.createDefault());
    }

    public ClientOptions withCancelOnDisconnect(boolean enabled) {
        return new ClientOptions(enabled, connectTimeout, sendTimeout, maxQueuedCount, settings);
    }

    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(cancelOnDisconnect, timeout, sendTimeout, maxQueuedCount, settings);
    }

    public ClientOptions withSendTimeout(Duration timeout) {
        return new ClientOptions(cancelOnDisconnect, connectTimeout, timeout, maxQueuedCount, settings);
    }
}
