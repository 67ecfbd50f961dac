package io.beacon.websocketprotocol;

/** The error codes that the WebSocket layer produces itself. The others are the reasons of the binary protocol. */
public enum ErrorCode {
    PROTOCOL_ERROR(false),
    MESSAGE_TOO_LARGE(false),
    MISSING_FIELD(false),
    INVALID_FIELD(false),
    UNKNOWN_FIELD(false),
    UNKNOWN_PAIR(false),
    PAIR_ON_OTHER_FEED(true),
    RATE_LIMIT(true),
    SLOW_CONSUMER(true),
    IDLE_TIMEOUT(true),
    UNAVAILABLE(true);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    public boolean isRetryable() {
        return retryable;
    }
}
