package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.runCommand;
import static io.beacon.systemtests.TestCommands.runPassingScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.beacon.bench.fault.FaultControlFile;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.systemtests.TestCommands.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short form of scenarios/crash.yaml. */
class CrashIT {
    private static final String CLUSTER = """
            {pairs: 3, partitions: 2, spares: 1, gateways: 2, feeds: 1, coordinators: 2, zookeepers: 1,
             settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0, spare_reserve_mebibytes: 32}}}
            """;

    /** Each step waits for its predecessor, so the times only give their order. The load continues until the last has ended. */
    private static final String SCENARIO = """
            duration_seconds: 50
            max_extension_seconds: 600
            warmup_seconds: 1
            drain_timeout_seconds: 120
            sessions: [{count: 12, pairs_per_session: 2}]
            flows: [{per_second: 100}]
            preloads: [{pairs: 1, order_count: 5000}]
            faults:
              - {at_seconds: 1, pairs: 1, migrate: true, phase: cutover, role: source, action: pause, duration_seconds: 2}
              - {at_seconds: 2, pairs: 1, migrate: true, phase: cutover, role: target, action: partition, duration_seconds: 2}
              - {at_seconds: 3, pairs: 1, migrate: true, phase: cutover, after_seal: true, role: source, action: restart}
              - {at_seconds: 4, pairs: 1, migrate: true, phase: snapshot, role: target, action: restart}
              - {at_seconds: 5, pairs: 1, migrate: true, phase: catch_up, role: coordinator, action: restart}
              - {at_seconds: 6, pairs: 1, migrate: true, phase: prepare, role: source, action: partition_outbound,
                 duration_seconds: 2}
              - {at_seconds: 7, pairs: 1, migrate: true, phase: cutover, role: journal, index: 1, action: restart, disk: old}
              - {at_seconds: 8, pairs: 1, migrate: true, phase: completed, role: gateway, action: restart}
              - {at_seconds: 8, pairs: 1, phase: completed, role: feed, action: restart, disk: wiped}
            cluster:
            """ + CLUSTER.indent(2);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** The timeout exceeds the sum of the limits of the cluster's start, logins, preload, extended load and drain. */
    @Test
    @Timeout(1200)
    void shouldKeepEveryPromiseThroughFaultsAtExactPhases() throws IOException {
        JsonNode report = runPassingScenario(SCENARIO, directory);

        assertThat(report.required("events"))
                .allMatch(event -> event.required("error").isNull());
        assertThat(report.required("faults").valueStream().map(CrashIT::describeFault))
                .containsExactly(
                        "pause source cutover",
                        "partition target cutover",
                        "restart source cutover after the seal",
                        "restart target snapshot",
                        "restart coordinator catch_up",
                        "partition_outbound source prepare",
                        "restart journal cutover",
                        "restart gateway completed",
                        "restart feed completed");
        // HandoffFaultTest and RecoveryCheck bound the recovery times, in simulated time.
        assertThat(report.required("faults"))
                .allMatch(fault -> fault.required("recovery_ms").isNumber()
                        && Double.isFinite(fault.required("recovery_ms").doubleValue()));
        List<JsonNode> migrations = report.required("migrations")
                .valueStream()
                .filter(migration -> migration.required("pair").asText().equals("PAIR-1"))
                .toList();
        assertThat(migrations)
                .anyMatch(migration -> !migration.required("completed").booleanValue());
        assertThat(migrations.get(migrations.size() - 1).required("completed").booleanValue())
                .isTrue();
    }

    @Test
    @Timeout(400)
    void shouldIgnoreTheFaultControlFileInAnOrdinaryCluster() throws IOException {
        try (TestCluster cluster = new TestCluster(CLUSTER, directory)) {
            FaultControlFile control = FaultControlFile.createFile(cluster.file);
            control.setBreakpoints(1, -1);
            for (Member partition : cluster.getMembers(Role.PARTITION)) {
                cluster.getMembers(Role.JOURNAL).forEach(journal -> control.changeCutCount(partition, journal, 1));
            }
            cluster.start();

            MigrationRecord migration = cluster.admin.migratePair(1, null);
            cluster.admin.waitUntilFinished(migration.migrationId(), Duration.ofMinutes(1));

            assertThat(control.getLastPoint(1)).isZero();
            Path scenario = Files.writeString(directory.resolve("scenario.yaml"), "faults: [{action: partition}]");
            CommandResult result = runCommand(
                    "bench",
                    scenario.toString(),
                    "--output=" + directory.resolve("output"),
                    "--attach=" + cluster.file.getPath());
            assertThat(result.exitCode()).isOne();
            assertThat(result.output()).contains("not possible with --attach");
        }
    }

    @Test
    @Timeout(600)
    void shouldFailWhenTheLoadEndsBeforeAFault() throws IOException {
        // No migration is requested, and the load causes none, so the phase never begins.
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), """
                cluster: {pairs: 1, partitions: 1, spares: 0, gateways: 1, feeds: 1, coordinators: 1, zookeepers: 1,
                          settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}
                duration_seconds: 2
                warmup_seconds: 1
                drain_timeout_seconds: 120
                sessions: [{count: 2, pairs_per_session: 1}]
                flows: [{per_second: 100}]
                faults: [{at_seconds: 1, pairs: 1, phase: cutover, role: source, action: restart}]
                """);

        CommandResult result = runCommand("bench", scenario.toString(), "--output=" + directory.resolve("output"));

        assertThat(result.exitCode()).as(result.output()).isOne();
        assertThat(result.output())
                .contains("FAILED: 1 of 1 faults were not injected")
                .doesNotContain("PASSED");
    }

    private static String describeFault(JsonNode fault) {
        return fault.required("action").asText() + " " + fault.required("role").asText() + " "
                + fault.required("phase").asText()
                + (fault.required("after_seal").booleanValue() ? " after the seal" : "");
    }
}
