package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.systemtests.TestCommands.CommandResult;
import org.junit.jupiter.api.Test;

class SimulateCommandTest {
    @Test
    void shouldReportCoverageOfSeeds() {
        assertThat(runSimulation(0, "--seed 5 --count 8 --threads 2"))
                .contains("Faults by migration phase", "total trades", "PASSED: 8 seeds from 5, 0 violations");
    }

    @Test
    void shouldLogSameLinesForSameSeed() {
        String firstLog = runSimulation(0, "--seed 3 --frames");

        assertThat(firstLog).contains("partition-0", "[JournalAppend]", "PASSED: seed=3, traceHash=");
        assertThat(runSimulation(0, "--seed 3 --frames")).isEqualTo(firstLog);
    }

    @Test
    void shouldRejectInvalidCounts() {
        assertThat(runSimulation(1, "--count 0")).contains("count=0");
        assertThat(runSimulation(1, "--count 2 --verbose")).contains("log one seed: count=2");
    }

    private static String runSimulation(int expectedExitCode, String options) {
        CommandResult result = TestCommands.runCommand(("simulate " + options).split(" ", -1));
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        return result.output();
    }
}
