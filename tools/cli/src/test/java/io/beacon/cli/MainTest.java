package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
    @Test
    void shouldFailIfTheOutputCannotBeWritten() {
        PrintWriter closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine()
                .setOut(closedOutput)
                .setErr(new PrintWriter(errors))
                .execute("key", "--help");

        assertThat(exitCode).isOne();
        assertThat(errors.toString()).contains("the output is incomplete");
    }

    @Test
    void shouldNotReadArgumentsFromAFile(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("BTC-USD"), "--help");
        StringWriter errors = new StringWriter();

        int exitCode = Main.createCommandLine().setErr(new PrintWriter(errors)).execute("key", "@" + file);

        assertThat(exitCode).isEqualTo(2);
        assertThat(errors.toString()).contains("@" + file);
    }
}
