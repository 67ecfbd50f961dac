package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Report;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.StoredDataFixture.Expected;
import io.beacon.systemtests.StoredDataFixture.ExpectedPair;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The catalog across the loss of ZooKeeper, changes of the cluster file and of the secret, and an upgrade. */
@Timeout(value = 5, unit = MINUTES)
class CatalogIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 1, partitions: 1, spares: 0, pairs: [{symbol: BTC-USD}, {symbol: ETH-USD}],
             settings: {partition: {warm_up_millis: 0}}}
            """;

    @TempDir
    Path directory;

    @Test
    void shouldKeepPairsAndKeysWithOnlyTheJournalAndAnotherSecret() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            int dogePairId = addPair(cluster, "DOGE-USD", 0);
            CreatedKey seller = cluster.admin.createKey(5, false);
            CreatedKey revoked = cluster.admin.createKey(6, false);
            placeOrder(cluster, seller.key(), "DOGE-USD", Side.SELL);
            cluster.admin.revokeKey(revoked.sessionId());
            cluster.admin.setPolicyEnabled(false);
            CommandResult refusal = TestCommands.runCommand(cluster.file, "key", "revoke", "5");
            assertThat(refusal.exitCode()).isEqualTo(3);
            assertThat(refusal.output()).contains("no key has sessionId=5");

            cluster.processes.stop();
            deleteData(cluster, Role.ZOOKEEPER, Role.COORDINATOR, Role.GATEWAY, Role.FEED);
            ApiKeys oldSecret = new ApiKeys(cluster.file.readSecret());
            Files.delete(cluster.file.getDataDirectory().resolve("cluster-secret"));
            try (TestCluster rotated = reopenCluster(cluster, content -> {})) {
                rotated.start();
                assertThat(rotated.admin.getStatus().policyEnabled()).isFalse();
                assertLoginFails(rotated, revoked.key(), "KEY_REVOKED");
                ApiKeys.Identity identity = new ApiKeys.Identity(seller.sessionId(), 5, false);
                assertLoginFails(rotated, oldSecret.issueKey(identity, 0, 0, new Random(1)), "AUTHENTICATION_FAILED");
                assertLoginFails(rotated, oldSecret.createKey(identity), "AUTHENTICATION_FAILED");

                String buyerKey = rotated.admin.createKey(7, false).key();
                assertThat(addPair(rotated, "XRP-USD", 0)).isEqualTo(dogePairId + 1);
                placeOrder(rotated, buyerKey, "XRP-USD", Side.BUY);
                assertThat(StoredDataFixture.readOpenOrders(rotated, List.of(seller.key()), "DOGE-USD"))
                        .hasSize(1);
                assertSellerReceivesFill(rotated, seller.key(), buyerKey);
                assertThat(TestCommands.runCommand(
                                        rotated.file, "key", "revoke-after", Integer.toString(revoked.sessionId()))
                                .output())
                        .contains("keyCount=1");
                assertLoginFails(rotated, buyerKey, "KEY_REVOKED");
                rotated.admin.revokeKey(seller.sessionId());
                assertLoginFails(rotated, seller.key(), "KEY_REVOKED");
            }
        }
    }

    @Test
    void shouldAddJournalGroupAndFilePairBesideAddedPairs() throws Exception {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            addPair(cluster, "DOGE-USD", 0);
            String key = cluster.admin.createKey(5, false).key();
            try (TestCluster extended = reopenCluster(cluster, content -> {
                content.withArray("pairs").addObject().put("symbol", "XRP-USD");
                for (int index = 0; index < 3; index++) {
                    content.withArray("journals")
                            .add(FreePorts.LOOPBACK_HOST + ":" + FreePorts.findRange(Member.PORT_COUNT));
                }
            })) {
                cluster.processes.killMember(cluster.file.getMember("coordinator-0"));
                cluster.processes.killMember(cluster.file.getMember("gateway-0"));
                extended.start();
                addPair(extended, "SOL-USD", 1);
                assertThat(extended.admin.getCatalog().getTradingPairs())
                        .map(pair -> pair.pairId() + " " + pair.symbol() + " " + pair.journalGroup())
                        .containsExactly("1 BTC-USD 0", "2 ETH-USD 0", "3 DOGE-USD 0", "4 XRP-USD 0", "5 SOL-USD 1");
                for (String symbol : List.of("DOGE-USD", "XRP-USD", "SOL-USD")) {
                    int pairId = placeOrder(extended, key, symbol, Side.SELL).pairId();
                    assertThat(extended.runReplay(symbol).output())
                            .contains(symbol + " (pairId " + pairId + ")", "PASSED");
                }
                cluster.processes.requireAllRunning();
            }
        }
    }

    @Test
    void shouldImportReleasedDataWhoseZooKeeperIsLostAndThenChangeItsSecret() throws Exception {
        try (TestCluster cluster = extractReleasedCluster()) {
            Expected expected = readExpected();
            deleteData(cluster, Role.ZOOKEEPER);
            cluster.processes.startMembers(cluster.file.getCatalog().members().stream()
                    .filter(member -> member.role() != Role.GATEWAY && member.role() != Role.FEED)
                    .toList());
            waitUntil(cluster, () -> String.valueOf(cluster.admin.getNotReadyReason())
                    .contains("may hold the newest copy"));
            cluster.start();
            assertLoginFails(cluster, expected.revokedApiKey(), "KEY_REVOKED");
            int addedPairId = addPair(cluster, "NEW-USD", 0);
            for (ExpectedPair pair : expected.pairs()) {
                assertThat(pair.pairId()).isLessThan(addedPairId);
                assertThat(StoredDataFixture.readOpenOrders(cluster, expected.apiKeys(), pair.symbol()))
                        .isEqualTo(pair.openOrders());
            }
            String legacyKey = expected.apiKeys().get(0);
            cluster.admin.revokeKey(Integer.parseInt(legacyKey.split("\\.", -1)[1]));
            assertLoginFails(cluster, legacyKey, "KEY_REVOKED");
            assertThat(countRestingOrders(cluster)).isPositive();

            cluster.processes.stop();
            Files.writeString(directory.resolve("new-secret"), "another secret of at least 32 characters");
            try (TestCluster rotated = reopenCluster(cluster, content -> content.put("secret_file", "new-secret"))) {
                rotated.start();
                assertLoginFails(rotated, expected.apiKeys().get(1), "AUTHENTICATION_FAILED");
                waitUntil(rotated, () -> countRestingOrders(rotated) == 0);
            }
        }
    }

    @Test
    void shouldRotateTheSecretWhileTradingAndKeepTheKeysOfBothReleases() throws Exception {
        try (TestCluster cluster = extractReleasedCluster()) {
            Expected expected = readExpected();
            ExpectedPair pair = expected.pairs().get(0);
            cluster.start();
            addPair(cluster, "PAIR-1", 0);
            String key = cluster.admin.createKey(5, false).key();
            ApiKeys oldSecret = new ApiKeys(cluster.file.readSecret());
            assertThat(TestCommands.runCommand(cluster.file, "secret", "commit").output())
                    .contains("no secret is staged");

            try (BackgroundTrader trader = new BackgroundTrader(cluster.getClientAddresses(Role.GATEWAY), key)) {
                for (String step : List.of("secret stage", "secret commit --keep-unregistered-keys")) {
                    CommandResult result = TestCommands.runCommand(cluster.file, step.split(" "));
                    assertThat(result.exitCode()).as(result.output()).isZero();
                    trader.awaitProgress();
                }
                waitUntil(cluster, () -> String.valueOf(cluster.admin.getNotReadyReason())
                        .contains("bearer token"));
            }
            cluster.getMembers(Role.GATEWAY).forEach(cluster.processes::restartMember);
            AdminClient admin = new AdminClient(cluster.file);
            admin.waitUntilReady(Duration.ofMinutes(1));
            connectClient(cluster, key, report -> {}).close();
            assertThat(StoredDataFixture.readOpenOrders(cluster, expected.apiKeys(), pair.symbol()))
                    .isEqualTo(pair.openOrders());
            assertLoginFails(cluster, oldSecret.createKey(new ApiKeys.Identity(7, 7, false)), "AUTHENTICATION_FAILED");

            try (BeaconClient legacy = connectClient(cluster, expected.apiKeys().get(0), report -> {})) {
                assertThat(TestCommands.runCommand(cluster.file, "key", "revoke-unregistered")
                                .exitCode())
                        .isZero();
                assertThatThrownBy(() -> legacy.getTermination().get(1, MINUTES))
                        .hasMessageContaining("KEY_REVOKED");
            }
        }
    }

    @Test
    void shouldRecoverAddedPairOfReleasedDataWithoutAnyCatalog() throws Exception {
        try (TestCluster cluster = extractReleasedCluster()) {
            Expected expected = readExpected();
            ExpectedPair added = expected.pairs().stream()
                    .filter(pair -> cluster.file.getCatalog().findPair(pair.pairId()) == null)
                    .findAny()
                    .orElseThrow();
            deleteData(cluster, Role.ZOOKEEPER, Role.COORDINATOR, Role.GATEWAY, Role.FEED);
            cluster.start();
            assertThat(addPair(cluster, "NEW-USD", 0)).isEqualTo(added.pairId() + 1);
            assertThat(StoredDataFixture.readOpenOrders(cluster, expected.apiKeys(), "RECOVERED-" + added.pairId()))
                    .isEqualTo(added.openOrders());
        }
    }

    private TestCluster extractReleasedCluster() throws IOException {
        StoredDataFixture.extractArchive(Path.of("src/test/fixtures/0.1.0-snapshot-2.zip"), directory);
        TestCluster cluster =
                new TestCluster(Files.readString(directory.resolve(StoredDataFixture.CLUSTER_FILE)), directory);
        assertThat(TestCommands.runCommand(cluster.file, "upgrade", "adopt").exitCode())
                .isZero();
        return cluster;
    }

    private Expected readExpected() throws IOException {
        return Json.parseJson(Files.readString(directory.resolve(StoredDataFixture.EXPECTED_FILE)), Expected.class);
    }

    private TestCluster reopenCluster(TestCluster cluster, Consumer<ObjectNode> editFile) {
        ObjectNode content = YamlFiles.readTree(cluster.file.getPath());
        editFile.accept(content);
        return new TestCluster(content.toPrettyString(), directory);
    }

    private static void deleteData(TestCluster cluster, Role... roles) throws IOException {
        for (Role role : roles) {
            for (Member member : cluster.getMembers(role)) {
                for (Path file : StoredDataFixture.listFiles(cluster.file.getDataDirectory(member))) {
                    Files.delete(file);
                }
            }
        }
    }

    private static int addPair(TestCluster cluster, String symbol, int journalGroup) {
        int pairId = cluster.admin
                .addPair(new AddPairRequest(symbol, journalGroup, null, null, null))
                .pairId();
        cluster.processes.awaitReady(cluster.admin::getNotReadyReason, Duration.ofMinutes(1));
        return pairId;
    }

    private static Report placeOrder(TestCluster cluster, String key, String symbol, Side side) throws Exception {
        try (BeaconClient client = connectClient(cluster, key, report -> {})) {
            Report ack = client.placeOrder(client.getPair(symbol), Order.createLimitOrder(1, side, 100, 1))
                    .get(1, MINUTES);
            assertThat(ack.outcomeType()).isEqualTo(OutcomeType.ACCEPTED);
            return ack;
        }
    }

    private static void assertSellerReceivesFill(TestCluster cluster, String sellerKey, String buyerKey)
            throws Exception {
        CompletableFuture<Report> fill = new CompletableFuture<>();
        try (BeaconClient seller = connectClient(cluster, sellerKey, report -> {
            if (report.outcomeType() == OutcomeType.FILL) {
                fill.complete(report);
            }
        })) {
            placeOrder(cluster, buyerKey, "DOGE-USD", Side.BUY);
            assertThat(fill.get(1, MINUTES).pairId())
                    .isEqualTo(seller.getPair("DOGE-USD").pairId());
        }
    }

    private static void assertLoginFails(TestCluster cluster, String key, String expectedReason) {
        assertThatThrownBy(() -> connectClient(cluster, key, report -> {}).close())
                .hasMessageContaining(expectedReason);
    }

    private static BeaconClient connectClient(TestCluster cluster, String key, Consumer<Report> listener) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, listener);
    }

    private static long countRestingOrders(TestCluster cluster) {
        return cluster.admin.getStatus().pairs().stream()
                .mapToLong(pair -> pair.restingOrderCount())
                .sum();
    }

    private static void waitUntil(TestCluster cluster, BooleanSupplier condition) {
        cluster.processes.awaitReady(
                () -> condition.getAsBoolean() ? null : "the condition is false", Duration.ofMinutes(1));
    }
}
