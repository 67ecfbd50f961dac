package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;

/** Commands in an installed release. */
class InstalledCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    @DisabledIfEnvironmentVariable(named = "BEACON_CLUSTER", matches = ".+")
    void shouldNotSilentlyStopTheSampleClusterFromAnotherDirectory() {
        assertThat(Path.of("cluster.yaml")).doesNotExist();

        int exitCode = runCommand("cluster", "stop");

        assertThat(exitCode).isNotZero();
        assertThat(output.toString()).contains(Path.of("cluster.yaml").toAbsolutePath() + "; pass --cluster");
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
