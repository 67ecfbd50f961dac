package io.beacon.api;

import io.beacon.client.FeedClient;
import io.beacon.client.PositionWatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks that the database holds the venue's history. A stopped sink cannot notice that a restore has discarded its rows. Thread safe. */
final class HistoryVerifier {
    record StoredPosition(int pairId, long sequence, long timestampNanos) {}

    private record Entry(
            PositionWatch watch, StoredPosition position, CompletableFuture<Void> confirmation, long usedNanos) {
        boolean coversPosition(StoredPosition other) {
            return position.equals(other) && !confirmation.isCompletedExceptionally();
        }
    }

    private static final long MAX_UNUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** A watch confirms one position at a time, and the sink stores 20 each second. This many suffice for a round trip of 1.6 s. */
    private static final int MAX_WATCH_COUNT_PER_PAIR = 32;

    private final FeedClient client;
    private final Map<Integer, List<Entry>> entriesByPairId = new HashMap<>();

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
                .flatMap(List::stream)
                .filter(entry -> System.nanoTime() - entry.usedNanos > MAX_UNUSED_NANOS)
                .forEach(entry -> entry.watch.close());
    }

    /** An open watch shows that the venue's history has not changed. The database can change, so each new position needs a confirmation. */
    private synchronized CompletableFuture<Void> confirmPosition(StoredPosition position) {
        List<Entry> entries = entriesByPairId.computeIfAbsent(position.pairId, unused -> new ArrayList<>());
        entries.removeIf(entry -> entry.watch.isClosed());
        Entry previous = selectEntry(entries, position);
        PositionWatch watch;
        CompletableFuture<Void> confirmation;
        if (previous == null) {
            watch = client.watchPosition(position.pairId, position.sequence, position.timestampNanos);
            confirmation = limitWait(watch.getConfirmation());
        } else {
            watch = previous.watch;
            confirmation = previous.coversPosition(position)
                    ? previous.confirmation
                    : limitWait(watch.confirmPosition(position.sequence, position.timestampNanos));
            entries.remove(previous);
        }
        entries.add(0, new Entry(watch, position, confirmation, System.nanoTime()));
        return confirmation;
    }

    /** entries are most recently used first, so surplus watches stay unused. Returns null if a new watch is needed. */
    private static @Nullable Entry selectEntry(List<Entry> entries, StoredPosition position) {
        return entries.stream()
                .filter(entry -> entry.coversPosition(position))
                .findFirst()
                .or(() -> entries.stream()
                        .filter(entry -> entry.confirmation.isDone())
                        .findFirst())
                .orElse(entries.size() < MAX_WATCH_COUNT_PER_PAIR ? null : entries.get(entries.size() - 1));
    }

    private static CompletableFuture<Void> limitWait(CompletableFuture<Void> confirmation) {
        return confirmation.orTimeout(ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
}
