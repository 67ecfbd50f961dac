package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the changelog's steps for a ledger that is based on the example of release 0.4.0. */
@Timeout(120)
class LedgerUpgradeIT {
    private static final String EXAMPLE_DIRECTORY = "examples/postgres-funds/";

    @Test
    void shouldRefuseNaNAndCreditAResentRecallOnce(@TempDir Path directory) throws Exception {
        String schema = Files.readString(Path.of("../..", EXAMPLE_DIRECTORY, "schema.sql"));
        try (PostgresServer server = new PostgresServer(directory);
                var connection =
                        DriverManager.getConnection("jdbc:" + server.url.replace("beacon@", "") + "?user=beacon");
                var statement = connection.createStatement()) {
            statement.execute(Files.readString(Path.of("src/test/resources/ledger-schema-0.4.0.sql")));
            statement.execute("""
                    INSERT INTO funded_pairs VALUES ('SOL-USD', 'SOL', 'USD');
                    SELECT request_transfer('SOL-USD', false, 7, 0, 1000);
                    CALL complete_transfer('SOL-USD', 1, 0, 1000);
                    """);

            statement.execute(Files.readString(Path.of("../..", EXAMPLE_DIRECTORY, "upgrade-from-0.4.0.sql")));
            statement.execute(Files.readString(Path.of("../..", EXAMPLE_DIRECTORY, "upgrade-from-0.5.0.sql")));
            statement.execute(schema.substring(schema.indexOf("CREATE PROCEDURE complete_transfer")));

            assertThatThrownBy(() -> statement.execute("SELECT request_transfer('SOL-USD', true, 7, 0, 'NaN')"))
                    .hasMessageContaining("violates check constraint");
            statement.execute("CALL resend_transfers('SOL-USD', 0); CALL complete_transfer('SOL-USD', 1, 0, 1000)");
            assertThat(server.queryRows("SELECT amount::integer FROM balances WHERE asset = 'USD'"))
                    .containsExactly("1000");
        }
    }
}
