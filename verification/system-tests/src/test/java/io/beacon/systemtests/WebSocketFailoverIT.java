package io.beacon.systemtests;

import static io.beacon.systemtests.TestCommands.getVerifiedCount;
import static io.beacon.systemtests.TestCommands.runPassingScenario;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs beacon bench with WebSocket sessions, whose history has the outcomes as restored from JSON. */
class WebSocketFailoverIT {
    private static final String SCENARIO = """
            cluster:
              {pairs: 2, partitions: 1, spares: 1, gateways: 2, feeds: 1, coordinators: 1, zookeepers: 1,
               settings: {gateway: {shard_count: 1}, partition: {warm_up_millis: 0}}}
            duration_seconds: 8
            warmup_seconds: 2
            drain_timeout_seconds: 60
            sessions:
              - {name: shared, protocol: websocket, count: 12, pairs_per_session: 2, sessions_per_account: 2}
              - {name: cancelling, protocol: websocket, count: 8, pairs_per_session: 2, cancel_on_disconnect: true}
            flows:
              - per_second: 500
                mix: {limit: 30, post_only: 10, marketable_limit: 3, immediate_or_cancel: 2, fill_or_kill: 2, market: 2,
                      cancel: 30, replace: 15, mass_cancel: 0.1, list_orders: 0.2}
            preloads: [{pairs: 1, order_count: 1000}]
            events: [{at_seconds: 1, action: migrate, pairs: 1}]
            # If one gateway responds slowly during the logins, all sessions are on the other.
            faults:
              - {at_seconds: 4, role: gateway, index: 0, action: kill, duration_seconds: 1}
              - {at_seconds: 6, role: gateway, index: 1, action: kill, duration_seconds: 1}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    @Timeout(400)
    void shouldKeepEveryPromiseAcrossAMigrationAndAGatewayKill() throws IOException {
        JsonNode report = runPassingScenario(StallTolerantSettings.applyToScenario(SCENARIO), directory);

        assertThat(report.required("accepted_command_count").longValue()).isGreaterThan(2000);
        assertThat(report.requiredAt("/migrations/0/completed").booleanValue()).isTrue();
        assertThat(getVerifiedCount(report, "trade_count")).isPositive();
        assertThat(getVerifiedCount(report, "login_count")).isGreaterThan(20);
    }
}
