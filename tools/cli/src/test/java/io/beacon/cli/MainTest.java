package io.beacon.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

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
}
