package io.beacon.api;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An SQL statement with its arguments. */
final class Query implements HistoryDatabase.RowSource {
    private final StringBuilder sql = new StringBuilder();
    private final List<Object> arguments = new ArrayList<>();

    Query append(String fragment, Object... values) {
        sql.append(fragment).append(' ');
        arguments.addAll(List.of(values));
        return this;
    }

    Query appendQuery(Query other) {
        return append(other.sql.toString(), other.arguments.toArray());
    }

    Query appendIfPresent(String fragment, @Nullable Object value) {
        return value == null ? this : append(fragment, value);
    }

    @Override
    public void readRows(Connection connection, HistoryDatabase.RowHandler handler) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql.toString())) {
            for (int index = 0; index < arguments.size(); index++) {
                statement.setObject(index + 1, arguments.get(index));
            }
            try (ResultSet row = statement.executeQuery()) {
                while (row.next()) {
                    handler.handleRow(row);
                }
            }
        }
    }
}
