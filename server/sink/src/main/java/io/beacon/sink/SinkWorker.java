package io.beacon.sink;

import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import io.beacon.client.PositionWatch;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies some pairs over one database connection. After a failure, whose commit may have succeeded, it restarts from the stored cursors. */
final class SinkWorker {
    /** The worker's pairs, which include every one that existed at requestNanos. */
    private record Listing(List<Pair> pairs, long requestNanos) {}

    private static final Logger LOG = LoggerFactory.getLogger(SinkWorker.class);
    private static final long RETRY_DELAY_MILLIS = 1000;
    private static final long MIN_BATCH_INTERVAL_MILLIS = 50;
    private static final long CURSOR_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Database database;
    private final Supplier<FeedClient> feedClientFactory;
    private final IntPredicate pairIdFilter;
    private final SinkHeartbeat heartbeat;
    private final int index;
    private final SinkMetrics metrics;
    private final boolean keepsUnfilledOrders;
    private final CompletableFuture<Void> termination;
    /** Null until a feed has listed the pairs. */
    private volatile @Nullable Listing listing;

    private boolean lockTimedOut;

    /** The worker fails termination at a permanent error, and stops once it is done. */
    SinkWorker(
            Database database,
            Supplier<FeedClient> feedClientFactory,
            PostgresSink.Settings settings,
            int index,
            SinkMetrics metrics,
            CompletableFuture<Void> termination) {
        this.database = database;
        this.feedClientFactory = feedClientFactory;
        this.index = index;
        this.metrics = metrics;
        pairIdFilter = settings.createPairIdFilter(index);
        heartbeat = new SinkHeartbeat(settings, index);
        keepsUnfilledOrders = settings.keepsUnfilledOrders();
        this.termination = termination;
    }

    void setPairs(List<Pair> allPairs, long requestNanos) {
        listing = new Listing(
                allPairs.stream()
                        .filter(pair -> pairIdFilter.test(pair.pairId()))
                        .toList(),
                requestNanos);
    }

    void runWithRetries() {
        try {
            while (!termination.isDone()) {
                try {
                    copyOutcomes();
                } catch (SQLException e) {
                    if (!Database.isTransient(e)) {
                        throw new IllegalStateException("the database refused a statement: " + e.getMessage(), e);
                    }
                    LOG.warn("retrying after a database failure: sqlState={}: {}", e.getSQLState(), e.getMessage());
                    metrics.failureCount.increment();
                    lockTimedOut = Database.LOCK_TIMEOUT_STATE.equals(e.getSQLState());
                    Thread.sleep(RETRY_DELAY_MILLIS);
                }
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            termination.completeExceptionally(e);
        }
    }

    private void copyOutcomes() throws SQLException, InterruptedException {
        try (Connection connection = database.openPrimaryConnection();
                FeedClient client = feedClientFactory.get();
                BatchBuffer buffer = new BatchBuffer(keepsUnfilledOrders)) {
            if (lockTimedOut) {
                Database.terminateStalledSinks(connection);
            }
            Map<Integer, Long> storedSequencesByPairId = new HashMap<>();
            BitSet watchedPairIds = new BitSet();
            Map<Integer, Long> completeNanosByPairId = new ConcurrentHashMap<>();
            OptionalLong storedCompleteNanos = OptionalLong.empty();
            long lastCheckNanos = System.nanoTime();
            long lastHeartbeatNanos = lastCheckNanos;
            while (!termination.isDone()) {
                long startNanos = System.nanoTime();
                Listing current = listing;
                OptionalLong completeNanos = OptionalLong.empty();
                if (current != null) {
                    List<Pair> newPairs = current.pairs.stream()
                            .filter(pair -> !storedSequencesByPairId.containsKey(pair.pairId()))
                            .toList();
                    if (!newPairs.isEmpty() || startNanos - lastCheckNanos > CURSOR_CHECK_INTERVAL_NANOS) {
                        lastCheckNanos = startNanos;
                        Database.beginTransaction(connection);
                        for (Pair pair : newPairs) {
                            Cursor cursor = loadCursor(connection, pair);
                            storedSequencesByPairId.put(pair.pairId(), cursor.sequence());
                            subscribeToPair(
                                    client,
                                    buffer,
                                    pair,
                                    cursor,
                                    nanos -> completeNanosByPairId.put(pair.pairId(), nanos));
                        }
                        verifyCursors(connection, client, storedSequencesByPairId, watchedPairIds);
                        connection.commit();
                    }
                    if (startNanos - lastHeartbeatNanos > HEARTBEAT_INTERVAL_NANOS) {
                        lastHeartbeatNanos = startNanos;
                        completeNanos = findCompleteNanos(current, completeNanosByPairId);
                    }
                }
                // The batch is taken after completeNanos, so it has the last outcomes from before that time.
                Batch batch = buffer.takeBatch();
                BatchWriter.writeBatch(connection, batch);
                for (Batch.CursorChange change : batch.cursorsByPairId.values()) {
                    storedSequencesByPairId.put(change.pairId(), change.cursor().sequence());
                    metrics.outcomeCount.add(change.cursor().sequence() - change.storedSequence());
                }
                if (completeNanos.isPresent() && !completeNanos.equals(storedCompleteNanos)) {
                    heartbeat.writeRow(connection, completeNanos.getAsLong());
                    metrics.recordCompletion(index, completeNanos.getAsLong());
                    storedCompleteNanos = completeNanos;
                }
                Thread.sleep(Math.max(0, MIN_BATCH_INTERVAL_MILLIS - (System.nanoTime() - startNanos) / 1_000_000));
            }
        }
    }

    /** Returns a time before which every outcome of every pair has been received, unless a pair has not reached its end yet. */
    private static OptionalLong findCompleteNanos(Listing listing, Map<Integer, Long> completeNanosByPairId) {
        long earliestNanos = listing.requestNanos;
        for (Pair pair : listing.pairs) {
            Long nanos = completeNanosByPairId.get(pair.pairId());
            if (nanos == null) {
                return OptionalLong.empty();
            }
            earliestNanos += Math.min(0, nanos - earliestNanos);
        }
        return OptionalLong.of(earliestNanos);
    }

    /**
     * Fails if the database has lost a commit, which no batch would reveal while the pair is idle. A feed must confirm each stored pair that
     * is not listed, because a restore may have discarded it.
     */
    private void verifyCursors(
            Connection connection, FeedClient client, Map<Integer, Long> storedSequencesByPairId, BitSet watchedPairIds)
            throws SQLException {
        Map<Integer, Long> missingSequencesByPairId = new HashMap<>(storedSequencesByPairId);
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(
                        "SELECT pair_id, symbol, last_sequence, last_timestamp_nanos FROM beacon.pairs")) {
            while (row.next()) {
                int pairId = row.getInt("pair_id");
                long sequence = row.getLong("last_sequence");
                if (storedSequencesByPairId.containsKey(pairId)) {
                    missingSequencesByPairId.computeIfPresent(
                            pairId, (key, expected) -> sequence < expected ? expected : null);
                } else if (sequence > 0 && pairIdFilter.test(pairId) && !watchedPairIds.get(pairId)) {
                    watchedPairIds.set(pairId);
                    PositionWatch watch = client.watchPosition(pairId, sequence, row.getLong("last_timestamp_nanos"));
                    terminateOnFailure(watch.getConfirmation().thenRun(watch::close), row.getString("symbol"));
                }
            }
        }
        if (!missingSequencesByPairId.isEmpty()) {
            throw new SQLTransactionRollbackException(
                    "the database has lost stored outcomes: pairIds=" + missingSequencesByPairId.keySet(), "40001");
        }
    }

    private void subscribeToPair(
            FeedClient client, BatchBuffer buffer, Pair pair, Cursor cursor, LongConsumer completionListener) {
        terminateOnFailure(
                client.subscribeToOutcomes(
                        pair.pairId(),
                        cursor.sequence() + 1,
                        cursor.timestampNanos(),
                        buffer.createListener(cursor),
                        completionListener),
                pair.symbol());
    }

    private void terminateOnFailure(CompletableFuture<Void> feedRequest, String symbol) {
        var unused = feedRequest.exceptionally(failure -> {
            Throwable cause =
                    failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure;
            termination.completeExceptionally(new IllegalStateException(
                    "cannot continue " + symbol + " (see docs/postgres.md#failures): " + cause.getMessage(), cause));
            return null;
        });
    }

    /** Adds the pair's row if it is missing. */
    private static Cursor loadCursor(Connection connection, Pair pair) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("""
                INSERT INTO beacon.pairs (pair_id, symbol, tick_size, lot_size) VALUES (?, ?, ?, ?)
                ON CONFLICT (pair_id) DO UPDATE SET symbol = excluded.symbol
                WHERE (pairs.symbol, pairs.tick_size, pairs.lot_size) = (excluded.symbol, excluded.tick_size, excluded.lot_size)
                RETURNING last_sequence, last_timestamp_nanos, funds_check, maker_fee_ppm, taker_fee_ppm
                """)) {
            statement.setInt(1, pair.pairId());
            statement.setString(2, pair.symbol());
            statement.setBigDecimal(3, pair.tickSize());
            statement.setBigDecimal(4, pair.lotSize());
            try (ResultSet row = statement.executeQuery()) {
                if (!row.next()) {
                    throw new IllegalStateException(
                            "the database has another pair with this identifier, from another cluster"
                                    + " or a discarded history: pairId=" + pair.pairId() + ", symbol=" + pair.symbol());
                }
                return new Cursor(row.getLong(1), row.getLong(2), row.getBoolean(3), row.getInt(4), row.getInt(5));
            }
        }
    }
}
