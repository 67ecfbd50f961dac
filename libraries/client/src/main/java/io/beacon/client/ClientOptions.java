package io.beacon.client;

import io.beacon.protocol.Records;
import io.beacon.runtime.ClientTls;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@link BeaconClient}.
 *
 * @param cancelOnDisconnect whether the session's orders are cancelled when its connection ends
 * @param connectTimeout time for the first login
 * @param sendTimeout time that a command may wait in the client, for a login or behind other commands
 * @param maxQueuedCount commands that may wait in the client
 * @param tls the trusted CAs, or null for plaintext to any address
 * @param cancelGracePeriod how long cancelOnDisconnect waits for the session to resume
 */
public record ClientOptions(
        boolean cancelOnDisconnect,
        Duration connectTimeout,
        Duration sendTimeout,
        int maxQueuedCount,
        ClientSettings settings,
        @Nullable ClientTls tls,
        Duration cancelGracePeriod) {
    public ClientOptions {
        if (connectTimeout.toMillis() < 1 || sendTimeout.toMillis() < 1 || maxQueuedCount < 1) {
            throw new IllegalArgumentException("options must be positive: connectTimeout=" + connectTimeout
                    + ", sendTimeout=" + sendTimeout + ", maxQueuedCount=" + maxQueuedCount);
        }
        Duration maxGracePeriod = Duration.ofMillis(cancelOnDisconnect ? Records.MAX_CANCEL_GRACE_MILLIS : 0);
        if (cancelGracePeriod.isNegative() || cancelGracePeriod.compareTo(maxGracePeriod) > 0) {
            throw new IllegalArgumentException(
                    "cancelGracePeriod=" + cancelGracePeriod + " is not from 0 to " + maxGracePeriod);
        }
    }

    /** Creates options without a grace period. */
    public ClientOptions(
            boolean cancelOnDisconnect,
            Duration connectTimeout,
            Duration sendTimeout,
            int maxQueuedCount,
            ClientSettings settings,
            @Nullable ClientTls tls) {
        this(cancelOnDisconnect, connectTimeout, sendTimeout, maxQueuedCount, settings, tls, Duration.ZERO);
    }

    public static ClientOptions createDefault() {
        return new ClientOptions(
                false,
                Duration.ofSeconds(30),
                Duration.ofSeconds(5),
                65_536,
                ClientSettings.createDefault(),
                ClientTls.createDefault());
    }

    public ClientOptions withCancelOnDisconnect(boolean enabled) {
        return new ClientOptions(
                enabled,
                connectTimeout,
                sendTimeout,
                maxQueuedCount,
                settings,
                tls,
                enabled ? cancelGracePeriod : Duration.ZERO);
    }

    /** Enables cancel-on-disconnect, but keeps the orders if the session resumes within gracePeriod. */
    public ClientOptions withCancelGracePeriod(Duration gracePeriod) {
        return new ClientOptions(true, connectTimeout, sendTimeout, maxQueuedCount, settings, tls, gracePeriod);
    }

    public ClientOptions withConnectTimeout(Duration timeout) {
        return new ClientOptions(
                cancelOnDisconnect, timeout, sendTimeout, maxQueuedCount, settings, tls, cancelGracePeriod);
    }

    /** Uses TLS to every gateway, for example with {@link ClientTls#trustAuthorities}. */
    public ClientOptions withTls(ClientTls newTls) {
        return new ClientOptions(
                cancelOnDisconnect,
                connectTimeout,
                sendTimeout,
                maxQueuedCount,
                settings,
                Objects.requireNonNull(newTls, "newTls"),
                cancelGracePeriod);
    }

    /** Sends the API key and all orders unencrypted, and does not authenticate the gateway. */
    public ClientOptions withPlaintextOnTrustedNetwork() {
        return new ClientOptions(
                cancelOnDisconnect, connectTimeout, sendTimeout, maxQueuedCount, settings, null, cancelGracePeriod);
    }

    public ClientOptions withSendTimeout(Duration timeout) {
        return new ClientOptions(
                cancelOnDisconnect, connectTimeout, timeout, maxQueuedCount, settings, tls, cancelGracePeriod);
    }
}
