package io.beacon.runtime.network;

import java.net.SocketAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct handshake failure once per interval, because a misconfigured peer retries continuously. */
final class HandshakeLog {
    private static final Logger LOG = LoggerFactory.getLogger(HandshakeLog.class);
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_COUNT_PER_INTERVAL = 16;

    private final Set<String> loggedFailures = new HashSet<>();
    private long intervalStartNanos = System.nanoTime();

    void logFailure(String endpoint, String cause, @Nullable SocketAddress remoteAddress) {
        if (System.nanoTime() - intervalStartNanos > INTERVAL_NANOS) {
            intervalStartNanos = System.nanoTime();
            loggedFailures.clear();
        }
        if (loggedFailures.size() < MAX_COUNT_PER_INTERVAL && loggedFailures.add(endpoint + cause)) {
            LOG.warn("handshake {} failed: remoteAddress={}, cause={}", endpoint, remoteAddress, cause);
        }
    }
}
