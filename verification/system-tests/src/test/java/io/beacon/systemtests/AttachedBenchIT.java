package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs beacon bench --attach while another client fills its orders. */
@Timeout(400)
class AttachedBenchIT {
    private static final String CLUSTER = """
            {pairs: 2, partitions: 2, spares: 0, gateways: 1, feeds: 1, coordinators: 1, zookeepers: 1,
             settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}""";

    /** Its orders are so large that they stay at the best prices. */
    private static final String MAKER_LOAD = """
            duration_seconds: 1
            warmup_seconds: 0
            drain_timeout_seconds: 5
            generator: {process_count: %d}
            sessions: [{count: 8, pairs_per_session: 2}]
            flows: [{per_second: 100, mix: {limit: 1}, quantity: {min: 900000, max: 1000000}}]
            preloads: [{order_count: 100}]
            """;

    private static final String TAKER_LOAD = """
            duration_seconds: 20
            warmup_seconds: 0
            sessions: [{count: 8, pairs_per_session: 2}]
            flows: [{per_second: 4000, mix: {market: 1}}]
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void shouldVerifyRunWhoseOrdersAreFilledWhileItsRecordingEnds() throws IOException {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory.resolve("cluster"))) {
            cluster.start();
            Files.writeString(directory.resolve("taker.yaml"), TAKER_LOAD);
            CompletableFuture<CommandResult> taker =
                    CompletableFuture.supplyAsync(() -> runBench(cluster, "taker"), task -> new Thread(task).start());

            for (int processCount = 1; processCount <= 2; processCount++) {
                String name = "maker-" + processCount;
                Files.writeString(directory.resolve(name + ".yaml"), MAKER_LOAD.formatted(processCount));
                CommandResult maker = runBench(cluster, name);

                assertThat(maker.output())
                        .contains("PASSED: 0 violations, 0 unresolved commands")
                        .doesNotContain("not drained", " 0 foreign", " 0 trades");
            }
            assertThat(taker.join().exitCode()).as(taker.join().output()).isZero();
        }
    }

    @Test
    void shouldVerifyRunThatEndsWithoutALeader() throws IOException, InterruptedException {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory.resolve("cluster"))) {
            cluster.start();
            Files.writeString(directory.resolve("maker.yaml"), MAKER_LOAD.formatted(1));
            CompletableFuture<CommandResult> maker =
                    CompletableFuture.supplyAsync(() -> runBench(cluster, "maker"), task -> new Thread(task).start());
            while (!maker.isDone() && !hasFiles(directory.resolve("maker/history"))) {
                TimeUnit.MILLISECONDS.sleep(10);
            }
            cluster.processes.killMember(cluster.getMembers(Role.COORDINATOR).get(0));

            assertThat(maker.join().output()).contains("0 violations, 0 unresolved commands", "run 'beacon policy on'");
        }
    }

    private static boolean hasFiles(Path directory) {
        String[] names = directory.toFile().list();
        return names != null && names.length > 0;
    }

    private CommandResult runBench(TestCluster cluster, String name) {
        return runCommand(
                "bench",
                directory.resolve(name + ".yaml").toString(),
                "--attach=" + cluster.file.getPath(),
                "--output=" + directory.resolve(name));
    }
}
