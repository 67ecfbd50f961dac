package io.beacon.coordinator.detection;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.detection.ReachabilityMatrix.Column;
import io.beacon.coordinator.detection.ReachabilityMatrix.Heartbeats;
import io.beacon.coordinator.detection.ReachabilityMatrix.Load;
import io.beacon.protocol.codec.PeerStatus;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityMatrixTest {
    private static final Column HEALTHY = createColumn(Heartbeats.REGULAR, "RESPONSIVE RESPONSIVE", true, Load.LOW);

    @ParameterizedTest
    @CsvSource(textBlock = """
            DISCONNECTED, RESPONSIVE RESPONSIVE,     true,  LOW,               CRASHED
            TIMED_OUT,    UNREACHABLE UNRESPONSIVE,  true,  LOW,               SILENT
            TIMED_OUT,    UNREACHABLE RESPONSIVE,    true,  LOW,               CUT_OFF
            TIMED_OUT,    RESPONSIVE RESPONSIVE,     true,  LOW,               CUT_OFF_FROM_COORDINATOR
            REGULAR,      UNREACHABLE UNREACHABLE,   true,  LOW,               CUT_OFF_FROM_GATEWAYS
            REGULAR,      ,                          false, LOW,               CUT_OFF_FROM_GATEWAYS
            OVERDUE,      ,                          false, LOW,               CUT_OFF_FROM_GATEWAYS
            REGULAR,      UNREACHABLE RESPONSIVE,    true,  LOW,               HEALTHY
            OVERDUE,      UNREACHABLE UNREACHABLE,   true,  LOW,               UNRESPONSIVE
            REGULAR,      UNRESPONSIVE UNRESPONSIVE, true,  HIGH,              UNRESPONSIVE
            OVERDUE,      UNRESPONSIVE RESPONSIVE,   true,  LOW,               UNRESPONSIVE
            OVERDUE,      RESPONSIVE RESPONSIVE,     true,  LOW,               HEALTHY
            REGULAR,      SLOW SLOW,                 true,  LOW,               SLOW
            REGULAR,      SLOW SLOW,                 true,  HIGH,              HEALTHY
            REGULAR,      LATE LATE,                 true,  LOW,               HEALTHY
            REGULAR,      LATE LATE,                 true,  LOW_BUT_SATURATED, SLOW
            """)
    void shouldDecideBesideAHealthyPartition(
            Heartbeats heartbeats, String gatewayStatuses, boolean hearsGateway, Load load, Verdict expected) {
        Column column = createColumn(heartbeats, gatewayStatuses, hearsGateway, load);

        assertThat(new ReachabilityMatrix(List.of(column, HEALTHY)).decideVerdict(0))
                .isEqualTo(expected);
    }

    @Test
    void shouldTellACutFromAHangWhenPartitionsFallSilentTogether() {
        Column hung = createColumn(Heartbeats.TIMED_OUT, "UNREACHABLE UNREACHABLE", true, Load.LOW);
        Column cutOff =
                new Column(Heartbeats.TIMED_OUT, false, hung.gatewayStatuses(), List.of(), true, true, Load.LOW);
        ReachabilityMatrix matrix = new ReachabilityMatrix(List.of(hung, cutOff, HEALTHY));

        assertThat(matrix.decideVerdict(0)).isEqualTo(Verdict.SILENT);
        assertThat(matrix.decideVerdict(1)).isEqualTo(Verdict.CUT_OFF);
    }

    @Test
    void shouldFindNoFaultWhenTheGatewaysReachNoPartition() {
        Column unreachable = createColumn(Heartbeats.REGULAR, "UNREACHABLE UNREACHABLE", false, Load.LOW);

        assertThat(new ReachabilityMatrix(List.of(unreachable, unreachable)).decideVerdict(0))
                .isEqualTo(Verdict.HEALTHY);
    }

    private static Column createColumn(Heartbeats heartbeats, String gatewayStatuses, boolean hearsGateway, Load load) {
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
                load);
    }
}
