package io.beacon.sink;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The row of sink_heartbeats in which one connection of a sink records that it copies its pairs. */
public final class SinkHeartbeat {
    private final PostgresSink.Settings settings;
    private final int connectionIndex;

    SinkHeartbeat(PostgresSink.Settings settings, int connectionIndex) {
        this.settings = settings;
        this.connectionIndex = connectionIndex;
    }

    /** Returns whether every connection of a complete set of shards has written its row in the last 3 s of the database's clock. */
    public static boolean isEveryShardRunning(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("""
                        WITH running_shards AS (
                            SELECT DISTINCT shard_count, shard_index FROM beacon.sink_heartbeats WHERE time > now() - interval '3 s'
                            GROUP BY shard_count, shard_index, connection_count HAVING count(*) = connection_count
                        )
                        SELECT shard_count FROM running_shards GROUP BY shard_count HAVING count(*) = shard_count
                        """)) {
            return row.next();
        }
    }

    /** Requires that connection has no open transaction. The statement commits itself, so a paused sink keeps no row locked. */
    void writeRow(Connection connection) throws SQLException {
        connection.setAutoCommit(true);
        try (PreparedStatement statement = connection.prepareStatement("""
                SELECT set_config('lock_timeout', '5s', true);
                INSERT INTO beacon.sink_heartbeats VALUES (?, ?, ?, ?, now())
                ON CONFLICT (shard_count, shard_index, connection_count, connection_index) DO UPDATE SET time = excluded.time
                """)) {
            statement.setInt(1, settings.shardCount());
            statement.setInt(2, settings.shardIndex());
            statement.setInt(3, settings.connectionCount());
            statement.setInt(4, connectionIndex);
            statement.execute();
        }
        connection.setAutoCommit(false);
    }
}
