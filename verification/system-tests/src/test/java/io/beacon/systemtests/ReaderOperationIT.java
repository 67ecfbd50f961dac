package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import io.beacon.systemtests.ApiClient.AccountStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Test;

/** The sink and the API as an operator deploys and supervises them. */
class ReaderOperationIT extends ReaderFixture {
    /** Drop copies get half of a feed's connections. */
    private static final int MAX_DROP_COPY_COUNT = 40;

    private final HttpClient httpClient = ClientTls.createHttpClient(null, Duration.ofSeconds(30));

    @Override
    int getMaxSubscriberCount() {
        return 2 * MAX_DROP_COPY_COUNT;
    }

    @Test
    void shouldRefuseTheLoginOfAStreamThatAFeedHasNoConnectionsFor() throws Exception {
        startSink();
        List<String> symbols = List.of("LOST", "PAGED", "UNSERVED"); // One feed stores all three.
        try (BeaconClient client = connectClient()) {
            for (String symbol : symbols) {
                placeOrder(client, symbol, Order.createLimitOrder(1, Side.BUY, 1, 1));
            }
        }
        waitUntil(() -> database.queryRows("SELECT 1 FROM beacon.account_pairs WHERE account_id = " + lastAccountId)
                        .size()
                == symbols.size());
        ApiClient api = startApi();
        ObjectNode login = ApiClient.createLogin(createReadOnlyKey(lastAccountId));
        ObjectNode replayLogin = login.deepCopy();
        replayLogin.putObject("cursors");
        List<AccountStream> streams = new ArrayList<>();
        try {
            while (streams.size() < MAX_DROP_COPY_COUNT / symbols.size()) {
                streams.add(api.openStream(replayLogin));
                AccountStream stream = streams.get(streams.size() - 1);
                assertThat(stream.readMessage().required("type").asText()).isEqualTo("login_accepted");
                for (int index = 0; index < symbols.size(); index++) {
                    stream.readUntilType("accepted");
                }
            }

            for (ObjectNode refusedLogin : List.of(login, replayLogin)) {
                try (AccountStream stream = api.openStream(refusedLogin)) {
                    assertThat(stream.readMessage().toString())
                            .contains("disconnect", "\"retryable\":true", "maximum number of connections");
                }
            }
        } finally {
            CloseHelper.closeAll(streams);
        }
    }

    @Test
    void shouldShowABlockedAndAStoppedSinkToTheOperatorAndInResponses() throws Exception {
        String sinkAddress = "127.0.0.1:" + FreePorts.findRange(1);
        String apiAddress = "127.0.0.1:" + FreePorts.findRange(1);
        Process sink = startSink("--monitoring-listen=" + sinkAddress);
        ApiClient api = startApi("--monitoring-listen=" + apiAddress);
        Callable<Long> readLagMillis = () ->
                api.getJson("trades?symbol=NEWEST", null).required("lagMillis").asLong(Long.MAX_VALUE);
        executeTrades("NEWEST", 1);
        waitUntil(() -> readPath(sinkAddress, "/ready").startsWith("200")
                && readPath(apiAddress, "/ready").startsWith("200")
                && readLagMillis.call() < 3000
                && runSinkStatus().exitCode() == 0);
        String metrics = readPath(sinkAddress, "/metrics") + readPath(apiAddress, "/metrics");
        for (String file : List.of("docs/postgres.md", "deploy/prometheus/alerts.yml")) {
            assertThat(Pattern.compile("beacon_(sink|api)_\\w+")
                            .matcher(Files.readString(Path.of("../..", file)))
                            .results())
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(metrics).contains("\n" + name.group()));
        }

        try (Connection connection = new Database(database.url, Map.of()).openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("LOCK TABLE beacon.trades IN SHARE MODE");
            executeTrades("NEWEST", 1);
            long tradeNanos = System.nanoTime();
            waitUntil(() -> readPath(sinkAddress, "/ready").startsWith("503 the sink is behind"));

            long minLagMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - tradeNanos);
            assertThat(readLagMillis.call()).isGreaterThanOrEqualTo(minLagMillis);
            assertThat(readMetric(sinkAddress, "beacon_sink_lag_seconds")).isGreaterThanOrEqualTo(minLagMillis / 1e3);
            assertThat(readPath(sinkAddress, "/health")).startsWith("200");
        }
        waitUntil(() -> readLagMillis.call() < 3000);
        assertThat(countTrades("NEWEST")).isEqualTo(2);

        sink.destroyForcibly().waitFor();

        waitUntil(() -> readMetric(apiAddress, "beacon_api_sink_lag_seconds") > 3);
        assertThat(readLagMillis.call()).isGreaterThan(3000);
        assertThat(runSinkStatus().exitCode()).isEqualTo(1);
        assertThat(runSinkStatus().output()).startsWith("Stopped or behind");
        database.killServer();
        try {
            waitUntil(() -> readPath(apiAddress, "/ready").startsWith("503 the database is unavailable"));
            assertThat(readPath(apiAddress, "/health")).startsWith("200");
        } finally {
            database.startServer();
        }
    }

    private TestCommands.CommandResult runSinkStatus() {
        return TestCommands.runCommand("sink", "status", "--url=" + database.url);
    }

    /** Returns the status and the body. */
    private String readPath(String address, String path) throws Exception {
        var response = httpClient.send(
                HttpRequest.newBuilder(URI.create("http://" + address + path)).build(),
                HttpResponse.BodyHandlers.ofString());
        return response.statusCode() + " " + response.body();
    }

    private double readMetric(String address, String name) throws Exception {
        return readPath(address, "/metrics")
                .lines()
                .filter(line -> line.startsWith(name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findFirst()
                .orElseThrow();
    }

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
