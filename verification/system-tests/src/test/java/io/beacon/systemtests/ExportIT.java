package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The export commands on a cluster of real processes. A restart between the two trades stores a checkpoint. */
@Timeout(240)
class ExportIT {
    private static final long LARGE_ID = Long.MAX_VALUE - 1;
    private static TestCluster cluster;
    private static Report makerAck;
    private static Report firstTakerAck;
    private static Report secondTakerAck;

    @BeforeAll
    static void startClusterAndTrade(@TempDir Path directory) {
        cluster = new TestCluster("""
                {gateways: 1, partitions: 1, spares: 0, journals: 3, feeds: 1, coordinators: 1, zookeepers: 1,
                 pairs: [{symbol: ETH-USD}, {symbol: BTC-USD, tick_size: 0.5, lot_size: 0.001}],
                 settings: {partition: {warm_up_millis: 0}}}
                """, directory);
        cluster.start();
        try (BeaconClient maker = connectClient(1);
                BeaconClient taker = connectClient(2)) {
            Pair pair = maker.getPair("BTC-USD");
            makerAck = maker.placeOrder(pair, Order.createLimitOrder(1, Side.SELL, 201, 1005))
                    .join();
            maker.placeOrder(pair, Order.createLimitOrder(2, Side.SELL, 201, 7)).join();
            maker.placeOrder(pair, Order.createLimitOrder(3, Side.BUY, 199, 9)).join();
            firstTakerAck = taker.placeOrder(pair, Order.createMarketOrder(1, Side.BUY, 251))
                    .join();
            assertThat(TestCommands.runCommand(cluster.file, "cluster", "stop", "partition-0")
                            .exitCode())
                    .isZero();
            cluster.start();
            maker.replaceOrder(pair, 1, LARGE_ID, 201, 905).join();
            maker.replaceOrder(pair, LARGE_ID, 0, 201, 1).join();
            secondTakerAck = taker.placeOrder(pair, Order.createMarketOrder(2, Side.BUY, 3))
                    .join();
            maker.cancelOrder(pair, LARGE_ID).join();
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldExportTheTradesOfATimeRange() throws Exception {
        List<String> lines = exportLines("trades", "--from", "2020-01-01");
        assertThat(lines).hasSize(3);
        assertThat(lines.get(0)).startsWith("time,symbol,sequence,price,quantity,taker_side,");
        assertThat(lines.get(1))
                .endsWith("Z,BTC-USD,%d,100.5,0.251,BUY,1,%d,1,2,%d,1"
                        .formatted(firstTakerAck.sequence() + 1, makerAck.orderId(), firstTakerAck.orderId()));

        Instant time = Instant.ofEpochSecond(0, secondTakerAck.timestampNanos());
        assertThat(exportLines(
                        "trades",
                        "BTC-USD",
                        "--to",
                        time.atOffset(ZoneOffset.ofHours(2)).toString()))
                .isEqualTo(lines.subList(0, 2));
        String localTime = time.toString().replace('T', ' ').replace("Z", "");
        List<String> jsonLines = exportLines("trades", "--from", localTime, "--format", "jsonl");
        assertThat(jsonLines).hasSize(1);
        JsonNode trade = new ObjectMapper().readTree(jsonLines.get(0));
        assertThat(Instant.parse(trade.required("time").textValue())).isEqualTo(time);
        assertThat(trade.required("quantity").textValue()).isEqualTo("0.003");
        assertThat(trade.required("maker_client_order_id").textValue()).isEqualTo(Long.toString(LARGE_ID));
        assertThat(exportLines("trades", "--from", "2200-01-01T00:00")).hasSize(1);
    }

    @Test
    void shouldExportEveryPairWithoutACoordinatorOnAMachineWithAnOldCatalog(@TempDir Path directory) throws Exception {
        ObjectNode content = YamlFiles.readTree(cluster.file.getPath());
        content.put("data_directory", directory.toString())
                .put("secret_file", cluster.file.getSecretFile().toString());
        content.putArray("coordinators").add(FreePorts.LOOPBACK_HOST + ":" + FreePorts.findRange(Member.PORT_COUNT));
        YamlFiles.writeFile(directory.resolve("cluster.yaml"), content);
        Catalog current = cluster.admin.getCatalog();
        Catalog old = current.withPairs(current.pairs().subList(0, 2)).withVersion(Catalog.MIN_COMMITTED_VERSION);
        Files.writeString(
                Files.createDirectory(directory.resolve("gateway-0")).resolve(".catalog"),
                "beacon-catalog 2\n" + Json.formatJson(old));

        var result =
                TestCommands.runCommand(ClusterFile.readFile(directory.resolve("cluster.yaml")), "export", "trades");

        assertThat(result.exitCode()).isZero();
        assertThat(result.output().lines().filter(line -> line.contains(",BTC-USD,")))
                .hasSize(2);
    }

    @Test
    void shouldFollowAnOrderAcrossAReplacement() {
        List<String> lines = exportLines("order", "BTC-USD", "--order-id", Long.toString(makerAck.orderId()));
        assertThat(lines)
                .map(line -> String.join(" ", List.of(line.split(",")).subList(3, 6)))
                .containsExactly(
                        "entry_type outcome_type reason",
                        "NEW_ORDER ACCEPTED NONE",
                        "NEW_ORDER FILL NONE",
                        "REPLACE ACCEPTED NONE",
                        "REPLACE REJECTED QUANTITY_NOT_ABOVE_FILLED",
                        "NEW_ORDER FILL NONE",
                        "CANCEL ACCEPTED NONE");
        assertThat(lines.get(5)).contains(",SELL,GOOD_TILL_CANCELLED,100.5,0.003,0.254,0.651,");
        assertThat(exportLines("order", "BTC-USD", "--account", "1", "--client-order-id", "1"))
                .isEqualTo(lines.subList(0, 4));
        assertThat(exportLines("order", "BTC-USD", "--order-id", Long.toString(secondTakerAck.orderId())))
                .hasSize(3);
    }

    @Test
    void shouldPrintTheBookAfterTheCommandOfASequence() {
        long sequence = firstTakerAck.sequence();
        long orderId = makerAck.orderId();
        assertThat(exportLines("book", "BTC-USD", "--sequence", Long.toString(sequence)))
                .containsExactly(
                        "symbol,sequence,side,price,remaining_quantity,account_id,order_id,client_order_id",
                        "BTC-USD,%d,BUY,99.5,0.009,1,%d,3".formatted(sequence + 2, orderId + 2),
                        "BTC-USD,%d,SELL,100.5,0.754,1,%d,1".formatted(sequence + 2, orderId),
                        "BTC-USD,%d,SELL,100.5,0.007,1,%d,2".formatted(sequence + 2, orderId + 1));
        assertThat(exportLines("book", "BTC-USD", "--sequence", Long.toString(sequence - 1))
                        .get(2))
                .contains(",1.005,");
        assertThat(exportLines("book", "BTC-USD")).hasSize(3);
    }

    @Test
    void shouldNameTheCauseOfInvalidInput() {
        assertFailure(2, "is not a time such as", "trades", "--from", "2027-02-30");
        assertFailure(2, "--from must be before --to", "trades", "--from", "2027-01-01", "--to", "2027-01-01");
        assertFailure(2, "pass either --order-id", "order", "BTC-USD", "--account", "1");
        assertFailure(1, "has no pair XRP-USD", "book", "XRP-USD");
        assertFailure(1, "has no order with orderId=1", "order", "BTC-USD", "--order-id", "1");
        assertFailure(1, "has no outcome with sequence=9999", "book", "BTC-USD", "--sequence", "9999");
    }

    @Test
    void shouldFailInsteadOfTrustingOneReplica() {
        cluster.getMembers(Role.JOURNAL).subList(0, 2).forEach(cluster.processes::pauseMember);
        try {
            assertFailure(1, "the output is incomplete", "trades", "--timeout-seconds", "1");
        } finally {
            cluster.getMembers(Role.JOURNAL).subList(0, 2).forEach(cluster.processes::resumeMember);
        }
    }

    private static void assertFailure(int exitCode, String message, String... arguments) {
        CommandResult result = runExport(arguments);
        assertThat(result.output()).contains(message);
        assertThat(result.exitCode()).isEqualTo(exitCode);
    }

    private static List<String> exportLines(String... arguments) {
        CommandResult result = runExport(arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output().lines().toList();
    }

    private static CommandResult runExport(String... arguments) {
        return TestCommands.runCommand(
                cluster.file,
                Stream.concat(Stream.of("export"), Stream.of(arguments)).toArray(String[]::new));
    }

    private static BeaconClient connectClient(int accountId) {
        return BeaconClient.connect(
                cluster.getClientAddresses(Role.GATEWAY),
                cluster.admin.createKey(accountId, false).key(),
                report -> {});
    }
}
