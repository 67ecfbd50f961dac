package io.beacon.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Pages a list by the key (time, pair_id, row_key), so that new rows shift no later page. An owner with a slower clock can add rows
 * before the cursor. In the list of one pair from a time, the cursor therefore has the highest row_key that existed, and the next page
 * starts with such late rows. Any other list of one pair is paged by row_key alone.
 */
final class Page implements HistoryDatabase.RowSource {
    interface RowWriter {
        void writeRow(ResultSet row, ArrayNode items) throws SQLException;
    }

    private static final Pattern CURSOR =
            Pattern.compile("(?<position>([0-9]{1,17})-([0-9]{1,9})-([0-9]{1,18}))(?:-(?<maxRowKey>[0-9]{1,18}))?");

    /** A cursor without it, such as one of an earlier release, continues in the order of time. */
    private static final String ROW_KEY_ORDER_SUFFIX = "-0";

    private final ObjectNode response = JsonNodeFactory.instance.objectNode();
    private final ArrayNode items = response.putArray("data");
    private final Query rows;
    private final @Nullable PairRows pairRows;
    private final boolean hasRowKeyIndex;
    private final @Nullable OffsetDateTime since;
    private final @Nullable OffsetDateTime until;
    private final @Nullable Matcher cursor;
    private final int limit;
    private final boolean includesLateRows;
    private final boolean orderedByRowKey;
    private @Nullable String lastPosition;
    private @Nullable String lastCursor;

    /**
     * Rows are oldest first with the parameter since, and otherwise newest first.
     *
     * @param rows must end in a WHERE clause
     * @param pairRows is null for a list of several pairs
     * @param hasRowKeyIndex whether an index has exactly rows in the order of row_key
     */
    Page(Query rows, @Nullable PairRows pairRows, boolean hasRowKeyIndex, Parameters parameters) {
        limit = parameters.getLimit();
        response.putNull("cursor");
        since = parameters.findTime("since");
        until = parameters.findTime("until");
        this.rows = rows.appendIfPresent("AND time >= ?", since).appendIfPresent("AND time < ?", until);
        this.pairRows = pairRows;
        this.hasRowKeyIndex = hasRowKeyIndex && until == null;
        String cursorText = parameters.findText("cursor");
        cursor = cursorText == null ? null : CURSOR.matcher(cursorText);
        if (cursor != null) {
            if (!cursor.matches()) {
                throw ApiException.createInvalidField("cursor must be that of an earlier response");
            }
            lastPosition = cursor.group("position");
        }
        orderedByRowKey =
                pairRows != null && since == null && (cursorText == null || cursorText.endsWith(ROW_KEY_ORDER_SUFFIX));
        includesLateRows = pairRows != null && since != null;
    }

    @Override
    public void readRows(Connection connection, HistoryDatabase.RowHandler handler) throws SQLException {
        (orderedByRowKey ? createKeyOrderQuery(connection) : createTimeOrderQuery()).readRows(connection, handler);
    }

    private Query createKeyOrderQuery(Connection connection) throws SQLException {
        long endKey = cursor == null ? Long.MAX_VALUE : Long.parseLong(cursor.group(4));
        Query query = new Query()
                .append("SELECT *, NULL::bigint AS late_row_key FROM (")
                .appendQuery(rows);
        if (hasRowKeyIndex) {
            query.append("AND row_key < ? ORDER BY row_key", endKey);
        } else {
            // An order by the bare key would make the planner scan the pair's rows for those of the list.
            query.appendQuery(Objects.requireNonNull(pairRows)
                            .findLastRowConditions(connection, rows, endKey, until, limit + 1))
                    .append("ORDER BY row_key + 0");
        }
        return query.append("DESC LIMIT ?) page ORDER BY row_key DESC", limit + 1);
    }

    private Query createTimeOrderQuery() {
        Query query = new Query()
                .append("SELECT *, (")
                .appendQuery(
                        includesLateRows ? Objects.requireNonNull(pairRows).selectMaxKey() : new Query().append("0"))
                .append(") AS max_row_key FROM (");
        Query nextRows = new Query().appendQuery(rows);
        if (cursor != null) {
            appendComparison(nextRows, since == null ? "<" : ">", cursor);
            if (includesLateRows && cursor.group("maxRowKey") != null) {
                // An order by the bare key would make the planner scan every later row for a late one.
                query.append("SELECT *, row_key AS late_row_key FROM (");
                appendComparison(query.appendQuery(rows), "<", cursor)
                        .append(
                                "AND row_key > ? ORDER BY row_key + 0 LIMIT ?",
                                Long.parseLong(cursor.group("maxRowKey")),
                                limit + 1)
                        .append(") late_rows UNION ALL");
            }
        }
        String order = "time %1$s, pair_id %1$s, row_key %1$s".formatted(since == null ? "DESC" : "ASC");
        return query.append("SELECT *, NULL::bigint AS late_row_key FROM (")
                .appendQuery(nextRows)
                .append("ORDER BY " + order + " LIMIT ?) next_rows) page", limit + 1)
                .append("ORDER BY late_row_key NULLS LAST, " + order + " LIMIT ?", limit + 1);
    }

    /** The indexes end with time, so only the first condition can bound their scan. */
    private static Query appendComparison(Query rows, String operator, Matcher cursor) {
        OffsetDateTime time = Instant.EPOCH
                .plus(Long.parseLong(cursor.group(2)), ChronoUnit.MICROS)
                .atOffset(ZoneOffset.UTC);
        return rows.append(
                "AND time %1$s= ? AND (time, pair_id, row_key) %1$s (?, ?, ?)".formatted(operator),
                time,
                time,
                Integer.parseInt(cursor.group(3)),
                Long.parseLong(cursor.group(4)));
    }

    void addRow(ResultSet row, RowWriter writer) throws SQLException {
        if (items.size() == limit) {
            response.put("cursor", lastCursor);
            return;
        }
        writer.writeRow(row, items);
        boolean late = row.getObject("late_row_key") != null;
        if (!late) {
            lastPosition = ChronoUnit.MICROS.between(Instant.EPOCH, row.getObject("time", OffsetDateTime.class)) + "-"
                    + row.getInt("pair_id") + "-" + row.getLong("row_key");
        }
        lastCursor = includesLateRows
                ? lastPosition + "-" + row.getLong(late ? "row_key" : "max_row_key")
                : lastPosition + (orderedByRowKey ? ROW_KEY_ORDER_SUFFIX : "");
    }

    ObjectNode getResponse() {
        return response;
    }
}
