package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.readPassingReport;
import static io.beacon.systemtests.TestCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.runtime.metrics.LatencyStage;
import io.beacon.runtime.network.FreePorts;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs beacon bench with several generator processes. */
@Timeout(400)
class GeneratorProcessesIT {
    private static final String CLUSTER = """
            {pairs: 4, partitions: 1, spares: 0, gateways: 3, feeds: 1, coordinators: 1, zookeepers: 1,
             settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}""";
    private static final String LOAD = """
            duration_seconds: 2
            warmup_seconds: 1
            drain_timeout_seconds: 60
            sessions: [{count: 30, pairs_per_session: 2, cancel_on_disconnect: true}]
            flows: [{per_second: 200}]
            preloads: [{order_count: 200}]
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldStartLocalProcessesAndVerifyTheirMergedHistory() throws IOException {
        String scenario = writeScenario("local.yaml", "generator: {process_count: 2}\ncluster: " + CLUSTER);

        assertThat(runCommand("bench", scenario, "--output", getPath("output")).exitCode())
                .isZero();

        assertCompleteReport();
    }

    @Test
    void shouldCollectTheRecordsOfRemoteProcessesAndRejectInvalidOnes() throws IOException {
        String scenario = writeScenario("remote.yaml", "");
        String barrier = FreePorts.LOOPBACK_HOST + ":" + FreePorts.findRange(1);
        try (TestCluster cluster = new TestCluster(CLUSTER, directory.resolve("cluster"))) {
            cluster.start();
            String file = cluster.file.getPath().toString();
            CompletableFuture<CommandResult> bench = startCommand(
                    "bench",
                    scenario,
                    "--attach",
                    file,
                    "--generators",
                    "2",
                    "--barrier",
                    barrier,
                    "--output",
                    getPath("output"));
            String otherSecretFile = Files.copy(cluster.file.getPath(), directory.resolve("other-secret.yaml"))
                    .toString();

            assertThat(startGenerator(scenario, file, barrier, 2).join().output())
                    .contains("index=2 is outside 0 to 1");
            assertThat(startGenerator(writeScenario("other.yaml", "description: other"), file, barrier, 0)
                            .join()
                            .output())
                    .contains("the scenario file differs");
            assertThat(startGenerator(scenario, otherSecretFile, barrier, 0)
                            .join()
                            .output())
                    .contains("different cluster secret");
            CompletableFuture<CommandResult> first = startGenerator(scenario, file, barrier, 0);
            CompletableFuture<CommandResult> second = startGenerator(scenario, file, barrier, 1);

            assertThat(bench.join().exitCode()).as(bench.join().output()).isZero();
            assertThat(first.join().exitCode()).isZero();
            assertThat(second.join().exitCode()).isZero();
        }
        assertCompleteReport();
        assertThat(directory.resolve("generator-0/history")).doesNotExist();
    }

    private void assertCompleteReport() throws IOException {
        JsonNode report = readPassingReport(directory.resolve("output"));
        assertThat(report.required("connection_count").longValue()).isEqualTo(30);
        assertThat(report.required("accepted_command_count").longValue()).isBetween(1_300L, 1_900L);
        assertThat(report.required("stage_latencies").findValuesAsText("stage"))
                .containsAll(Stream.of(LatencyStage.values())
                        .map(LatencyStage::getLabel)
                        .toList());

        assertThat(report.required("resources")
                        .get(0)
                        .requiredAt("/roles/gateway/process_count")
                        .intValue())
                .isEqualTo(3);
    }

    private String writeScenario(String name, String extraKeys) throws IOException {
        return Files.writeString(directory.resolve(name), LOAD + extraKeys).toString();
    }

    private String getPath(String name) {
        return directory.resolve(name).toString();
    }

    private CompletableFuture<CommandResult> startGenerator(
            String scenario, String clusterFile, String barrier, int index) {
        return startCommand(
                "generate",
                scenario,
                "--cluster",
                clusterFile,
                "--barrier",
                barrier,
                "--index",
                Integer.toString(index),
                "--output",
                getPath("generator-" + index));
    }

    private static CompletableFuture<CommandResult> startCommand(String... arguments) {
        return CompletableFuture.supplyAsync(() -> runCommand(arguments), task -> new Thread(task).start());
    }
}
