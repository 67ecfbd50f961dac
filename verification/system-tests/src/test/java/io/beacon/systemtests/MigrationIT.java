package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.getVerifiedCount;
import static io.beacon.systemtests.TestCommands.runPassingScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs beacon bench on a cluster of real processes. */
class MigrationIT {
    private static final String SCENARIO = """
            cluster:
              {pairs: 4, partitions: 2, spares: 2, gateways: 2, coordinators: 1, zookeepers: 1,
               settings: {gateway: {shard_count: 1}, coordinator: {policy: {min_hot_commands_per_second: 1000}}}}
            duration_seconds: 12
            warmup_seconds: 3
            drain_timeout_seconds: 60
            sessions: [{count: 20, pairs_per_session: 2}]
            flows: [{per_second: 100}]
            preloads: [{pairs: 1, order_count: 10000}]
            surges: [{pairs: 1, at_seconds: 1, ramp_seconds: 1, per_second: 2500}]
            events:
              - {at_seconds: 7, action: migrate, pairs: 1}
              - {at_seconds: 7, action: reconnect, session_count: 5}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Timeout(400)
    void shouldMoveASurgingPairAutomaticallyAndOnRequestWithoutAViolation() throws IOException {
        JsonNode report = runPassingScenario(SCENARIO, directory);

        assertThat(getVerifiedCount(report, "trade_count")).isPositive();
        assertThat(getVerifiedCount(report, "login_count")).isGreaterThanOrEqualTo(25);
        assertThat(report.required("accepted_command_count").longValue()).isGreaterThan(10_000);
        assertThat(report.required("connection_count").longValue()).isEqualTo(20);
        List<JsonNode> completed = report.required("migrations")
                .valueStream()
                .filter(migration -> migration.required("pair").asText().equals("PAIR-1")
                        && migration.required("completed").booleanValue())
                .toList();
        assertThat(completed)
                .extracting(migration -> migration.required("automatic").booleanValue())
                .contains(true, false);
        assertThat(completed).allSatisfy(migration -> {
            assertThat(migration.required("resting_order_count").longValue()).isGreaterThan(9_000);
            assertThat(migration.required("cutover_p99_ms").isNumber()).isTrue();
        });
    }
}
