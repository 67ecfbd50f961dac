package io.beacon.systemtests;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the members of a trading cluster, through the beacon command. */
@Timeout(value = 5, unit = MINUTES)
class MembershipIT {
    private static final String CLUSTER = """
            {zookeepers: 1, coordinators: 1, feeds: 1, partitions: 1, spares: 1, pairs: 1,
             processes: {gateway: {jvm_options: [-Dio.netty.transport.noNative=NIO_ONLY]}},
             settings: {partition: {warm_up_millis: 0}, gateway: {shard_count: 1}}}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldReplaceTheGatewayAndAddAPartitionWhileTrading(boolean nioOnly) throws Exception {
        try (TestCluster cluster = new TestCluster(
                StallTolerantSettings.applyToCluster(CLUSTER.replace("NIO_ONLY", String.valueOf(nioOnly))),
                directory)) {
            runCommand(cluster, "cluster start");
            Member first = cluster.file.getMember("gateway-0");
            Member second = new Member(Role.GATEWAY, 1, first.host(), FreePorts.findRange(Member.PORT_COUNT), false);
            String key = runCommand(cluster, "key create 5").strip();
            try (BackgroundTrader trader =
                    new BackgroundTrader(List.of(first.getClientAddress(), second.getClientAddress()), key)) {
                trader.awaitProgress();
                assertThat(runCommand(cluster, "member add gateway " + second.getInternalAddress()))
                        .contains("added gateway-1");
                runCommand(cluster, "cluster start gateway-1");
                new Socket(second.host(), second.getFixAddress().port()).close();

                trader.expectDisconnect();
                runCommand(cluster, "member remove gateway-0");
                waitUntil(cluster, () -> !cluster.processes.isRunning(first));
                trader.awaitProgress();
                assertThat(cluster.processes.getLogFile(first))
                        .content()
                        .contains("was removed from the cluster")
                        .matches(log -> log.contains("the NIO transport") == (nioOnly || !OS.LINUX.isCurrentOs()));

                Member spare = cluster.file.getMember("partition-1");
                long spareProcessId = cluster.processes.getProcessId(spare);
                String address = first.host() + ":" + FreePorts.findRange(Member.PORT_COUNT);
                ObjectNode content = YamlFiles.readTree(cluster.file.getPath());
                content.withArray("partitions").add(address);
                YamlFiles.writeFile(cluster.file.getPath(), content);
                runCommand(cluster, "cluster stop coordinator-0");
                assertThat(runCommand(cluster, "cluster start")).contains("Started 2 of 10");

                assertThat(cluster.processes.getProcessId(spare)).isEqualTo(spareProcessId);
                assertThat(runCommand(cluster, "member list"))
                        .containsPattern("partition-1 +" + spare.getInternalAddress() + " +yes")
                        .containsPattern("partition-2 +" + address)
                        .doesNotContain("gateway-0");
                runCommand(cluster, "pair migrate PAIR-1 --to 2");
                trader.awaitProgress();
            }
            assertThat(runCommand(cluster, "key list 5"))
                    .containsPattern(key.split("\\.", -1)[1] + " +5 +trading +valid");
            assertThat(runCommand(cluster, "key list 6")).hasLineCount(1);
            assertLogIsRotated(cluster, second);
        }
    }

    private static void assertLogIsRotated(TestCluster cluster, Member member) throws IOException {
        Path log = cluster.processes.getLogFile(member);
        byte[] padding = new byte[16 << 20];
        for (int rotationCount = 0; rotationCount < 5; rotationCount++) {
            Files.write(log, padding, StandardOpenOption.APPEND);
            waitUntil(cluster, () -> log.toFile().length() < padding.length);
        }
        assertThat(List.of(log.getParent().toFile().list()))
                .filteredOn(name -> name.startsWith(member.getName()))
                .map(name -> name.substring(member.getName().length()))
                .containsExactlyInAnyOrder(".log", ".log.1", ".log.2", ".log.3", ".log.4");
    }

    private static String runCommand(TestCluster cluster, String command) {
        CommandResult result = TestCommands.runCommand(cluster.file, command.split(" ", -1));
        assertThat(result.exitCode()).as("%s: %s", command, result.output()).isZero();
        return result.output();
    }

    private static void waitUntil(TestCluster cluster, BooleanSupplier condition) {
        cluster.processes.awaitReady(
                () -> condition.getAsBoolean() ? null : "the condition is false", Duration.ofMinutes(1));
    }
}
