package io.beacon.systemtests;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.agrona.CloseHelper;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The API has served a pair that a restore then discards. The operator adds its symbol again, and lets the sink copy into a new schema. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DiscardedRowsIT {
    private static final String ADDED_SYMBOL = "NEW-USD";

    private final List<Process> processes = new ArrayList<>();
    private PostgresServer database;
    private TestCluster cluster;
    private ApiClient api;
    private String key;
    private Path sinkLog;
    private long lastClientOrderId;

    @BeforeAll
    @Timeout(400)
    void restoreVenue(@TempDir Path directory, @TempDir Path databaseDirectory) throws Exception {
        database = new PostgresServer(databaseDirectory);
        cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: BTC-USD}], settings: {partition: {warm_up_millis: 0}}}
                """, directory);
        sinkLog = directory.resolve("sink.log");
        cluster.start();
        key = cluster.admin.createKey(1, false).key();
        String backup = directory.resolve("backup").toString();
        runCommand("journal", "backup", backup);
        runCommand("pair", "add", ADDED_SYMBOL);
        storeOrder(ADDED_SYMBOL);
        String address = "127.0.0.1:" + FreePorts.findRange(1);
        assertThat(startProcess(Redirect.INHERIT, "api", "--listen=" + address)
                        .inputReader()
                        .readLine())
                .startsWith("Serving");
        api = new ApiClient(address);
        assertThat(listOrders(ADDED_SYMBOL).required("data")).hasSize(1);

        cluster.processes.stop();
        cluster.file
                .getCatalog()
                .members()
                .forEach(member ->
                        IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), false));
        runCommand("journal", "restore", backup);
        cluster.confirmRestore();
        runCommand("pair", "add", ADDED_SYMBOL);
        try (var connection = new Database(database.url, Map.of()).openConnection();
                var statement = connection.createStatement()) {
            statement.execute("ALTER SCHEMA beacon RENAME TO discarded");
            connection.commit();
        }
    }

    @AfterAll
    void stopVenue() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        CloseHelper.closeAll(cluster, database);
    }

    @Test
    void shouldServeAPairThatWasAddedAgain() throws Exception {
        storeOrder(ADDED_SYMBOL);

        JsonNode response = listOrders(ADDED_SYMBOL);

        checkPromise(!response.required("data").isEmpty(), "the open order is missing: response=" + response);
    }

    /** A position of another history has another timestamp. */
    @Test
    void shouldRefuseADatabaseThatIsReplacedWhileTheApiRuns() throws Exception {
        storeOrder("BTC-USD");

        // A lost connection to the feed makes the API confirm the position again, so one refusal proves nothing.
        for (int attempt = 0; attempt < 5; attempt++) {
            assertThat(listOrders("BTC-USD").required("data")).isNotEmpty();
            shiftStoredTimestamp(1);
            int statusCode;
            try {
                statusCode = api.sendRequest("orders?symbol=BTC-USD", key).statusCode();
            } finally {
                shiftStoredTimestamp(-1);
            }
            checkPromise(statusCode != 200, "the API serves a discarded history");
        }
    }

    @Test
    void shouldStopTheSinkIfTheDatabaseHasADiscardedPair() throws Exception {
        storeOrder("BTC-USD");
        assertThat(database.queryRows("""
                INSERT INTO beacon.pairs (pair_id, symbol, tick_size, lot_size, last_sequence, last_timestamp_nanos)
                SELECT pair_id, 'LOST-USD', tick_size, lot_size, last_sequence, last_timestamp_nanos
                FROM discarded.pairs WHERE symbol = 'NEW-USD' RETURNING 1""")).hasSize(1);

        Process sink = startSink();
        boolean exited;
        try {
            exited = !waitUntilStored(sink, placeOrder("BTC-USD")) || sink.waitFor(120, SECONDS);
        } finally {
            sink.destroyForcibly().waitFor();
            database.queryRows("DELETE FROM beacon.pairs WHERE symbol = 'LOST-USD' RETURNING 1");
        }

        checkPromise(exited, "the sink keeps running beside the rows of a discarded pair");
        assertThat(sinkLog).content().contains("LOST-USD");
    }

    private void shiftStoredTimestamp(int offsetNanos) throws Exception {
        assertThat(database.queryRows("UPDATE beacon.pairs SET last_timestamp_nanos = last_timestamp_nanos + "
                        + offsetNanos + " WHERE symbol = 'BTC-USD' RETURNING 1"))
                .hasSize(1);
    }

    private JsonNode listOrders(String symbol) throws Exception {
        return api.getJson("orders?symbol=" + symbol, key);
    }

    /** Runs a sink only until it has stored the order. */
    private void storeOrder(String symbol) throws Exception {
        Process sink = startSink();
        assertThat(waitUntilStored(sink, placeOrder(symbol)))
                .as(Files.readString(sinkLog))
                .isTrue();
        sink.destroyForcibly().waitFor();
    }

    /** Repeats a refused order. */
    private Report placeOrder(String symbol) {
        try (BeaconClient client = BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, report -> {})) {
            Report ack = null;
            while (ack == null) {
                ack = client.placeOrder(
                                client.getPair(symbol), Order.createLimitOrder(++lastClientOrderId, Side.BUY, 100, 1))
                        .exceptionally(refusal -> null)
                        .join();
            }
            return ack;
        }
    }

    /** Returns false if the sink exits first. */
    private boolean waitUntilStored(Process sink, Report ack) throws Exception {
        while (database.queryRows("SELECT 1 WHERE to_regclass('beacon.pairs') IS NOT NULL")
                        .isEmpty()
                || database.queryRows("SELECT 1 FROM beacon.pairs WHERE pair_id = " + ack.pairId()
                                + " AND last_sequence >= " + ack.sequence())
                        .isEmpty()) {
            if (sink.waitFor(50, MILLISECONDS)) {
                return false;
            }
        }
        return true;
    }

    private void runCommand(String... arguments) {
        CommandResult result = TestCommands.runCommand(cluster.file, arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
    }

    private Process startSink() throws IOException {
        return startProcess(Redirect.to(sinkLog.toFile()), "sink", "postgres");
    }

    private Process startProcess(Redirect errorOutput, String... arguments) throws IOException {
        Process process = database.createReaderProcess(cluster.file, arguments)
                .redirectError(errorOutput)
                .start();
        processes.add(process);
        return process;
    }
}
