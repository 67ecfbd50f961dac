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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Pages a list by the key (time, pair_id, row_key), so that new rows shift no later page. */
final class Page {
    interface RowWriter {
        void writeRow(ResultSet row, ArrayNode items) throws SQLException;
    }

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,17})-([0-9]{1,9})-([0-9]{1,18})");

    private final ObjectNode response = JsonNodeFactory.instance.objectNode();
    private final ArrayNode items = response.putArray("data");
    private final int limit;
    private @Nullable String lastCursor;

    /** query must end in a WHERE clause. Rows are oldest first with the parameter since, and otherwise newest first. */
    Page(Query query, Parameters parameters) {
        limit = parameters.getLimit();
        response.putNull("cursor");
        OffsetDateTime since = parameters.findTime("since");
        query.appendIfPresent("AND time >= ?", since).appendIfPresent("AND time < ?", parameters.findTime("until"));
        String cursor = parameters.findText("cursor");
        if (cursor != null) {
            Matcher parts = CURSOR.matcher(cursor);
            if (!parts.matches()) {
                throw ApiException.createInvalidField("cursor must be that of an earlier response");
            }
            OffsetDateTime time = Instant.EPOCH
                    .plus(Long.parseLong(parts.group(1)), ChronoUnit.MICROS)
                    .atOffset(ZoneOffset.UTC);
            // The indexes end with time, so only the first condition can bound their scan.
            query.append(
                    "AND time %1$s= ? AND (time, pair_id, row_key) %1$s (?, ?, ?)".formatted(since == null ? "<" : ">"),
                    time,
                    time,
                    Integer.parseInt(parts.group(2)),
                    Long.parseLong(parts.group(3)));
        }
        query.append(
                "ORDER BY time %1$s, pair_id %1$s, row_key %1$s LIMIT ?".formatted(since == null ? "DESC" : "ASC"),
                limit + 1);
    }

    void addRow(ResultSet row, RowWriter writer) throws SQLException {
        if (items.size() == limit) {
            response.put("cursor", lastCursor);
            return;
        }
        writer.writeRow(row, items);
        lastCursor = ChronoUnit.MICROS.between(Instant.EPOCH, row.getObject("time", OffsetDateTime.class)) + "-"
                + row.getInt("pair_id") + "-" + row.getLong("row_key");
    }

    ObjectNode getResponse() {
        return response;
    }
}
