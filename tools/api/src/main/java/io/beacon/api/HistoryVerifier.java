package io.beacon.api;

import io.beacon.client.FeedClient;
import io.beacon.client.PositionWatch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Checks that the database holds the venue's history. A stopped sink cannot notice that a restore has discarded its rows. Thread safe. */
final class HistoryVerifier {
    record StoredPosition(int pairId, long sequence, long timestampNanos) {}

    private record Entry(PositionWatch watch, long usedNanos) {}

    private static final long MAX_UNUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final FeedClient client;
    private final Map<Integer, Entry> entriesByPairId = new HashMap<>();

    HistoryVerifier(FeedClient client) {
        this.client = client;
    }

    void verifyPositions(List<StoredPosition> positions) {
        ApiException.awaitFeedResponse(CompletableFuture.allOf(positions.stream()
                .filter(position -> position.sequence > 0)
                .map(position -> getWatch(position).getConfirmation())
                .toArray(CompletableFuture<?>[]::new)));
    }

    synchronized void closeUnusedWatches() {
        entriesByPairId.values().stream()
                .filter(entry -> System.nanoTime() - entry.usedNanos > MAX_UNUSED_NANOS)
                .forEach(entry -> entry.watch.close());
        entriesByPairId.values().removeIf(entry -> entry.watch.isClosed());
    }

    /** An open watch also covers the sink's later positions, because the history has not changed since it was confirmed. */
    private synchronized PositionWatch getWatch(StoredPosition position) {
        Entry entry = entriesByPairId.get(position.pairId);
        PositionWatch watch = entry == null || entry.watch.isClosed()
                ? client.watchPosition(position.pairId, position.sequence, position.timestampNanos)
                : entry.watch;
        entriesByPairId.put(position.pairId, new Entry(watch, System.nanoTime()));
        return watch;
    }
}
