package io.beacon.cli;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ClearSystemProperty;

/** Commands in an installed release. */
class InstalledCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @Test
    @ClearSystemProperty(key = "beacon.home")
    @DisabledIfEnvironmentVariable(named = "BEACON_CLUSTER", matches = ".+")
    void shouldNotSilentlyStopTheSampleClusterFromAnotherDirectory() throws IOException {
        assertThat(Path.of("cluster.yaml")).doesNotExist();
        Path sample = Files.writeString(directory.resolve("cluster.yaml"), "gateways: 1");
        System.setProperty("beacon.home", directory.toString());

        int exitCode = runCommand("cluster", "stop");

        checkPromise(exitCode != 0 || output.toString().contains(sample.toString()), "exitCode=0, output=" + output);
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}
