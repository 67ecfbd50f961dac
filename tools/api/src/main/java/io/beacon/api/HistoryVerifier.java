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

    private record Entry(
            PositionWatch watch, StoredPosition position, CompletableFuture<Void> confirmation, long usedNanos) {}

    private static final long MAX_UNUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final FeedClient client;
    private final Map<Integer, Entry> entriesByPairId = new HashMap<>();

    HistoryVerifier(FeedClient client) {
        this.client = client;
    }

    /** The result completes or fails within {@link ApiException#TIMEOUT_SECONDS}. */
    CompletableFuture<Void> verifyPositions(List<StoredPosition> positions) {
        return CompletableFuture.allOf(positions.stream()
                .filter(position -> position.sequence > 0)
                .map(this::confirmPosition)
                .toArray(CompletableFuture<?>[]::new));
    }

    synchronized void closeUnusedWatches() {
        entriesByPairId.values().stream()
                .filter(entry -> System.nanoTime() - entry.usedNanos > MAX_UNUSED_NANOS)
                .forEach(entry -> entry.watch.close());
        entriesByPairId.values().removeIf(entry -> entry.watch.isClosed());
    }

    /** An open watch shows that the venue's history has not changed. The database can change, so each new position needs a confirmation. */
    private synchronized CompletableFuture<Void> confirmPosition(StoredPosition position) {
        Entry entry = entriesByPairId.get(position.pairId);
        PositionWatch watch;
        CompletableFuture<Void> confirmation;
        if (entry == null || entry.watch.isClosed()) {
            watch = client.watchPosition(position.pairId, position.sequence, position.timestampNanos);
            confirmation = limitWait(watch.getConfirmation());
        } else {
            watch = entry.watch;
            confirmation = entry.position.equals(position) && !entry.confirmation.isCompletedExceptionally()
                    ? entry.confirmation
                    : limitWait(watch.confirmPosition(position.sequence, position.timestampNanos));
        }
        entriesByPairId.put(position.pairId, new Entry(watch, position, confirmation, System.nanoTime()));
        return confirmation;
    }

    private static CompletableFuture<Void> limitWait(CompletableFuture<Void> confirmation) {
        return confirmation.orTimeout(ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
