package io.beacon.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.health.ReachabilityMatrix.Column;
import io.beacon.coordinator.health.ReachabilityMatrix.Execution;
import io.beacon.coordinator.health.ReachabilityMatrix.Heartbeats;
import io.beacon.protocol.codec.PeerStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityMatrixTest {
    private static final Column HEALTHY =
            createColumn(Heartbeats.REGULAR, "RESPONSIVE RESPONSIVE", true, Execution.RUNNING);

    @ParameterizedTest
    @CsvSource(textBlock = """
            DISCONNECTED, RESPONSIVE RESPONSIVE,     true,  RUNNING,   CRASHED
            TIMED_OUT,    UNREACHABLE UNRESPONSIVE,  true,  RUNNING,   SILENT
            TIMED_OUT,    UNREACHABLE RESPONSIVE,    true,  RUNNING,   CUT_OFF
            TIMED_OUT,    RESPONSIVE RESPONSIVE,     true,  RUNNING,   CUT_OFF_FROM_COORDINATOR
            REGULAR,      UNREACHABLE UNREACHABLE,   true,  RUNNING,   CUT_OFF_FROM_GATEWAYS
            REGULAR,      ,                          false, RUNNING,   CUT_OFF_FROM_GATEWAYS
            OVERDUE,      ,                          false, RUNNING,   CUT_OFF_FROM_GATEWAYS
            REGULAR,      UNREACHABLE RESPONSIVE,    true,  RUNNING,   HEALTHY
            OVERDUE,      UNREACHABLE UNREACHABLE,   true,  PAUSED,    PAUSED
            OVERDUE,      UNREACHABLE UNREACHABLE,   true,  RUNNING,   HEALTHY
            REGULAR,      UNRESPONSIVE UNRESPONSIVE, true,  PAUSED,    PAUSED
            REGULAR,      UNRESPONSIVE UNRESPONSIVE, true,  RUNNING,   HEALTHY
            OVERDUE,      UNRESPONSIVE RESPONSIVE,   true,  PAUSED,    PAUSED
            OVERDUE,      RESPONSIVE RESPONSIVE,     true,  PAUSED,    HEALTHY
            REGULAR,      LATE LATE,                 true,  RUNNING,   HEALTHY
            REGULAR,      LATE LATE,                 true,  THROTTLED, STARVED
            REGULAR,      LATE UNRESPONSIVE,         true,  THROTTLED, STARVED
            REGULAR,      LATE RESPONSIVE,           true,  THROTTLED, HEALTHY
            """)
    void shouldDecideBesideAHealthyPartition(
            Heartbeats heartbeats,
            String gatewayStatuses,
            boolean hearsGateway,
            Execution execution,
            Verdict expected) {
        Column column = createColumn(heartbeats, gatewayStatuses, hearsGateway, execution);

        assertThat(new ReachabilityMatrix(List.of(column, HEALTHY)).decideVerdict(0))
                .isEqualTo(expected);
    }

    @Test
    void shouldTellACutFromAHangWhenPartitionsFallSilentTogether() {
        Column hung = createColumn(Heartbeats.TIMED_OUT, "UNREACHABLE UNREACHABLE", true, Execution.RUNNING);
        Column cutOff = new Column(
                Heartbeats.TIMED_OUT, false, hung.gatewayStatuses(), List.of(), true, true, Execution.RUNNING);
        ReachabilityMatrix matrix = new ReachabilityMatrix(List.of(hung, cutOff, HEALTHY));

        assertThat(matrix.decideVerdict(0)).isEqualTo(Verdict.SILENT);
        assertThat(matrix.decideVerdict(1)).isEqualTo(Verdict.CUT_OFF);
    }

    @Test
    void shouldFindNoFaultWhenTheGatewaysReachNoPartition() {
        Column unreachable = createColumn(Heartbeats.REGULAR, "UNREACHABLE UNREACHABLE", false, Execution.RUNNING);

        assertThat(new ReachabilityMatrix(List.of(unreachable, unreachable)).decideVerdict(0))
                .isEqualTo(Verdict.HEALTHY);
    }

    private static Column createColumn(
            Heartbeats heartbeats, String gatewayStatuses, boolean hearsGateway, Execution execution) {
        return new Column(
                heartbeats,
                heartbeats == Heartbeats.TIMED_OUT,
                gatewayStatuses == null
                        ? List.of()
                        : Stream.of(gatewayStatuses.split(" "))
                                .map(PeerStatus::valueOf)
                                .toList(),
                List.of(),
                hearsGateway,
                true,
                execution);
    }
}
