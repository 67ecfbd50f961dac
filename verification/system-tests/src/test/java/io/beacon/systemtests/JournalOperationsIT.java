package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The journal's runbooks on a trading cluster, through the beacon command. */
@Timeout(value = 5, unit = MINUTES)
class JournalOperationsIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 1, partitions: 1, spares: 0, pairs: 1,
             settings: {partition: {warm_up_millis: 0}, gateway: {shard_count: 1},
                        journal: {initial_segment_bytes: 8192, segment_bytes: 16384}}}
            """;
    private static final String FIRST_FILE = "000000000/000000000001.lz4";

    @TempDir
    Path directory;

    private TestCluster cluster;
    private String key;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(CLUSTER, directory);
        runCommand("cluster start");
        key = runCommand("key create 5").strip();
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void shouldOffloadBackUpAndRestoreWhileTrading() throws IOException {
        Path backup = directory.resolve("backup");
        long backedUpCount;
        try (BackgroundTrader trader = new BackgroundTrader(cluster.getClientAddresses(Role.GATEWAY), key)) {
            offloadArchives();
            runCommand("journal backup " + backup);
            Path movedFile = Files.move(findFirstFile(backup), directory.resolve("moved"));
            runCommand("journal backup " + backup);
            assertThat(findFirstFile(backup)).hasSameBinaryContentAs(movedFile);
            trader.awaitProgress();
            backedUpCount = trader.getAcceptedCount();
            runCommand("journal backup " + backup);
            runCommand("replay PAIR-1");
            runCommand("cluster stop coordinator-0");
            runCommand("journal backup " + backup);
        }
        runCommand("cluster stop");
        assertRefused("journal restore " + backup, "already has a journal");
        for (Member member : cluster.file.getCatalog().members()) {
            IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), false);
        }
        assertDamageIsFound(backup);

        runCommand("journal restore " + backup);
        runCommand("cluster start");
        runCommand("access confirm");

        assertOrdersRest(backedUpCount);
        runCommand("replay PAIR-1");
    }

    @Test
    void shouldReplaceReplicaAndFeedAndAddJournalGroupWhileTrading() throws IOException {
        try (BackgroundTrader trader = new BackgroundTrader(cluster.getClientAddresses(Role.GATEWAY), key)) {
            Member replica = cluster.file.getMember("journal-2");
            runCommand("member replace journal-2 " + findFreeAddress());
            waitUntil(() -> !cluster.processes.isRunning(replica));
            IoUtil.delete(cluster.file.getDataDirectory(replica).toFile(), false);
            assertRefused("member replace journal-1 " + findFreeAddress(), "journal-2 is not running");
            assertRefused("member add journal " + findFreeAddress(), "needs 3 addresses");
            runCommand("member add journal " + findFreeAddress() + " " + findFreeAddress() + " " + findFreeAddress());
            runCommand("member add feed " + findFreeAddress());
            assertRefused("member remove feed-0", "no other feed");
            runCommand("cluster start");
            runCommand("member remove feed-0");
            waitUntil(() -> !cluster.processes.isRunning(cluster.file.getMember("feed-0")));
            runCommand("pair add NEW-PAIR --journal-group 1");
            runCommand("cluster stop coordinator-0");
            runCommand("cluster start");

            runCommand("cluster stop journal-0");
            trader.awaitProgress();
        }
        assertOrderIsAccepted("NEW-PAIR", runCommand("key create 6").strip());
        runCommand("replay PAIR-1");
        runCommand("replay NEW-PAIR");
        assertChangedMembersAreRestored();
    }

    private void assertChangedMembersAreRestored() throws IOException {
        Path backup = directory.resolve("backup");
        runCommand("journal backup " + backup);
        Catalog catalog = cluster.admin.getCatalog();
        runCommand("cluster stop");
        for (Member member : catalog.members()) {
            IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), false);
        }
        IoUtil.delete(cluster.file.getDataDirectory().resolve("feed-0").toFile(), false);
        assertRefused("journal restore " + backup, "a journal group that the cluster file omits");
        ObjectNode content = YamlFiles.readTree(cluster.file.getPath());
        catalog.getJournalGroup(1).forEach(replica -> content.withArray("journals")
                .add(replica.getInternalAddress().toString()));
        YamlFiles.writeFile(cluster.file.getPath(), content);

        String restore = "journal restore " + backup;
        assertThat(runCommand(restore + " journal-3 journal-4 journal-5")).doesNotContain("logins are suspended");
        assertThat(runCommand(restore + " journal-0 journal-1 journal-2")).contains("logins are suspended");
        runCommand("cluster start");

        assertThat(cluster.admin.getCatalog().members()).containsExactlyInAnyOrderElementsOf(catalog.members());
        runCommand("export order NEW-PAIR --account 6 --client-order-id 1");
    }

    private void assertOrderIsAccepted(String symbol, String apiKey) {
        try (BeaconClient client =
                BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {})) {
            Order order = Order.createLimitOrder(1, Side.BUY, 100, 1);
            assertThat(client.placeOrder(client.getPair(symbol), order).join().outcomeType())
                    .isEqualTo(OutcomeType.ACCEPTED);
        }
    }

    private static String findFreeAddress() {
        return FreePorts.LOOPBACK_HOST + ":" + FreePorts.findRange(Member.PORT_COUNT);
    }

    private void offloadArchives() {
        Path target = directory.resolve("offloaded");
        runCommand("journal offload " + target + " --keep-files 2");
        assertRefused("journal offload " + directory.resolve("other"), "already offloads to another directory");
        for (Member member : cluster.getMembers(Role.JOURNAL)) {
            Path archive = cluster.file.getDataDirectory(member).resolve("journal/archive");
            waitUntil(() -> Files.exists(target.resolve(member.getName()).resolve(FIRST_FILE))
                    && !Files.exists(archive.resolve(FIRST_FILE)));
        }
    }

    private static Path findFirstFile(Path backup) {
        return backup.toFile().listFiles()[0].toPath().resolve("journal/archive/" + FIRST_FILE);
    }

    private void assertDamageIsFound(Path backup) throws IOException {
        Path file = findFirstFile(backup);
        byte[] content = Files.readAllBytes(file);
        content[0] ^= 1;
        Files.write(file, content);
        assertRefused("journal restore " + backup, "checksum mismatch");
        content[0] ^= 1;
        Files.write(file, content);
    }

    private void assertOrdersRest(long orderCount) {
        try (BeaconClient client = BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), key, report -> {})) {
            assertThat(LongStream.rangeClosed(1, orderCount)
                            .mapToObj(id -> client.cancelOrder(client.getPair("PAIR-1"), id))
                            .toList())
                    .isNotEmpty()
                    .allMatch(ack -> ack.join().outcomeType() == OutcomeType.ACCEPTED);
        }
    }

    private void assertRefused(String command, String expectedText) {
        CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.output()).contains(expectedText);
    }

    private String runCommand(String command) {
        CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result.output()).isZero();
        return result.output();
    }

    private void waitUntil(BooleanSupplier condition) {
        cluster.processes.awaitReady(
                () -> condition.getAsBoolean() ? null : "the condition is false", Duration.ofMinutes(1));
    }
}
