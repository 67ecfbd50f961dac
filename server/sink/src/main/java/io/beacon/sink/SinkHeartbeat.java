package io.beacon.sink;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.OptionalLong;

/** The row of sink_heartbeats in which one connection of a sink records up to which time it has stored its pairs. */
public final class SinkHeartbeat {
    /** A sink that keeps up confirms its pairs about once a second, so a higher lag means that it is stopped or behind. */
    public static final long MAX_CURRENT_LAG_MILLIS = 3000;

    private final PostgresSink.Settings settings;
    private final int connectionIndex;

    SinkHeartbeat(PostgresSink.Settings settings, int connectionIndex) {
        this.settings = settings;
        this.connectionIndex = connectionIndex;
    }

    /**
     * Returns an age such that the tables have every older outcome of every pair, by the database's clock. It is empty until each connection
     * of a complete set of shards has written its row.
     */
    public static OptionalLong readLagMillis(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("""
                        WITH processes AS (
                            SELECT shard_count, shard_index, min(time) AS time FROM beacon.sink_heartbeats
                            GROUP BY shard_count, shard_index, connection_count HAVING count(*) = connection_count
                        ), shards AS (SELECT shard_count, max(time) AS time FROM processes GROUP BY shard_count, shard_index)
                        SELECT ceil(1000 * extract(epoch FROM now() - least(min(time), now())))::bigint FROM shards
                        GROUP BY shard_count HAVING count(*) = shard_count ORDER BY 1 LIMIT 1
                        """)) {
            return row.next() ? OptionalLong.of(row.getLong(1)) : OptionalLong.empty();
        }
    }

    public static boolean isCurrent(OptionalLong lagMillis) {
        return lagMillis.orElse(Long.MAX_VALUE) <= MAX_CURRENT_LAG_MILLIS;
    }

    /**
     * Stores completeNanos, a System.nanoTime(), as a time of the database's clock. Requires that connection has no open transaction. The
     * statements commit themselves, so a paused sink keeps no row locked.
     */
    void writeRow(Connection connection, long completeNanos) throws SQLException {
        connection.setAutoCommit(true);
        try (Statement clockQuery = connection.createStatement();
                ResultSet clock = clockQuery.executeQuery("SELECT now()");
                PreparedStatement statement = connection.prepareStatement("""
                        SELECT set_config('lock_timeout', '5s', true);
                        INSERT INTO beacon.sink_heartbeats VALUES (?, ?, ?, ?, ?)
                        ON CONFLICT (shard_count, shard_index, connection_count, connection_index) DO UPDATE SET time = excluded.time
                        """)) {
            clock.next();
            statement.setInt(1, settings.shardCount());
            statement.setInt(2, settings.shardIndex());
            statement.setInt(3, settings.connectionCount());
            statement.setInt(4, connectionIndex);
            // The age is measured after the database's clock, so a delay can only make the time earlier.
            statement.setObject(
                    5, clock.getObject(1, OffsetDateTime.class).minusNanos(System.nanoTime() - completeNanos));
            statement.execute();
        }
        connection.setAutoCommit(false);
    }
}
