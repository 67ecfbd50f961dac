package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.Allowance;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.PairEvent;
import io.beacon.client.Report;
import io.beacon.client.Transfer;
import io.beacon.client.TransferResult;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Uses docs/funds.md with the commands and the Java client. */
@Timeout(300)
class FundsIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 1, partitions: 1, spares: 1, gateways: 1,
             pairs: [{symbol: BTC-USD, lot_size: 0.001, funds_check: true, maker_fee_ppm: 1000, taker_fee_ppm: 2000}],
             settings: {partition: {warm_up_millis: 0}, gateway: {shard_count: 1, max_queue_delay_millis: 30000}}}
            """;

    private static final Path EXAMPLE_DIRECTORY = Path.of("../../examples/postgres-funds");

    private static final String RELAY_LOG = "relay.log";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @Test
    void shouldKeepFundsAcrossAMigrationACrashAndARestore(@TempDir Path databaseDirectory) throws Exception {
        try (TestCluster started = new TestCluster(StallTolerantSettings.applyToCluster(CLUSTER), directory)) {
            cluster = started;
            cluster.start();
            verifyTradeAndTransfers();
            verifyNewPair();
            verifyAuction();
            verifyTotalsWhileTrading();
            verifyRestore();
            assertThat(runCommand("replay BTC-USD", 0)).contains("PASSED");
            verifyRelayExample(databaseDirectory);
        }
    }

    private void verifyTradeAndTransfers() {
        try (BeaconClient buyer = connectClient("1");
                BeaconClient seller = connectClient("2");
                BeaconClient issuer = connectClient("100 --transfer")) {
            Pair pair = buyer.getPair("BTC-USD");
            Order buy = Order.createLimitOrder(1, Side.BUY, 5_000_000, 1_000);
            assertThat(buyer.placeOrder(pair, buy).join().reason()).isEqualTo(OutcomeReason.INSUFFICIENT_FUNDS);
            assertThatThrownBy(buyer.grantFunds(pair, new Transfer(1, 1, 0, 1))::join)
                    .hasMessageContaining("NOT_PERMITTED");
            assertThatThrownBy(buyer.queryFunds(pair, 2)::join).hasMessageContaining("NOT_PERMITTED");
            assertThatThrownBy(issuer.placeOrder(pair, buy)::join).hasMessageContaining("NOT_PERMITTED");

            runCommand("funds grant BTC-USD --account 1 --transfer-number 1 --quote 60000", 0);
            Transfer grant = new Transfer(1, 2, 3_000, 0);
            assertThat(issuer.grantFunds(pair, grant).join()).isEqualTo(new TransferResult(3_000, 0, false));
            seller.placeOrder(pair, Order.createLimitOrder(1, Side.SELL, 5_000_000, 2_000))
                    .join();
            runCommand("pair migrate BTC-USD", 0);
            buyer.placeMarketBuy(
                            pair,
                            Order.createMarketOrder(2, Side.BUY, 9_000),
                            pair.convertToQuoteUnits(new BigDecimal("50020")))
                    .join();
            cluster.processes.killMember(cluster.getMembers(Role.PARTITION).get(1));

            assertThat(issuer.grantFunds(pair, grant).join()).isEqualTo(new TransferResult(3_000, 0, true));
            assertThat(buyer.queryFunds(pair).join()).isEqualTo(new Allowance(1, 998, 0, 1_000_000_000, 0, 0, 0));
        }
        assertThat(runCommand("funds grant BTC-USD --account 1 --transfer-number 1 --quote 60000.00", 0))
                .contains("had already");
        assertThat(runCommand("funds grant BTC-USD --account 1 --transfer-number 1 --quote 1", 3))
                .contains("other contents");
        assertThat(runCommand("funds grant BTC-USD --account 1 --transfer-number 3 --quote 1", 3))
                .contains("is 2");
        assertThat(runCommand("funds grant BTC-USD --account 1 --transfer-number 2 --base 0.0001", 2))
                .contains("multiple of 0.001");
        assertThat(runCommand("funds show BTC-USD", 0).replaceAll(" +", " "))
                .contains("0 0.002 0 50.00000 0", "1 0.998 0 10000.00000 0", "2 1.000 1.000 49950.00000 0");
    }

    private void verifyNewPair() {
        runCommand("pair add ETH-USD --status halted --funds-check --min-notional-units 100", 0);
        try (BeaconClient trader = connectClient("3")) {
            Pair pair = trader.getPair("ETH-USD");
            Order order = Order.createLimitOrder(1, Side.BUY, 10, 10);
            assertThat(trader.placeOrder(pair, order).join().reason()).isEqualTo(OutcomeReason.PAIR_HALTED);
            runCommand("pair resume ETH-USD", 0);
            assertThat(trader.placeOrder(pair, order).join().reason()).isEqualTo(OutcomeReason.INSUFFICIENT_FUNDS);
            assertThat(trader.placeOrder(pair, Order.createLimitOrder(1, Side.BUY, 9, 11))
                            .join()
                            .reason())
                    .isEqualTo(OutcomeReason.MIN_NOTIONAL);
        }
        assertThat(runCommand("pair set ETH-USD --funds-check false", 3)).contains("cannot be turned off");
    }

    private void verifyAuction() throws InterruptedException {
        runCommand("pair add DOT-USD --status auction --lot-size 1 --funds-check --taker-fee-ppm 100000", 0);
        runCommand("funds grant DOT-USD --account 4 --transfer-number 1 --quote 100", 0);
        runCommand("funds grant DOT-USD --account 4 --transfer-number 1 --quote 100", 0);
        runCommand("funds grant DOT-USD --account 5 --transfer-number 2 --base 10", 0);
        try (BeaconClient buyer = connectClient("4");
                BeaconClient seller = connectClient("5")) {
            Pair pair = buyer.getPair("DOT-USD");
            assertThat(pair.funds()).isEqualTo(new PairEvent.FundsRules(true, 0, 100_000, 0));
            buyer.placeOrder(pair, Order.createLimitOrder(1, Side.BUY, 105, 10)).join();
            buyer.placeOrder(pair, Order.createLimitOrder(2, Side.BUY, 50, 10)).join();
            seller.placeOrder(pair, Order.createLimitOrder(1, Side.SELL, 95, 10))
                    .join();
            assertThat(buyer.queryFunds(pair).join()).isEqualTo(new Allowance(4, 0, 0, 8_450, 1_550, 0, 0));

            assertThat(runCommand("pair auction DOT-USD --until 2020-01-01T00:00Z", 2))
                    .contains("must be in the future");
            runCommand("pair auction DOT-USD --until 2200-01-01T00:00Z", 0);
            runCommand("pair resume DOT-USD", 0);
            assertThat(buyer.queryFunds(pair).join()).isEqualTo(new Allowance(4, 10, 0, 8_500, 500, 0, 0));

            assertThat(buyer.cancelAllAfter(1).join()).allMatch(Report::isAccepted);
            while (!buyer.queryFunds(pair).join().equals(new Allowance(4, 10, 0, 9_000, 0, 0, 0))) {
                Thread.sleep(10);
            }
        }
        assertThat(runCommand("export trades DOT-USD --fees", 0)).contains(",1.00,10,SELL,4,", ",0,1.00,AUCTION");
        assertThat(runCommand("export transfers DOT-USD", 0))
                .containsOnlyOnce("GRANT_FUNDS,999999999,1,4,0,100.00")
                .contains(",2,5,10,0");
    }

    /** Account 6 sells one lot at a time to account 7, so each moment has the granted total. */
    private void verifyTotalsWhileTrading() {
        long grantedAmount = 1_000_000_000;
        runCommand("pair add ADA-USD --lot-size 1 --tick-size 1 --funds-check", 0);
        runCommand("funds grant ADA-USD --account 6 --transfer-number 1 --base " + grantedAmount, 0);
        runCommand("funds grant ADA-USD --account 7 --transfer-number 2 --quote " + grantedAmount, 0);
        AtomicBoolean stopped = new AtomicBoolean();
        try (BeaconClient seller = connectClient("6");
                BeaconClient buyer = connectClient("7")) {
            Pair pair = buyer.getPair("ADA-USD");
            seller.placeOrder(pair, Order.createLimitOrder(1, Side.SELL, 1, grantedAmount))
                    .join();
            CompletableFuture<Void> trading = CompletableFuture.runAsync(() -> {
                for (long firstId = 1; !stopped.get(); firstId += 16) {
                    LongStream.range(firstId, firstId + 16)
                            .mapToObj(id -> buyer.placeOrder(pair, Order.createLimitOrder(id, Side.BUY, 1, 1)))
                            .toList()
                            .forEach(CompletableFuture::join);
                }
            });
            Set<String> summaries = new HashSet<>();
            try {
                for (int count = 0; count < 3; count++) {
                    String summary = runCommand("funds show ADA-USD", 0);
                    summaries.add(summary);
                    long baseTotal = summary.lines()
                            .map(line -> line.strip().split(" +", -1))
                            .filter(cells -> cells[0].matches("\\d+"))
                            .mapToLong(cells -> Long.parseLong(cells[1]) + Long.parseLong(cells[2]))
                            .sum();
                    assertThat(baseTotal).as(summary).isEqualTo(grantedAmount);
                }
            } finally {
                stopped.set(true);
            }
            trading.join();
            assertThat(summaries).hasSizeGreaterThan(1);
        }
    }

    private void verifyRestore() throws IOException {
        String recall = "funds recall BTC-USD --account 2 --transfer-number 2 --base 5";
        runCommand("journal backup " + directory.resolve("backup"), 0);
        assertThat(runCommand(recall, 0)).contains("returned 1.000 base");
        cluster.processes.stop();
        for (Member member : cluster.file.getCatalog().members()) {
            FileUtils.deleteDirectory(cluster.file.getDataDirectory(member).toFile());
        }
        runCommand("journal restore " + directory.resolve("backup"), 0);
        runCommand("cluster start", 0);
        runCommand("access confirm", 0);
        assertThat(runCommand("status --trading", 1)).contains("BTC-USD" + ClusterStatus.UNRECONCILED_SUFFIX);

        assertThat(runCommand(recall, 3)).contains("funds_not_reconciled");
        reconcilePair("BTC-USD");
        runCommand("pair migrate BTC-USD", 0);
        assertThat(runCommand(recall, 0)).contains("transfer 2 returned 1.000 base");
    }

    /** Leaves the pair halted. */
    private void reconcilePair(String symbol) {
        String summary = runCommand("funds show " + symbol, 0).strip();
        String reconcile = summary.substring(summary.indexOf("funds reconcile"));
        assertThat(runCommand(reconcile, 3)).contains("pair halt");
        runCommand("pair halt " + symbol, 0);
        runCommand(reconcile, 0);
    }

    /** Each of 1,000 rounds grants 3 SOL and recalls 1. The relay is killed between sending transfers and storing their results. */
    private void verifyRelayExample(Path databaseDirectory) throws Exception {
        runCommand("pair add SOL-USD --funds-check", 0);
        reconcilePair("SOL-USD"); // The restore may have lost a pair with this symbol.
        runCommand("pair resume SOL-USD", 0);
        String apiKey = runCommand("key create 101 --transfer", 0).strip();
        try (PostgresServer server = new PostgresServer(databaseDirectory)) {
            String url = "jdbc:" + server.url.replace("beacon@", "") + "?user=beacon";
            try (var connection = DriverManager.getConnection(url);
                    var statement = connection.createStatement()) {
                statement.execute(Files.readString(EXAMPLE_DIRECTORY.resolve("schema.sql")));
                statement.execute("""
    INSERT INTO funded_pairs VALUES ('SOL-USD', 'SOL', 'USD');
    INSERT INTO balances VALUES (7, 'SOL', 5000);
    SELECT request_transfer('SOL-USD', n % 2 = 1, 7, 1 + n % 2 * 2, 0) FROM generate_series(1, 2000) n;
    """);
            }
            for (int resultCount : new int[] {130, 650, 1_310, 2_000}) {
                runRelayUntil(server, url, apiKey, resultCount);
            }
            assertThat(server.queryRows("SELECT amount::integer FROM balances WHERE asset = 'SOL'"))
                    .containsExactly("3000");
            verifyInvalidAmounts(server, url, apiKey);
            verifyResentTransfers(server, url, apiKey);
        }
        assertThat(runCommand("funds show SOL-USD --account 7", 0)).contains(" 2000.00000000 ");
    }

    /** Leaves the balance and the allowance unchanged. */
    private void verifyInvalidAmounts(PostgresServer server, String url, String apiKey) throws Exception {
        for (String arguments : new String[] {"true, 7, 'NaN', 0", "true, 7, 1, 'NaN'", "false, 7, 'Infinity', 0"}) {
            assertThatThrownBy(() -> server.queryRows("SELECT request_transfer('SOL-USD', " + arguments + ")"))
                    .hasMessageContaining("violates check constraint");
        }
        server.queryRows("""
                SELECT request_transfer('SOL-USD', grants, account, amount, 0) FROM (
                    VALUES (true, 7, 5), (true, 7, 1.000000000001), (false, 7, 1e30), (false, -1, 1), (false, 7, 5)
                ) requests (grants, account, amount)
                """);

        runRelayUntil(server, url, apiKey, 2_005);

        assertThat(server.queryRows("SELECT number FROM transfer_outbox WHERE failure IS NOT NULL ORDER BY 1"))
                .containsExactly("2002", "2003", "2004");
        assertThat(server.queryRows("SELECT amount = 3000 FROM balances WHERE asset = 'SOL'"))
                .containsExactly("t");
    }

    /** The pair answers the repeats with their first results, as a restored one may. */
    private void verifyResentTransfers(PostgresServer server, String url, String apiKey) throws Exception {
        try (var connection = DriverManager.getConnection(url);
                var statement = connection.createStatement()) {
            statement.execute("CALL resend_transfers('SOL-USD', 1990)");
        }
        assertThat(server.queryRows("SELECT count(*) FROM transfer_outbox WHERE moved_base IS NULL"))
                .containsExactly("12");

        runRelayUntil(server, url, apiKey, 2_005);

        assertThat(server.queryRows("SELECT amount::integer FROM balances WHERE asset = 'SOL'"))
                .containsExactly("3000");
    }

    private Process startRelay(String url, String apiKey) throws IOException {
        Address gateway = cluster.getClientAddresses(Role.GATEWAY).get(0);
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                EXAMPLE_DIRECTORY.resolve("FundsRelay.java").toString(),
                gateway.host(),
                Integer.toString(gateway.port()),
                "SOL-USD");
        builder.environment().putAll(Map.of("BEACON_API_KEY", apiKey, "JDBC_URL", url));
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(RELAY_LOG).toFile())
                .start();
    }

    private void runRelayUntil(PostgresServer server, String url, String apiKey, int resultCount) throws Exception {
        Path log = directory.resolve(RELAY_LOG);
        Process relay = startRelay(url, apiKey);
        try {
            while (server.queryRows("SELECT 1 FROM transfer_outbox WHERE moved_base > 0 AND number = " + resultCount)
                    .isEmpty()) {
                assertThat(relay.isAlive()).as(Files.readString(log)).isTrue();
            }
        } finally {
            relay.destroyForcibly().waitFor();
        }
    }

    private BeaconClient connectClient(String keyArguments) {
        String apiKey = runCommand("key create " + keyArguments, 0).strip();
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {});
    }

    private String runCommand(String command, int expectedExitCode) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result).isEqualTo(expectedExitCode);
        return result.output();
    }
}
