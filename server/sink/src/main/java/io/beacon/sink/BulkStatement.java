package io.beacon.sink;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A statement that reads many rows from the relation "input", which has one bigint array parameter for each column. */
final class BulkStatement<T> {
    private final String sql;
    private final Map<String, ToLongFunction<T>> gettersByColumnName = new LinkedHashMap<>();

    BulkStatement(String sql) {
        this.sql = sql;
    }

    BulkStatement<T> addColumn(String name, ToLongFunction<T> getValue) {
        gettersByColumnName.put(name, getValue);
        return this;
    }

    /** Returns the number of changed rows. */
    int executeUpdate(Connection connection, List<T> rows) throws SQLException {
        if (rows.isEmpty()) {
            return 0;
        }
        String input = "WITH input (%s) AS (SELECT * FROM unnest(%s)) "
                .formatted(
                        String.join(", ", gettersByColumnName.keySet()),
                        String.join(", ", Collections.nCopies(gettersByColumnName.size(), "?")));
        try (PreparedStatement statement = connection.prepareStatement(input + sql)) {
            int parameterIndex = 1;
            for (ToLongFunction<T> getValue : gettersByColumnName.values()) {
                statement.setObject(
                        parameterIndex++, rows.stream().mapToLong(getValue).toArray());
            }
            return statement.executeUpdate();
        }
    }
}
