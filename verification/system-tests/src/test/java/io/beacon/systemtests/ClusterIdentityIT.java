package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.launcher.LocalCluster;
import io.beacon.node.MachineIdentity;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ClusterIdentityIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String CLUSTER = """
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 1
            spares: 0
            pairs: [{symbol: BTC-USD}]
            processes: {all: {heap_mebibytes: 128}}
            settings: {partition: {warm_up_millis: 0}}
            """;

    @TempDir
    Path directory;

    @Test
    void shouldRefuseTheJournalOfAnotherClusterUntilItIsEmptied() throws IOException {
        Path foreignDirectory;
        try (TestCluster staging = new TestCluster(CLUSTER, Files.createDirectory(directory.resolve("staging")))) {
            staging.start();
            placeOrders(staging, 9_001, 9_002, 9_003);
            foreignDirectory = staging.file.getDataDirectory(staging.file.getMember("journal-2"));
        }
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            placeOrders(cluster, 1_001);
            String expectedBook = runCommand(cluster.file, "export", "book", "BTC-USD");
            Member replica = cluster.file.getMember("journal-2");
            Path replicaDirectory = cluster.file.getDataDirectory(replica);
            cluster.processes.killMember(replica);
            String copyVisibleFiles =
                    "for part in wal archive; do rm -rf $1/journal/$part/*; cp -r $2/journal/$part/* $1/journal/$part; done";
            new ProcessBuilder(
                            "sh",
                            "-c",
                            copyVisibleFiles,
                            "sh",
                            replicaDirectory.toString(),
                            foreignDirectory.toString())
                    .start()
                    .onExit()
                    .join();
            cluster.processes.start();
            assertThatThrownBy(() -> cluster.processes.awaitReady(() -> "journal-2 still runs", TIMEOUT))
                    .hasMessageContaining("the segment does not name this cluster");

            cluster.processes.killMember(replica);
            IoUtil.delete(replicaDirectory.toFile(), false);
            Files.move(foreignDirectory, replicaDirectory);

            assertThatThrownBy(cluster.processes::start).hasMessageContaining("the data of another cluster");

            // The whole machine of journal-2 is the other cluster's, so the replica starts.
            Path machine = Files.createDirectories(directory.resolve("machine/data"));
            Files.move(replicaDirectory, machine.resolve("journal-2"));
            Files.copy(cluster.file.getSecretFile(), machine.resolve("cluster-secret"));
            ClusterFile machineFile =
                    ClusterFile.readFile(Files.copy(cluster.file.getPath(), machine.resolveSibling("cluster.yaml")));
            try (LocalCluster foreignMachine = new LocalCluster(machineFile)) {
                foreignMachine.startMembers(List.of(replica));
                Member coordinator = cluster.file.getMember("coordinator-0");
                cluster.processes.killMember(coordinator);
                IoUtil.delete(cluster.file.getDataDirectory(coordinator).toFile(), false);
                cluster.processes.startMembers(List.of(coordinator));
                cluster.processes.awaitReady(
                        () -> {
                            String reason = String.valueOf(cluster.admin.getNotReadyReason());
                            return reason.contains("journal-2: its data belongs to another cluster") ? null : reason;
                        },
                        TIMEOUT);
                assertThat(runCommand(cluster.file, "export", "book", "BTC-USD"))
                        .contains("1001")
                        .isEqualTo(expectedBook);
            }

            cluster.start();
            assertThat(runCommand(cluster.file, "export", "book", "BTC-USD")).isEqualTo(expectedBook);
            assertThat(machine.resolve("journal-2/journal/wal")).isNotEmptyDirectory();
        }
    }

    @Test
    void shouldKeepARestoredCopyOutOfTheOriginalCluster() throws Exception {
        String backup = directory.resolve("backup").toString();
        try (TestCluster original = new TestCluster(CLUSTER, directory);
                TestCluster copy = new TestCluster(
                        CLUSTER + "secret_file: " + original.file.getSecretFile(), directory.resolve("copy"))) {
            original.start();
            placeOrders(original, 1_001);
            runCommand(original.file, "journal", "backup", backup);
            runCommand(copy.file, "journal", "restore", backup);
            runCommand(copy.file, "cluster", "start");
            assertThat(runCommand(copy.file, "export", "book", "BTC-USD")).contains("1001");
            assertThat(copy.admin.getCatalog().clusterId())
                    .isNotEqualTo(original.admin.getCatalog().clusterId());
            for (String command : List.of("admin-token", "monitoring-token")) {
                String token = runCommand(copy.file, "key", command).strip();
                assertThat(requestOverview(copy, token)).isEqualTo(200);
                assertThat(requestOverview(original, token)).isEqualTo(401);
            }
            copy.processes.stop();

            // The copy's gateway starts with the original's addresses.
            Member gateway = original.file.getMember("gateway-0");
            original.processes.killMember(gateway);
            Files.copy(original.file.getPath(), copy.file.getPath(), StandardCopyOption.REPLACE_EXISTING);
            Files.copy(
                    original.file.getSecretFile(), copy.file.getDataDirectory().resolve("cluster-secret"));
            try (LocalCluster misconfigured = new LocalCluster(ClusterFile.readFile(copy.file.getPath()))) {
                misconfigured.startMembers(List.of(gateway));
                misconfigured.awaitReady(
                        () -> {
                            String reason = String.valueOf(original.admin.getNotReadyReason());
                            return reason.contains("gateway-0: its data belongs to another cluster") ? null : reason;
                        },
                        TIMEOUT);
            }
        }
    }

    @Test
    void shouldRestoreAtOtherAddressesOnlyIfTheClusterFileSaysSo() throws IOException {
        String backup = directory.resolve("backup").toString();
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            placeOrders(cluster, 1_001);
            runCommand(cluster.file, "journal", "backup", backup);
            runCommand(
                    cluster.file,
                    "partition",
                    "add",
                    FreePorts.LOOPBACK_HOST,
                    Integer.toString(FreePorts.findRange(Member.PORT_COUNT)));
            Catalog original = cluster.admin.getCatalog();
            cluster.processes.stop();
            cluster.getMembers(Role.JOURNAL)
                    .forEach(replica ->
                            IoUtil.delete(cluster.file.getDataDirectory(replica).toFile(), false));
            List<String> addresses = findFreeGroupAddresses();

            setList(cluster.file, "journals", addresses);
            CommandResult refusal = TestCommands.runCommand(cluster.file, "journal", "restore", backup);
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.output()).contains("restored_journals");

            setList(cluster.file, "restored_journals", addresses);
            runCommand(cluster.file, "journal", "restore", backup);
            assertThat(runCommand(cluster.file, "cluster", "start")).contains("beacon access confirm");
            assertThat(runCommand(cluster.file, "access", "show")).contains("suspended");
            runCommand(cluster.file, "access", "confirm");

            Catalog restored = cluster.admin.getCatalog();
            assertThat(restored.getMembers(Role.JOURNAL))
                    .map(replica -> replica.getInternalAddress().toString())
                    .isEqualTo(addresses);
            assertThat(restored.clusterId()).isEqualTo(original.clusterId());
            assertThat(restored.getMembers(Role.PARTITION)).hasSize(2).isEqualTo(original.getMembers(Role.PARTITION));
            placeOrders(cluster, 1_002);
            assertThat(runCommand(cluster.file, "export", "book", "BTC-USD")).contains("1001", "1002");
        }
    }

    @Test
    void shouldBackUpAndRestoreWithAnAddedGroupThatNeverStarted() {
        String backup = directory.resolve("backup").toString();
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            placeOrders(cluster, 1_001);
            List<String> addresses = findFreeGroupAddresses();
            runCommand(cluster.file, "member", "add", "journal", addresses.get(0), addresses.get(1), addresses.get(2));

            runCommand(cluster.file, "journal", "backup", backup);
            cluster.processes.stop();
            cluster.getMembers(Role.JOURNAL)
                    .forEach(replica ->
                            IoUtil.delete(cluster.file.getDataDirectory(replica).toFile(), false));

            assertThat(runCommand(
                            cluster.file,
                            "journal",
                            "restore",
                            backup,
                            "journal-0",
                            "journal-1",
                            "journal-2",
                            "journal-3"))
                    .contains("journal-2: restored")
                    .doesNotContain("journal-3: restored");
            runCommand(cluster.file, "cluster", "start");
            assertThat(runCommand(cluster.file, "export", "book", "BTC-USD")).contains("1001");
        }
    }

    @Test
    void shouldRefuseTheDiskOfAnEarlierClusterWithTheSameId() throws IOException {
        try (TestCluster cluster = new TestCluster(CLUSTER + "cluster_id: 00000000000000aa", directory)) {
            Member replica = cluster.file.getMember("journal-2");
            Path replicaDirectory = cluster.file.getDataDirectory(replica);
            cluster.start();
            placeOrders(cluster, 9_001, 9_002, 9_003);
            cluster.processes.stop();
            Path leftover = Files.move(replicaDirectory, directory.resolve("leftover"));
            cluster.file
                    .getCatalog()
                    .members()
                    .forEach(member ->
                            IoUtil.delete(cluster.file.getDataDirectory(member).toFile(), true));
            cluster.start();
            placeOrders(cluster, 1_001);
            cluster.processes.killMember(replica);
            IoUtil.delete(replicaDirectory.toFile(), false);
            Files.move(leftover, replicaDirectory);

            cluster.processes.start();

            cluster.processes.awaitReady(
                    () -> {
                        String reason = String.valueOf(cluster.admin.getNotReadyReason());
                        return reason.contains("journal-2: its data belongs to another cluster") ? null : reason;
                    },
                    TIMEOUT);
            assertThat(runCommand(cluster.file, "export", "book", "BTC-USD").lines())
                    .hasSize(2)
                    .last()
                    .asString()
                    .contains("1001");
        }
    }

    /** A random identifier would stay in the new machine's data directory, and keep it out of the cluster. */
    @Test
    void shouldJoinANewMachineOnlyWhileACoordinatorLeads() throws IOException {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            cluster.start();
            Path machine = Files.createDirectories(directory.resolve("machine/data"));
            Files.copy(cluster.file.getSecretFile(), machine.resolve("cluster-secret"));
            ClusterFile machineFile =
                    ClusterFile.readFile(Files.copy(cluster.file.getPath(), machine.resolveSibling("cluster.yaml")));
            List<Member> members = cluster.getMembers(Role.GATEWAY);
            cluster.processes.killMember(cluster.file.getMember("zookeeper-0"));
            cluster.processes.awaitReady(
                    () -> cluster.admin.getStatus().leader() ? "coordinator-0 leads" : null, TIMEOUT);

            assertThatThrownBy(() -> new MachineIdentity(machineFile).prepareStart(members))
                    .hasMessageContaining("cluster_id");
            assertThat(machineFile.findAssignedClusterId()).isEmpty();

            cluster.start();
            new MachineIdentity(machineFile).prepareStart(members);
            assertThat(machineFile.findAssignedClusterId())
                    .isNotEmpty()
                    .isEqualTo(cluster.admin.getCatalog().clusterId());
        }
    }

    private static List<String> findFreeGroupAddresses() {
        int firstPort = FreePorts.findRange(Catalog.JOURNAL_GROUP_SIZE * Member.PORT_COUNT);
        return IntStream.range(0, Catalog.JOURNAL_GROUP_SIZE)
                .mapToObj(index -> FreePorts.LOOPBACK_HOST + ":" + (firstPort + index * Member.PORT_COUNT))
                .toList();
    }

    private static void setList(ClusterFile file, String key, List<String> values) throws IOException {
        ObjectNode content = YamlFiles.parseTree(Files.readString(file.getPath()), "cluster");
        values.forEach(content.putArray(key)::add);
        Files.writeString(file.getPath(), content.toString());
    }

    private static String runCommand(ClusterFile file, String... arguments) {
        CommandResult result = TestCommands.runCommand(file, arguments);
        assertThat(result.exitCode()).as(result.output()).isZero();
        return result.output();
    }

    private static void placeOrders(TestCluster cluster, long... clientOrderIds) {
        String apiKey = cluster.admin.createKey(7, false).key();
        try (BeaconClient client =
                BeaconClient.connect(cluster.getClientAddresses(Role.GATEWAY), apiKey, report -> {})) {
            for (long clientOrderId : clientOrderIds) {
                Order order = Order.createLimitOrder(clientOrderId, Side.BUY, 100, 1);
                assertThat(client.placeOrder(client.getPair("BTC-USD"), order)
                                .join()
                                .isAccepted())
                        .isTrue();
            }
        }
    }

    private static int requestOverview(TestCluster cluster, String token) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        "http://" + cluster.file.getMember("coordinator-0").getHttpAddress() + "/v1/overview"))
                .header("Authorization", "Bearer " + token)
                .build();
        return HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
