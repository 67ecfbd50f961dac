package io.beacon.coordinator.store;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;

/**
 * Tests a link with TCP connection attempts. The peer's kernel accepts or refuses each after one round trip, so the
 * result depends on neither the peer's disk nor its release.
 */
final class LinkProbe {
    private static final int MAX_ATTEMPT_COUNT = 15;
    private static final int MIN_TIMEOUT_COUNT = 3;

    private LinkProbe() {}

    /** Returns true if delay or packet loss makes MIN_TIMEOUT_COUNT attempts exceed timeoutMillis. Blocks. */
    static boolean isImpaired(InetSocketAddress address, int timeoutMillis) {
        int timeoutCount = 0;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && timeoutCount < MIN_TIMEOUT_COUNT; attempt++) {
            if (exceedsTimeout(address, timeoutMillis)) {
                timeoutCount++;
            }
        }
        return timeoutCount == MIN_TIMEOUT_COUNT;
    }

    private static boolean exceedsTimeout(InetSocketAddress address, int timeoutMillis) {
        try (Socket socket = new Socket()) {
            socket.connect(address, timeoutMillis);
            return false;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }
}
