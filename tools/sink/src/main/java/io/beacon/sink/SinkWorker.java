package io.beacon.sink;

import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies some pairs over one database connection. After a failure, whose commit may have succeeded, it restarts from the stored cursors. */
final class SinkWorker {
    private static final Logger LOG = LoggerFactory.getLogger(SinkWorker.class);
    private static final long RETRY_DELAY_MILLIS = 1000;
    private static final long MIN_BATCH_INTERVAL_MILLIS = 50;

    private final Database database;
    private final Supplier<FeedClient> feedClientFactory;
    private final boolean keepsUnfilledOrders;
    private final CompletableFuture<Void> termination;
    private volatile List<Pair> pairs = List.of();

    /** The worker fails termination at a permanent error, and stops once it is done. */
    SinkWorker(
            Database database,
            Supplier<FeedClient> feedClientFactory,
            boolean keepsUnfilledOrders,
            CompletableFuture<Void> termination) {
        this.database = database;
        this.feedClientFactory = feedClientFactory;
        this.keepsUnfilledOrders = keepsUnfilledOrders;
        this.termination = termination;
    }

    void setPairs(List<Pair> newPairs) {
        pairs = newPairs;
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
                    Thread.sleep(RETRY_DELAY_MILLIS);
                }
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            termination.completeExceptionally(e);
        }
    }

    private void copyOutcomes() throws SQLException, InterruptedException {
        try (Connection connection = database.openConnection();
                FeedClient client = feedClientFactory.get();
                BatchBuffer buffer = new BatchBuffer(keepsUnfilledOrders)) {
            BitSet subscribedPairIds = new BitSet();
            while (!termination.isDone()) {
                long startNanos = System.nanoTime();
                for (Pair pair : pairs) {
                    if (!subscribedPairIds.get(pair.pairId())) {
                        subscribedPairIds.set(pair.pairId());
                        subscribeToPair(client, buffer, pair, loadCursor(connection, pair));
                    }
                }
                BatchWriter.writeBatch(connection, buffer.takeBatch());
                Thread.sleep(Math.max(0, MIN_BATCH_INTERVAL_MILLIS - (System.nanoTime() - startNanos) / 1_000_000));
            }
        }
    }

    private void subscribeToPair(FeedClient client, BatchBuffer buffer, Pair pair, Cursor cursor) {
        var unused = client.subscribeToOutcomes(
                        pair.pairId(), cursor.sequence() + 1, cursor.timestampNanos(), buffer.createListener(cursor))
                .exceptionally(failure -> {
                    termination.completeExceptionally(new IllegalStateException(
                            "cannot continue " + pair.symbol() + " (see docs/postgres.md#failures): "
                                    + failure.getMessage(),
                            failure));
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
