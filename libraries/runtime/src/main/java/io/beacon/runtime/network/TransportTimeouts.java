package io.beacon.runtime.network;

import java.util.concurrent.TimeUnit;

/** The timing that every binding of {@link Environment} gives its connections. */
public final class TransportTimeouts {
    /** TCP would retransmit a lost SYN at this time; a new attempt is as fast and does not back off. */
    public static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How often an idle internal connection sends a keepalive. */
    public static final long KEEPALIVE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** An internal connection closes after this long without input, not counting time in which it did not read. */
    public static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Bounds a TLS handshake and the link authentication after it. Without TLS, the silence timeout does. */
    public static final long TLS_HANDSHAKE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

    private TransportTimeouts() {}
}
