package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Report;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.sink.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster and a database that the tests of one class share. Each test has its own pairs, processes and schema. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ReaderFixture {
    static final int CONDITION_TIMEOUT_SECONDS = 120;

    final List<Process> processes = new ArrayList<>();
    final ExecutorService executor = Executors.newCachedThreadPool();
    PostgresServer database;
    TestCluster cluster;
    Path sinkLog;
    int lastAccountId;

    @BeforeAll
    @Timeout(300)
    void startVenue(@TempDir Path clusterDirectory, @TempDir Path databaseDirectory) throws Exception {
        database = new PostgresServer(databaseDirectory);
        sinkLog = clusterDirectory.resolve("sink.log");
        cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 2, coordinators: 1, zookeepers: 1, feed_copy_count: 1,
                 pairs: [{symbol: FIRST}, {symbol: SECOND}, {symbol: LOST}, {symbol: LOCKED}, {symbol: PAGED}, {symbol: ROTATED},
                         {symbol: STAGED}, {symbol: NEWEST}, {symbol: FILLED}, {symbol: UNCOPIED}, {symbol: UNSERVED}],
                 settings: {partition: {warm_up_millis: 0}, feed: {max_subscriber_count: %d}}}
                """.formatted(getMaxSubscriberCount()), clusterDirectory);
        cluster.start();
    }

    int getMaxSubscriberCount() {
        return 8192;
    }

    @AfterEach
    void resetReaders() throws Exception {
        killProcesses();
        executeSql("DROP SCHEMA IF EXISTS beacon CASCADE");
        Files.deleteIfExists(sinkLog);
    }

    @AfterAll
    void stopVenue() {
        executor.shutdownNow();
        CloseHelper.closeAll(cluster, database);
    }

    /** Returns the seller's account, which uses no other pair. */
    int executeTrades(String symbol, int tradeCount) throws Exception {
        try (BeaconClient buyer = connectClient();
                BeaconClient seller = connectClient()) {
            for (int orderId = 1; orderId <= tradeCount; orderId++) {
                placeOrder(seller, symbol, Order.createLimitOrder(orderId, Side.SELL, 100, 1));
                placeOrder(buyer, symbol, Order.createLimitOrder(orderId, Side.BUY, 100, 1));
            }
        }
        return lastAccountId;
    }

    /** Repeats a refused order. */
    static void placeOrder(BeaconClient client, String symbol, Order order) throws Exception {
        waitUntil(() -> client.placeOrder(client.getPair(symbol), order)
                .thenApply(Report::isAccepted)
                .exceptionally(refusal -> false)
                .join());
    }

    BeaconClient connectClient() {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                new AdminClient(cluster.file).createKey(++lastAccountId, false).key(),
                report -> {});
    }

    String createReadOnlyKey(int accountId) {
        return runCommand("key create " + accountId + " --read-only")
                .lines()
                .filter(line -> line.startsWith("bk1."))
                .findFirst()
                .orElseThrow();
    }

    int countTrades(String symbolPattern) throws SQLException {
        return database.queryRows("SELECT 1 FROM beacon.trades JOIN beacon.pairs USING (pair_id) WHERE symbol LIKE '"
                        + symbolPattern + "'")
                .size();
    }

    void waitForTrades(String symbolPattern, int tradeCount) throws Exception {
        waitUntil(() -> countTrades(symbolPattern) == tradeCount);
    }

    void executeSql(String sql) throws SQLException {
        try (Connection connection = new Database(database.url, Map.of()).openConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
            connection.commit();
        }
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        assertThat(pollUntil(CONDITION_TIMEOUT_SECONDS, condition))
                .as("condition within its timeout")
                .isTrue();
    }

    private static boolean pollUntil(int timeoutSeconds, Callable<Boolean> condition) throws Exception {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (!condition.call()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                return false;
            }
            Thread.sleep(50);
        }
        return true;
    }

    String runCommand(String command) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    /** Returns once the schema exists. */
    Process startSink(String... options) throws Exception {
        Process sink =
                startProcess(ProcessBuilder.Redirect.appendTo(sinkLog.toFile()), List.of("sink", "postgres"), options);
        waitUntil(() -> hasSchema() || !sink.isAlive());
        assertThat(hasSchema()).as(Files.readString(sinkLog)).isTrue();
        return sink;
    }

    boolean hasSchema() throws SQLException {
        return database.queryRows("SELECT to_regclass('beacon.pairs') IS NOT NULL")
                .equals(List.of("t"));
    }

    ApiClient startApi(String... options) throws Exception {
        String address = "127.0.0.1:" + FreePorts.findRange(1);
        Process api = startProcess(
                ProcessBuilder.Redirect.INHERIT,
                List.of("api", "--listen=" + address, "--max-requests-per-second=100000"),
                options);
        assertThat(api.inputReader().readLine()).startsWith("Serving");
        return new ApiClient(address);
    }

    Process startProcess(ProcessBuilder.Redirect errorOutput, List<String> command, String... options)
            throws IOException {
        String[] arguments = Stream.concat(command.stream(), Stream.of(options)).toArray(String[]::new);
        Process process = database.createReaderProcess(cluster.file, arguments)
                .redirectError(errorOutput)
                .start();
        processes.add(process);
        return process;
    }

    void killProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
        processes.clear();
    }
}
