package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class SimulateCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void shouldReportCoverageOfSeeds() {
        assertThat(runCommand("simulate", "--seed", "5", "--count", "8", "--threads", "2"))
                .isZero();

        assertThat(output.toString())
                .contains("Faults by migration phase", "total trades", "PASSED: 8 seeds from 5, 0 violations");
    }

    @Test
    void shouldLogSameLinesForSameSeed() {
        assertThat(runCommand("simulate", "--seed", "3", "--frames")).isZero();
        String firstLog = output.toString();
        output.getBuffer().setLength(0);

        assertThat(runCommand("simulate", "--seed", "3", "--frames")).isZero();

        assertThat(firstLog).contains("partition-0", "[JournalAppend]", "PASSED: seed=3, traceHash=");
        assertThat(output.toString()).isEqualTo(firstLog);
    }

    @Test
    void shouldRejectInvalidCounts() {
        assertThat(runCommand("simulate", "--count", "0")).isEqualTo(1);
        assertThat(runCommand("simulate", "--count", "2", "--verbose")).isEqualTo(1);

        assertThat(output.toString()).contains("count=0", "log one seed: count=2");
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output);
        return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
