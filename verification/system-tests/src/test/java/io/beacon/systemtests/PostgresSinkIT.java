package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.Side;
import io.beacon.sink.Database;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The database must equal the exports and the allowances after kills of the sink, a feed and the database. */
@Timeout(300)
class PostgresSinkIT {
    private interface Fault {
        void injectFault() throws IOException;
    }

    private final Random random = new Random(1);
    private final List<Process> sinks = new ArrayList<>();
    private TestCluster cluster;
    private PostgresServer database;
    private long lastClientOrderId;

    @TempDir
    Path directory;

    @AfterEach
    void killSinks() {
        sinks.forEach(sink -> sink.destroyForcibly().onExit().join());
        sinks.clear();
    }

    @Test
    void shouldStoreEveryOutcomeOnceAcrossFailures(@TempDir Path databaseDirectory) throws Exception {
        try (PostgresServer server = new PostgresServer(databaseDirectory);
                TestCluster nodes = new TestCluster(StallTolerantSettings.applyToCluster("""
                        {gateways: 1, partitions: 2, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                         pairs: [{symbol: BTC-USD, tick_size: 0.5, lot_size: 0.001, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2500}],
                         settings: {partition: {warm_up_millis: 0}}}
                        """), directory)) {
            database = server;
            cluster = nodes;
            cluster.start();
            startSink();
            for (String number : List.of("1", "2", "2")) {
                runCommand(
                        "funds",
                        "grant",
                        "BTC-USD",
                        "--account",
                        number,
                        "--transfer-number",
                        number,
                        "--base",
                        "100000",
                        "--quote",
                        "9000000");
            }
            runCommand("funds", "recall", "BTC-USD", "--account", "1", "--transfer-number", "3", "--quote", "7.5");
            sendCommands("BTC-USD", () -> {});
            waitUntilStored("BTC-USD");
            sendCommands("BTC-USD", this::killSinks);
            startSink();
            startSink(); // Two processes on the same pairs store nothing twice.
            while (database.queryRows("SELECT 1 FROM pg_stat_activity WHERE application_name = 'beacon'")
                            .size()
                    <= 8) {
                requireRunningSinks();
            }
            runCommand("pair", "add", "ETH-USD");
            runCommand("pair", "migrate", "BTC-USD");
            waitUntilStored("BTC-USD");
            sendCommands("ETH-USD", database::killServer);
            database.startServer();
            Member feed = cluster.getMembers(Role.FEED).get(0);
            sendCommands("BTC-USD", () -> cluster.processes.killMember(feed));
            cluster.start();

            verifyPair("BTC-USD");
            verifyPair("ETH-USD");
            verifyAllowances();
            verifyAccountTotals();
            verifyRequotesHaveNoRows();
            verifyMigrationFromSchema1();
            verifyStopAtADiscardedHistory();
        }
    }

    private void verifyPair(String symbol) throws Exception {
        waitUntilStored(symbol);
        String pairFilter = " JOIN beacon.pairs USING (pair_id) WHERE symbol = '" + symbol + "'";
        assertThat(database.queryRows("""
                        SELECT sequence, price, quantity, taker_side, maker_account_id, maker_order_id, maker_client_order_id,
                        taker_account_id, taker_order_id, taker_client_order_id FROM beacon.trades""" + pairFilter + " ORDER BY sequence"))
                .hasSizeGreaterThan(100)
                .isEqualTo(exportRows("trades", symbol));
        String sequence = database.queryRows("SELECT last_sequence FROM beacon.pairs WHERE symbol = '" + symbol + "'")
                .get(0);
        assertThat(database.queryRows(
                        "SELECT side, price, quantity - filled_quantity, account_id, order_id, client_order_id FROM beacon.orders"
                                + pairFilter + " AND status = 'OPEN'"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(exportRows("book", symbol, "--sequence", sequence));
        assertThat(database.queryRows("SELECT order_id, filled_quantity FROM beacon.orders" + pairFilter
                        + " AND (status = 'FILLED' OR filled_quantity > 0) ORDER BY 1"))
                .isEqualTo(database.queryRows(
                        "SELECT order_id, sum(quantity) FROM beacon.fills" + pairFilter + " GROUP BY 1 ORDER BY 1"));
    }

    private void verifyAllowances() throws Exception {
        for (String accountId : List.of("1", "2")) {
            JsonNode account = new ObjectMapper()
                    .readTree(runCommand("funds", "show", "BTC-USD", "--account", accountId, "--json"))
                    .requiredAt("/accounts/0");
            String[] totals = database.queryRows("""
                            SELECT sum(base), sum(quote) FROM (
                                SELECT account_id, base, quote FROM beacon.transfers WHERE type = 'GRANT' UNION ALL
                                SELECT account_id, -base, -quote FROM beacon.transfers WHERE type = 'RECALL' UNION ALL
                                SELECT account_id, quantity - fee, -price * quantity FROM beacon.fills WHERE pair_id = 1 AND side = 'BUY' UNION ALL
                                SELECT account_id, -quantity, price * quantity - fee FROM beacon.fills WHERE pair_id = 1 AND side = 'SELL'
                            ) changes WHERE account_id =""" + accountId).get(0).split(",", -1);
            assertThat(new BigDecimal(totals[0])).isEqualByComparingTo(sumFunds(account, "base"));
            assertThat(new BigDecimal(totals[1])).isEqualByComparingTo(sumFunds(account, "quote"));
        }
    }

    /** Account 0 has the fees. */
    private void verifyAccountTotals() throws Exception {
        for (String accountId : List.of("0", "1", "2")) {
            JsonNode account = new ObjectMapper()
                    .readTree(runCommand("funds", "show", "BTC-USD", "--account", accountId, "--json"))
                    .requiredAt("/accounts/0");
            for (String asset : List.of("base", "quote")) {
                assertThat(database.queryRows("SELECT " + asset
                                + " FROM beacon.account_pairs WHERE pair_id = 1 AND account_id = " + accountId))
                        .map(BigDecimal::new)
                        .usingElementComparator(BigDecimal::compareTo)
                        .containsExactly(sumFunds(account, asset));
            }
        }
    }

    /** Each account can keep 10 for each of its three runs of commands, and for each restart of a worker within them. */
    private void verifyRequotesHaveNoRows() throws Exception {
        assertThat(
                        database.queryRows(
                                "SELECT 1 FROM beacon.orders WHERE pair_id = 1 AND status = 'CANCELLED' AND filled_quantity = 0"))
                .hasSizeBetween(20, 200);
    }

    private void verifyMigrationFromSchema1() throws Exception {
        killSinks();
        String query = """
        SELECT candles::text FROM beacon.candles UNION ALL
        SELECT (account_id, pair_id, trim_scale(base), trim_scale(quote))::text FROM beacon.account_pairs WHERE account_id < 3 ORDER BY 1""";
        List<String> expected = database.queryRows(query);
        try (var connection = new Database(database.url, Map.of()).openConnection();
                var statement = connection.createStatement()) {
            statement.execute("""
        DROP TABLE beacon.candles, beacon.account_pairs, beacon.released_ids;
        CREATE ROLE "api reader";
        GRANT SELECT ON beacon.orders TO "api reader";
        DROP INDEX beacon.orders_account_id_created_time_idx;
        CREATE INDEX ON beacon.orders (account_id) WHERE status = 'OPEN';
        DELETE FROM beacon.schema_versions WHERE version >= 2""");
            connection.commit();
        }
        startSink();
        waitUntilStored("BTC-USD");
        assertThat(database.queryRows(query)).hasSizeGreaterThanOrEqualTo(8).isEqualTo(expected);
        assertThat(database.queryRows("SELECT has_table_privilege('api reader', 'beacon.released_ids', 'SELECT')"))
                .containsExactly("t");
    }

    /** A cursor of another history has another timestamp. */
    private void verifyStopAtADiscardedHistory() throws Exception {
        killSinks();
        database.queryRows(
                "UPDATE beacon.pairs SET last_timestamp_nanos = last_timestamp_nanos - 1 WHERE pair_id = 1 RETURNING 1");
        startSink();
        assertThat(sinks.get(0).waitFor()).isEqualTo(1);
        assertThat(directory.resolve("sink.log")).content().contains("beacon: cannot continue BTC-USD");
    }

    private static BigDecimal sumFunds(JsonNode account, String asset) {
        return new BigDecimal(account.required("free_" + asset).textValue())
                .add(new BigDecimal(account.required("reserved_" + asset).textValue()));
    }

    /** Injects fault in the middle of the commands. */
    private void sendCommands(String symbol, Fault fault) throws Exception {
        try (BeaconClient first = connectClient(1);
                BeaconClient second = connectClient(2)) {
            List<CompletableFuture<Report>> results = new ArrayList<>();
            for (int index = 0; index < 3000; index++) {
                results.add(sendCommand(random.nextBoolean() ? first : second, first.getPair(symbol))
                        .exceptionally(refusal -> null));
                if (index == 1500) {
                    fault.injectFault();
                }
                results.get(Math.max(0, index - 20)).join();
            }
            results.forEach(CompletableFuture::join);
        }
    }

    private CompletableFuture<Report> sendCommand(BeaconClient client, Pair pair) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        long price = random.nextLong(195, 206);
        long quantity = random.nextLong(1, 5000);
        long earlierId = Math.max(1, lastClientOrderId - random.nextInt(200));
        return switch (random.nextInt(8)) {
            case 0 -> client.placeOrder(pair, Order.createMarketOrder(++lastClientOrderId, side, quantity));
            case 1, 2 -> client.cancelOrder(pair, earlierId);
            case 3 ->
                client.replaceOrder(pair, earlierId, random.nextBoolean() ? 0 : ++lastClientOrderId, price, quantity);
            default -> client.placeOrder(pair, Order.createLimitOrder(++lastClientOrderId, side, price, quantity));
        };
    }

    private void waitUntilStored(String symbol) throws Exception {
        try (BeaconClient client = connectClient(3)) {
            Report rejection = client.cancelOrder(client.getPair(symbol), 1).join();
            while (database.queryRows("SELECT 1 WHERE to_regclass('beacon.pairs') IS NOT NULL")
                            .isEmpty()
                    || database.queryRows("SELECT 1 FROM beacon.pairs WHERE pair_id = " + rejection.pairId()
                                    + " AND last_sequence >= " + rejection.sequence())
                            .isEmpty()) {
                requireRunningSinks();
            }
        }
    }

    /** Takes 50 ms for each sink. */
    private void requireRunningSinks() throws Exception {
        for (Process sink : sinks) {
            assertThat(sink.waitFor(50, TimeUnit.MILLISECONDS))
                    .as(Files.readString(directory.resolve("sink.log")))
                    .isFalse();
        }
    }

    /** Omits the header and the first two columns. */
    private List<String> exportRows(String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, "export");
        return runCommand(command.toArray(String[]::new))
                .lines()
                .skip(1)
                .map(line -> line.split(",", 3)[2])
                .toList();
    }

    private String runCommand(String... arguments) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private BeaconClient connectClient(int accountId) {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                cluster.admin.createKey(accountId, false).key(),
                report -> {});
    }

    private void startSink() throws IOException {
        sinks.add(database.createReaderProcess(cluster.file, "sink", "postgres")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("sink.log").toFile()))
                .start());
    }
}
