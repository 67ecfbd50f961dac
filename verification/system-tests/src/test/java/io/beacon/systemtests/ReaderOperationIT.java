package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The sink and the API as an operator deploys and supervises them. */
class ReaderOperationIT extends ReaderFixture {
    @Test
    void shouldCopyAndServeThroughATransactionPooler() throws Exception {
        int port = FreePorts.findRange(1);
        processes.add(database.startPooler(port));
        String url = "postgresql://beacon@127.0.0.1:" + port + "/postgres?prepareThreshold=1";
        startSink("--url=" + url);
        ApiClient api = startApi("--url=" + url);

        // By default, the driver names a statement at its fifth use.
        for (int tradeCount = 1; tradeCount <= 8; tradeCount++) {
            executeTrades("FIRST", 1);
            waitForTrades("FIRST", tradeCount);
            assertThat(api.getJson("trades?symbol=FIRST", null).required("data"))
                    .hasSize(tradeCount);
        }

        assertThat(sinkLog).content().doesNotContain("retrying after a database failure");
        try (Connection first = new Database(url, Map.of()).openConnection();
                Connection second = new Database(url, Map.of()).openConnection()) {
            assertThat(countSessionSettings(first)).isZero();
            assertThat(countSessionSettings(second)).isZero();
        }
    }

    /** The open transaction keeps its server connection, so the next call reads the pooler's other one. */
    private static int countSessionSettings(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("""
                        SELECT (SELECT count(*) FROM pg_settings WHERE source = 'session' AND name ~ 'timeout|^jit|^plan|^default_')
                            + (SELECT count(*) FROM pg_prepared_statements)
                        """)) {
            row.next();
            return row.getInt(1);
        }
    }

    @Test
    void shouldEndALockedQueryWhateverTheParametersOfTheUrl() throws Exception {
        startSink();
        ApiClient api = startApi("--url=" + database.url + "?options=-c%20statement_timeout%3D0&socketTimeout=0");
        api.getJson("trades?symbol=SECOND", null);
        try (Connection connection = new Database(database.url, Map.of()).openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("LOCK TABLE beacon.trades");

            assertThat(api.sendRequest("trades?symbol=SECOND", null).statusCode())
                    .isEqualTo(503);

            waitUntil(() -> database.queryRows("""
                            SELECT 1 FROM pg_stat_activity WHERE application_name = 'beacon api' AND wait_event_type = 'Lock'
                            """).isEmpty());
        }
    }

    @Test
    void shouldNeedOnlyThePrivilegesOfTheExistingObjects() throws Exception {
        executeSql("CREATE ROLE schema_owner LOGIN; CREATE SCHEMA beacon AUTHORIZATION schema_owner");
        startSink("--url=" + database.url.replace("beacon@", "schema_owner@"));
        executeTrades("STAGED", 1);
        waitForTrades("STAGED", 1);
        killProcesses();

        executeSql("""
                CREATE ROLE row_writer LOGIN;
                GRANT USAGE ON SCHEMA beacon TO row_writer;
                GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA beacon TO row_writer
                """);
        startSink("--url=" + database.url.replace("beacon@", "row_writer@"));
        executeTrades("STAGED", 1);

        waitForTrades("STAGED", 2);
    }
}
