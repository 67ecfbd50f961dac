package io.beacon.api;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.OffsetDateTime;
import org.jspecify.annotations.Nullable;

/** The table behind a list of one pair. Its row_key rises with each new row, while its time can decrease after a change of the owner. */
record PairRows(int pairId, Table table) {
    enum Table {
        TRADES("beacon.trades", "sequence", "time"),
        ORDERS("beacon.orders", "order_id", "created_time");

        private final String name;
        private final String keyColumn;
        private final String timeColumn;

        Table(String name, String keyColumn, String timeColumn) {
            this.name = name;
            this.keyColumn = keyColumn;
            this.timeColumn = timeColumn;
        }
    }

    Query selectMaxKey() {
        return new Query()
                .append("SELECT max(%s) FROM %s WHERE pair_id = ?".formatted(table.keyColumn, table.name), pairId);
    }

    /**
     * Returns conditions that the rowCount highest keys of rows below endKey meet. The indexes of rows end with the time, and one that ends with
     * the key would almost double the cost of storing a trade. The conditions limit both, so that either index reads few other rows.
     */
    Query findLastRowConditions(
            Connection connection, Query rows, long endKey, @Nullable OffsetDateTime until, int rowCount)
            throws SQLException {
        // Any rowCount rows give a lower bound. The latest ones by the clock of the pair's last row usually give the
        // exact one.
        long[] minKey = {0};
        new Query()
                .append("SELECT min(row_key) FROM (")
                .appendQuery(rows)
                .append("AND row_key + 0 < ? AND time <= (", endKey)
                .append(
                        "SELECT %1$s FROM %2$s WHERE pair_id = ? AND %3$s < ? ORDER BY %3$s DESC LIMIT 1"
                                .formatted(table.timeColumn, table.name, table.keyColumn),
                        pairId,
                        endKey)
                .append(") ORDER BY time DESC LIMIT ?) latest_rows HAVING count(*) = ?", rowCount, rowCount)
                .readRows(connection, row -> minKey[0] = row.getLong(1));
        Query conditions = new Query().append("AND row_key >= ? AND row_key < ?", minKey[0], endKey);
        if (table == Table.TRADES && minKey[0] > 0) {
            appendCandleBounds(connection, minKey[0], endKey, until, conditions);
        }
        return conditions;
    }

    /** Each candle has the lowest and highest key of its trades, so the candles give the minutes in which a range of keys lies. */
    private void appendCandleBounds(
            Connection connection, long minKey, long endKey, @Nullable OffsetDateTime until, Query conditions)
            throws SQLException {
        Query overlap = new Query()
                .append("pair_id = ? AND last_sequence >= ? AND first_sequence < ?", pairId, minKey, endKey)
                .appendIfPresent("AND start_time < ?", until);
        new Query()
                .append(
                        "WITH hours AS (SELECT min(start_time), max(start_time) FROM beacon.candles WHERE duration = '1 hour' AND")
                .appendQuery(overlap)
                .append("""
                        ) SELECT min(start_time), max(start_time) + interval '1 minute', max(last_sequence) FROM beacon.candles
                        WHERE duration = '1 minute' AND start_time >= (SELECT min FROM hours)
                            AND start_time < (SELECT max + interval '1 hour' FROM hours) AND""")
                .appendQuery(overlap)
                .append("HAVING count(*) > 0")
                .readRows(
                        connection,
                        row -> conditions.append(
                                "AND time >= ? AND time < ? AND row_key <= ?",
                                row.getObject(1, OffsetDateTime.class),
                                row.getObject(2, OffsetDateTime.class),
                                row.getLong(3)));
    }
}
