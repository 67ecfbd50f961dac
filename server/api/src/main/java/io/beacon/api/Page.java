package io.beacon.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
 * starts with such late rows. A list without a time range is paged by row_key alone if an index has that order.
 */
final class Page {
    interface RowWriter {
        void writeRow(ResultSet row, ArrayNode items) throws SQLException;
    }

    private static final Pattern CURSOR =
            Pattern.compile("(?<position>([0-9]{1,17})-([0-9]{1,9})-([0-9]{1,18}))(?:-(?<maxRowKey>[0-9]{1,18}))?");

    /** A cursor without it, such as one of release 0.4.0, continues in the order of time. */
    private static final String ROW_KEY_ORDER_SUFFIX = "-0";

    private final ObjectNode response = JsonNodeFactory.instance.objectNode();
    private final ArrayNode items = response.putArray("data");
    private final Query query = new Query();
    private final int limit;
    private final boolean includesLateRows;
    private final boolean orderedByRowKey;
    private @Nullable String lastPosition;
    private @Nullable String lastCursor;

    /**
     * Rows are oldest first with the parameter since, and otherwise newest first.
     *
     * @param rows must end in a WHERE clause
     * @param maxRowKey selects the highest row_key of the list's pair, or is null for a list of several pairs
     * @param hasRowKeyIndex whether rows are those of one pair, and an index has exactly them in the order of row_key
     */
    Page(Query rows, @Nullable Query maxRowKey, boolean hasRowKeyIndex, Parameters parameters) {
        limit = parameters.getLimit();
        response.putNull("cursor");
        OffsetDateTime since = parameters.findTime("since");
        OffsetDateTime until = parameters.findTime("until");
        rows.appendIfPresent("AND time >= ?", since).appendIfPresent("AND time < ?", until);
        String cursor = parameters.findText("cursor");
        orderedByRowKey = hasRowKeyIndex
                && since == null
                && until == null
                && (cursor == null || cursor.endsWith(ROW_KEY_ORDER_SUFFIX));
        includesLateRows = since != null && maxRowKey != null;
        query.append("SELECT *, (")
                .appendQuery(includesLateRows ? Objects.requireNonNull(maxRowKey) : new Query().append("0"))
                .append(") AS max_row_key FROM (");
        Query nextRows = new Query().appendQuery(rows);
        if (cursor != null) {
            Matcher parts = CURSOR.matcher(cursor);
            if (!parts.matches()) {
                throw ApiException.createInvalidField("cursor must be that of an earlier response");
            }
            lastPosition = parts.group("position");
            if (orderedByRowKey) {
                nextRows.append("AND row_key < ?", Long.parseLong(parts.group(4)));
            } else {
                appendComparison(nextRows, since == null ? "<" : ">", parts);
            }
            if (includesLateRows && parts.group("maxRowKey") != null) {
                // An order by the bare key would make the planner scan every later row for a late one.
                query.append("SELECT *, row_key AS late_row_key FROM (");
                appendComparison(query.appendQuery(rows), "<", parts)
                        .append(
                                "AND row_key > ? ORDER BY row_key + 0 LIMIT ?",
                                Long.parseLong(parts.group("maxRowKey")),
                                limit + 1)
                        .append(") late_rows UNION ALL");
            }
        }
        String order = orderedByRowKey
                ? "row_key DESC"
                : "time %1$s, pair_id %1$s, row_key %1$s".formatted(since == null ? "DESC" : "ASC");
        query.append("SELECT *, NULL::bigint AS late_row_key FROM (")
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

    Query getQuery() {
        return query;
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
