package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.ClusterStatus;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterCommandTest {
    @ParameterizedTest
    @CsvSource({
        "true, run `beacon journal accept-loss`, true",
        "false, run `beacon journal accept-loss`, false",
        "true, no owner yet, false"
    })
    void shouldEndStartOnlyForLossThatTheLeaderReports(boolean leader, String problem, boolean expected) {
        ClusterStatus status = new ClusterStatus(
                false,
                "coordinator-0",
                leader,
                true,
                2,
                List.of(problem),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                false,
                List.of(),
                List.of());

        assertThat(ClusterCommand.hasUnacceptedLoss(status)).isEqualTo(expected);
    }
}
