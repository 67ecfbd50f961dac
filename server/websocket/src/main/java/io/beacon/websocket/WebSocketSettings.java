package io.beacon.websocket;

import static io.beacon.cluster.SettingChecks.requirePositive;

/**
 * The limits that WebSocket order entry adds to those of the gateway.
 *
 * @param maxMessageBytes the length of one message from a client, over all its fragments
 * @param maxMessagesPerSecond messages and pings per connection, with a burst of one second
 */
public record WebSocketSettings(int maxMessageBytes, int maxMessagesPerSecond) {
    public WebSocketSettings {
        requirePositive("max_message_bytes", maxMessageBytes);
        requirePositive("max_messages_per_second", maxMessagesPerSecond);
    }

    public static WebSocketSettings createDefault() {
        return new WebSocketSettings(128 << 10, 500_000);
    }
}
