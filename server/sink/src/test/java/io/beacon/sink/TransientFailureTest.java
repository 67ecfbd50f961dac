package io.beacon.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransientFailureTest {
    /** The idle timeout, a write to a standby, the lock timeout, and an I/O error of the server. */
    @ParameterizedTest
    @ValueSource(strings = {"25P03", "25006", "55P03", "58030"})
    void shouldRetryOnANewConnection(String sqlState) {
        assertThat(Database.isTransient(new SQLException("test", sqlState))).isTrue();
    }

    /** A missing privilege, a missing table, and a duplicate key. */
    @ParameterizedTest
    @ValueSource(strings = {"42501", "42P01", "23505"})
    void shouldNotRetryAPermanentFailure(String sqlState) {
        assertThat(Database.isTransient(new SQLException("test", sqlState))).isFalse();
    }
}
