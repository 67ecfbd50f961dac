package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.BeaconClient;
import io.beacon.client.Order;
import io.beacon.client.Pair;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Json;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminMessages.CreatedKey;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.launcher.LocalCluster;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator commands against real node processes. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class OperatorCommandsIT {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);
    private static final String CLUSTER = """
            zookeepers: 1
            coordinators: 1
            feeds: 1
            partitions: 2
            spares: 1
            pairs: [{symbol: BTC-USD, partition: 0}, {symbol: ETH-USD, partition: 1}]
            processes: {all: {heap_mebibytes: 128}}
            settings: {partition: {spare_reserve_mebibytes: 16}}
            """;

    @TempDir
    Path directory;

    private ClusterFile file;

    @Test
    void shouldOperateARunningCluster() throws Exception {
        file = ClusterFile.createTemporary(StallTolerantSettings.applyToCluster(CLUSTER), directory);
        assertThat(runCommand(4, "status")).contains("unreachable");
        try (LocalCluster cluster = new LocalCluster(file)) {
            cluster.start();
            AdminClient admin = new AdminClient(file);
            admin.waitUntilReady(READY_TIMEOUT);
            runCommand(0, "policy off");
            assertThat(runCommand(0, "status")).startsWith("Ready.").contains("Automatic migration is off");

            MigrationRecord migration =
                    Json.parseJson(runCommand(0, "pair migrate BTC-USD --json"), MigrationRecord.class);
            assertThat(migration.targetPartitionId()).isEqualTo(2);
            assertThat(runCommand(0, "pair history 1")).contains("BTC-USD from partition 0 to 2: completed", "cutover");
            assertThat(runCommand(3, "pair migrate BTC-USD --to 2")).contains("it owns the pair");
            assertThat(runCommand(3, "pair abort BTC-USD")).contains("not migrating");
            assertThat(runCommand(3, "pair halt XRP-USD --json")).contains("NOT_FOUND");
            assertThat(runCommand(2, "pair add XRP-USD --tick-size 0")).contains("tickSize must be positive");

            runCommand(0, "pair add XRP-USD --tick-size 0.0001 --partition 1");
            runCommand(0, "pair halt XRP-USD");
            runCommand(0, "pair cancel-only ETH-USD");
            assertThat(runCommand(0, "partition drain 1")).contains("partition-1 is drained");
            admin.waitUntilReady(READY_TIMEOUT);
            assertThat(runCommand(0, "pair list"))
                    .containsPattern("ETH-USD +0 .* cancel_only")
                    .containsPattern("XRP-USD +0 .* halted");
            assertThat(runCommand(0, "pair resume XRP-USD")).contains("XRP-USD is OPEN");
            runCommand(0, "partition undrain 1");

            CreatedKey key = Json.parseJson(runCommand(0, "key create 7 --json"), CreatedKey.class);
            assertThat(key.key()).startsWith("bk1." + key.sessionId() + ".7.t.");
            runCommand(0, "key revoke " + key.sessionId());
            List<Address> gateways =
                    List.of(admin.getCatalog().getMembers(Role.GATEWAY).get(0).getClientAddress());
            try (BeaconClient client =
                    BeaconClient.connect(gateways, runCommand(0, "key create 7").strip(), report -> {})) {
                Pair pair = client.getPair("XRP-USD");
                assertThat(client.placeOrder(pair, Order.createLimitOrder(1, Side.BUY, 100, 1))
                                .join()
                                .isAccepted())
                        .isTrue();
                runCommand(0, "account disable 7");
                assertThat(admin.getStatus().findPair(pair.pairId()).restingOrderCount())
                        .isZero();
                runCommand(0, "account enable 7");
                assertThat(client.listOrders(pair).join().remainingQuantity()).isZero();
            }

            int port = FreePorts.findRange(Member.PORT_COUNT);
            assertThat(runCommand(0, "partition add " + FreePorts.LOOPBACK_HOST + " " + port + " --spare"))
                    .contains("added partition-3");
            assertThat(Json.parseJson(runCommand(1, "status --json"), ClusterStatus.class)
                            .problems())
                    .contains("partition-3: has not connected");
        }
    }

    /** Returns the standard output followed by the standard error. */
    private String runCommand(int expectedExitCode, String command) {
        CommandResult result = TestCommands.runCommand(file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result.output()).isEqualTo(expectedExitCode);
        return result.output();
    }
}
