package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.client.Report;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.Side;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Installs this build on the data of earlier releases. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class UpgradeIT {
    private static final String SYMBOL = "BTC-USD";

    /** After the file's header, the first record's header and the chunk's magic number. */
    private static final int SNAPSHOT_VERSION_OFFSET = 48;

    @TempDir
    Path directory;

    private long lastClientOrderId = 1_000_000;

    @Test
    void shouldRunTheDataOfFeatureLevel1AtLevel3UntilTheFinalization() throws Exception {
        try (TestCluster cluster = extractCluster("0.3.0")) {
            cluster.start();
            assertThat(runCommand(cluster, "upgrade status", 0))
                    .contains("feature level 3", "beacon upgrade finalize")
                    .containsPattern("journal-2 +" + Release.CURRENT.version() + " +3..4 +safe");
            runCommand(cluster, "pair add NEW-USD", 0);
            runCommand(cluster, "pair set NEW-USD --price-band-basis-points 1000", 0);

            runCommand(cluster, "cluster stop journal-2", 0);
            assertThat(runCommand(cluster, "upgrade finalize", 3)).contains("journal-2 is not running");
            assertThat(cluster.admin.getUpgradeStatus().featureLevel()).isEqualTo(3);
            cluster.start();

            try (BeaconClient maker = connectClient(cluster, 101);
                    BeaconClient taker = connectClient(cluster, 102)) {
                assertThat(buyAboveDustBid(maker, taker, 100)).isEqualTo(OutcomeReason.NONE);
                assertThat(buyAboveDustBid(maker, taker, 1_000)).isEqualTo(OutcomeReason.PRICE_BAND);

                Pair pair = maker.getPair(SYMBOL);
                Order order = Order.createLimitOrder("bid-1", Side.BUY, 1, 1);
                assertThatThrownBy(() -> maker.placeOrder(pair, order).join()).hasMessageContaining("NOT_PERMITTED");
                runCommand(cluster, "upgrade finalize", 0);
                assertThat(maker.placeOrder(pair, order).join().clientOrderText())
                        .isEqualTo("bid-1");
            }
            runCommand(cluster, "upgrade finalize", 0);

            cluster.processes.stop();
            cluster.start();
            assertThat(runCommand(cluster, "upgrade status", 0)).contains("feature level 4", "complete");
            runCommand(cluster, "replay NEW-USD", 0);
            runCommand(cluster, "replay " + SYMBOL, 0);
        }
    }

    /** BEACON_PREVIOUS_LAUNCHER is the path of the built beacon script of release 0.5.0. */
    @Test
    @EnabledIfEnvironmentVariable(named = "BEACON_PREVIOUS_LAUNCHER", matches = ".+")
    void shouldRunThePreviousReleaseUntilTheFinalization() throws Exception {
        checkReinstallation(
                "0.5.0",
                Objects.requireNonNull(System.getenv("BEACON_PREVIOUS_LAUNCHER")),
                10,
                "featureLevel=4, supportedLevels=1..3");
    }

    private void checkReinstallation(String release, String launcher, int snapshotVersion, String expectedRefusal)
            throws Exception {
        try (TestCluster cluster = extractCluster(release)) {
            List<Path> releasedCheckpoints = listCheckpoints();
            cluster.start();
            String apiKey = runCommand(cluster, "key create 101", 0).strip();
            String revokedKey = runCommand(cluster, "key create 102", 0).strip();
            runCommand(cluster, "key revoke " + revokedKey.split("\\.", -1)[1], 0);
            runCommand(cluster, "pair add NEW-USD", 0);
            runCommand(cluster, "pair set NEW-USD --price-band-basis-points 1000", 0);
            placeBids(cluster, apiKey);
            runCommand(cluster, "pair migrate " + SYMBOL, 0);
            placeBids(cluster, apiKey);
            runCommand(cluster, "pair halt NEW-USD", 0);
            List<String> orders = StoredDataFixture.readOpenOrders(cluster, List.of(apiKey), SYMBOL);
            cluster.processes.stop();
            assertThat(listCheckpoints())
                    .filteredOn(path -> !releasedCheckpoints.contains(path))
                    .isNotEmpty()
                    .allSatisfy(path -> assertThat(Files.readAllBytes(path)[SNAPSHOT_VERSION_OFFSET])
                            .isEqualTo((byte) snapshotVersion));

            runPreviousCommand(launcher, cluster, "cluster start", 0);
            assertThat(StoredDataFixture.readOpenOrders(cluster, List.of(apiKey), SYMBOL))
                    .isNotEmpty()
                    .isEqualTo(orders);
            assertThatThrownBy(() -> connectClient(cluster, revokedKey)).hasMessageContaining("REVOKED");
            assertThat(runPreviousCommand(launcher, cluster, "pair list", 0)).containsPattern("(?i)NEW-USD.*halted");
            placeBids(cluster, apiKey);
            orders = StoredDataFixture.readOpenOrders(cluster, List.of(apiKey), SYMBOL);
            runPreviousCommand(launcher, cluster, "pair resume NEW-USD", 0);
            runPreviousCommand(launcher, cluster, "replay " + SYMBOL, 0);
            runPreviousCommand(launcher, cluster, "cluster stop", 0);

            cluster.start();
            runCommand(cluster, "upgrade finalize", 0);
            assertThat(StoredDataFixture.readOpenOrders(cluster, List.of(apiKey), SYMBOL))
                    .isEqualTo(orders);
            assertThat(runCommand(cluster, "pair list", 0)).containsPattern("(?i)NEW-USD.*open");
            runCommand(cluster, "replay " + SYMBOL, 0);
            cluster.processes.stop();
            assertThat(StoredDataFixture.listFiles(directory))
                    .filteredOn(path -> path.toString().endsWith(".log"))
                    .isNotEmpty()
                    .allSatisfy(log -> assertThat(log).content().doesNotContain("invalid snapshot"));

            assertThat(runPreviousCommand(launcher, cluster, "cluster start", 1))
                    .contains(expectedRefusal);
        }
    }

    private OutcomeReason buyAboveDustBid(BeaconClient maker, BeaconClient taker, long price) {
        placeOrder(maker, "NEW-USD", Side.SELL, price).join();
        placeOrder(maker, "NEW-USD", Side.BUY, price - 1).join();
        return placeOrder(taker, "NEW-USD", Side.BUY, price).join().reason();
    }

    private void placeBids(TestCluster cluster, String apiKey) {
        try (BeaconClient client = connectClient(cluster, apiKey)) {
            for (int count = 1; count <= 1_000; count++) {
                assertThat(placeOrder(client, SYMBOL, Side.BUY, count).join().reason())
                        .isEqualTo(OutcomeReason.NONE);
                if (count % 10 != 0) {
                    client.cancelOrder(client.getPair(SYMBOL), lastClientOrderId)
                            .join();
                }
            }
        }
    }

    private CompletableFuture<Report> placeOrder(BeaconClient client, String symbol, Side side, long price) {
        return client.placeOrder(client.getPair(symbol), Order.createLimitOrder(++lastClientOrderId, side, price, 1));
    }

    private TestCluster extractCluster(String release) throws IOException {
        StoredDataFixture.extractArchive(Path.of("src/test/fixtures/" + release + ".zip"), directory);
        return new TestCluster(
                StallTolerantSettings.applyToCluster(
                        Files.readString(directory.resolve(StoredDataFixture.CLUSTER_FILE))),
                directory);
    }

    private List<Path> listCheckpoints() throws IOException {
        return StoredDataFixture.listFiles(directory).stream()
                .filter(path -> path.toString().endsWith(".checkpoint"))
                .toList();
    }

    private String runPreviousCommand(String launcher, TestCluster cluster, String command, int expectedExitCode)
            throws Exception {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ", -1)));
        arguments.add(0, launcher);
        arguments.addAll(List.of("--cluster", cluster.file.getPath().toString()));
        Path outputFile = directory.resolve("output.txt");
        int exitCode = new ProcessBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start()
                .waitFor();
        String output = Files.readString(outputFile);
        assertThat(exitCode).as("%s: %s", command, output).isEqualTo(expectedExitCode);
        return output;
    }

    private static BeaconClient connectClient(TestCluster cluster, int accountId) {
        return connectClient(
                cluster, runCommand(cluster, "key create " + accountId, 0).strip());
    }

    private static BeaconClient connectClient(TestCluster cluster, String apiKey) {
        return BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {});
    }

    private static String runCommand(TestCluster cluster, String command, int expectedExitCode) {
        TestCommands.CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result).isEqualTo(expectedExitCode);
        return result.output();
    }
}
