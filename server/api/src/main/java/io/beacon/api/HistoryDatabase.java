package io.beacon.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.zaxxer.hikari.HikariDataSource;
import io.beacon.api.HistoryVerifier.StoredPosition;
import io.beacon.client.Pair;
import io.beacon.sink.Database;
import io.beacon.sink.SinkHeartbeat;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the sink's tables together with the sequences up to which they are complete. Thread safe. */
final class HistoryDatabase implements AutoCloseable {
    interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    /** Runs queries in one snapshot. */
    interface RowSource {
        void readRows(Connection connection, RowHandler handler) throws SQLException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(HistoryDatabase.class);

    private final HikariDataSource pool = new HikariDataSource();
    private final Supplier<HistoryVerifier> verifier;

    /** Fails at once if the database is unreachable. Later outages fail only their requests. */
    HistoryDatabase(Database database, Supplier<HistoryVerifier> verifier) {
        this.verifier = verifier;
        try {
            database.openConnection().close();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot connect to the database: " + e.getMessage(), e);
        }
        pool.setJdbcUrl(database.getJdbcUrl());
        pool.setDataSourceProperties(database.copyProperties());
        // Otherwise each request would try to start the pool, one at a time, and outside the connection timeout.
        pool.setInitializationFailTimeout(-1);
        pool.setAutoCommit(false);
        pool.setConnectionTimeout(TimeUnit.SECONDS.toMillis(2));
        // A request discards each connection to a lost host that it tries.
        pool.setValidationTimeout(250);
    }

    /**
     * Runs query, and returns the fields that say how current its snapshot is. They have the sequence of pair, or if that is null, of each pair
     * that accountId has used.
     */
    ObjectNode readRows(RowSource query, @Nullable Pair pair, int accountId, RowHandler handler) {
        return ApiException.awaitFeedResponse(startRead(query, pair, accountId, handler));
    }

    /** As {@link #readRows}, but it blocks only for the database. The rows are valid once the result has completed. */
    CompletableFuture<ObjectNode> startRead(RowSource query, @Nullable Pair pair, int accountId, RowHandler handler) {
        ObjectNode fields = JsonNodeFactory.instance.objectNode();
        ObjectNode sequences = fields.putObject("sequences");
        List<StoredPosition> storedPositions = new ArrayList<>();
        Query positions =
                new Query().append("SELECT pair_id, symbol, last_sequence, last_timestamp_nanos FROM beacon.pairs");
        if (pair == null) {
            positions.append("JOIN beacon.account_pairs USING (pair_id) WHERE account_id = ?", accountId);
        } else {
            sequences.put(pair.symbol(), 0);
            positions.append("WHERE pair_id = ?", pair.pairId());
        }
        try (Connection connection = pool.getConnection()) {
            beginTransaction(connection);
            positions.readRows(connection, row -> {
                sequences.put(row.getString("symbol"), row.getLong("last_sequence"));
                storedPositions.add(new StoredPosition(
                        row.getInt("pair_id"), row.getLong("last_sequence"), row.getLong("last_timestamp_nanos")));
            });
            if (pair != null && sequences.size() > 1) {
                throw ApiException.createUnavailable("the database has another pair with pairId=" + pair.pairId());
            }
            query.readRows(connection, handler);
            SinkHeartbeat.readLagMillis(connection)
                    .ifPresentOrElse(
                            lagMillis -> fields.put("lagMillis", lagMillis), () -> fields.putNull("lagMillis"));
        } catch (SQLException e) {
            throw convertFailure(e);
        }
        return verifier.get().verifyPositions(storedPositions).thenApply(unused -> fields);
    }

    /** Blocks. */
    OptionalLong readLagMillis() {
        try (Connection connection = pool.getConnection()) {
            beginTransaction(connection);
            return SinkHeartbeat.readLagMillis(connection);
        } catch (SQLException e) {
            throw convertFailure(e);
        }
    }

    private static void beginTransaction(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SET LOCAL jit = off;"
                    + " SET LOCAL statement_timeout = '" + ApiException.TIMEOUT_SECONDS + "s'");
        }
    }

    private static ApiException convertFailure(SQLException failure) {
        LOG.warn("a query failed: sqlState={}: {}", failure.getSQLState(), failure.getMessage());
        return ApiException.createUnavailable("the database is unavailable, or the sink has not prepared it");
    }

    @Override
    public void close() {
        pool.close();
    }
}
