package io.beacon.api;

import io.beacon.client.FeedClient;
import io.beacon.sink.FeedAccess;
import io.beacon.sink.FeedAccessMonitor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The server's connections to the feeds, which it replaces when the feeds or the key change. Thread safe. */
final class FeedConnections implements AutoCloseable {
    private record Generation(FeedAccess access, FeedClient client, HistoryVerifier verifier, MarketStates states) {
        static Generation openConnections(FeedAccess access) {
            FeedClient client = access.createClient();
            return new Generation(access, client, new HistoryVerifier(client), new MarketStates(access));
        }

        void close() {
            states.closeSubscriptions();
            client.close();
        }
    }

    private final FeedAccessMonitor monitor;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private volatile Generation current;

    FeedConnections(FeedAccessMonitor monitor) {
        this.monitor = monitor;
        current = Generation.openConnections(monitor.getAccess());
        var unused = timer.scheduleAtFixedRate(this::updateConnections, 1, 1, TimeUnit.SECONDS);
    }

    FeedAccess getAccess() {
        return current.access;
    }

    FeedClient getClient() {
        return current.client;
    }

    HistoryVerifier getVerifier() {
        return current.verifier;
    }

    MarketStates getStates() {
        return current.states;
    }

    private void updateConnections() {
        Generation previous = current;
        previous.states.removeClosedSubscriptions();
        previous.verifier.closeUnusedWatches();
        FeedAccess access = monitor.getAccess();
        if (!access.equals(previous.access)) {
            current = Generation.openConnections(access);
            // The requests that use the previous connections have ended by then.
            var unused = timer.schedule(previous::close, 2 * ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
        current.close();
    }
}
