package io.beacon.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.zaxxer.hikari.HikariDataSource;
import io.beacon.client.Pair;
import io.beacon.sink.Database;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the sink's tables together with the sequences up to which they are complete. Thread safe. */
final class HistoryDatabase implements AutoCloseable {
    interface RowHandler {
        void handleRow(ResultSet row) throws SQLException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(HistoryDatabase.class);

    private final HikariDataSource pool = new HikariDataSource();

    /** Fails at once if the database is unreachable. Later outages fail only their requests. */
    HistoryDatabase(Database database) {
        try {
            database.openConnection().close();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot connect to the database: " + e.getMessage(), e);
        }
        Properties properties = database.copyProperties();
        // A generic plan would ignore that one account or pair has most of the rows.
        properties.setProperty(
                "options",
                "-c plan_cache_mode=force_custom_plan -c jit=off -c statement_timeout=" + ApiException.TIMEOUT_SECONDS
                        + "s");
        properties.setProperty("socketTimeout", String.valueOf(2 * ApiException.TIMEOUT_SECONDS));
        properties.setProperty("ApplicationName", "beacon api");
        pool.setJdbcUrl(database.getJdbcUrl());
        pool.setDataSourceProperties(properties);
        pool.setAutoCommit(false);
        pool.setReadOnly(true);
        pool.setTransactionIsolation("TRANSACTION_REPEATABLE_READ");
        pool.setConnectionTimeout(TimeUnit.SECONDS.toMillis(2));
    }

    /** Runs query, and returns the sequence of pair in the same snapshot. If pair is null, it returns that of each pair that accountId has used. */
    ObjectNode readRows(Query query, @Nullable Pair pair, int accountId, RowHandler handler) {
        ObjectNode sequences = JsonNodeFactory.instance.objectNode();
        Query positions = new Query().append("SELECT symbol, last_sequence FROM beacon.pairs");
        if (pair == null) {
            positions.append("JOIN beacon.account_pairs USING (pair_id) WHERE account_id = ?", accountId);
        } else {
            sequences.put(pair.symbol(), 0);
            positions.append("WHERE pair_id = ?", pair.pairId());
        }
        try (Connection connection = pool.getConnection()) {
            // The sink exits at the first such pair, so others can have discarded rows too.
            new Query()
                    .append("SELECT symbol FROM beacon.pairs WHERE history_discarded LIMIT 1")
                    .readRows(connection, row -> {
                        throw ApiException.createUnavailable(
                                "the database has a discarded history of " + row.getString("symbol"));
                    });
            positions.readRows(connection, row -> sequences.put(row.getString("symbol"), row.getLong("last_sequence")));
            if (pair != null && sequences.size() > 1) {
                throw ApiException.createUnavailable("the database has another pair with pairId=" + pair.pairId());
            }
            query.readRows(connection, handler);
            return sequences;
        } catch (SQLException e) {
            LOG.warn("a query failed: sqlState={}: {}", e.getSQLState(), e.getMessage());
            throw ApiException.createUnavailable("the database is unavailable, or the sink has not prepared it");
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
