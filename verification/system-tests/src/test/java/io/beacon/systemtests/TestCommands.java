package io.beacon.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.cli.Main;
import io.beacon.cluster.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the beacon command in this process. */
final class TestCommands {
    /** output has both the standard output and the standard error. */
    record CommandResult(int exitCode, String output) {}

    private TestCommands() {}

    static CommandResult runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
        return new CommandResult(exitCode, output.toString());
    }

    static CommandResult runCommand(ClusterFile file, String... arguments) {
        return runCommand(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--cluster", file.getPath().toString()))
                .toArray(String[]::new));
    }

    /** Runs beacon bench in directory, asserts that it passed and left no process, and returns report.json. */
    static JsonNode runPassingScenario(String scenarioYaml, Path directory) throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), scenarioYaml);
        Path output = directory.resolve("output");

        List<ProcessHandle> earlierProcesses =
                ProcessHandle.current().children().toList();
        int exitCode = Main.createCommandLine().execute("bench", scenario.toString(), "--output", output.toString());

        assertThat(exitCode).isZero();
        assertThat(ProcessHandle.current()
                        .children()
                        .filter(process -> process.isAlive() && !earlierProcesses.contains(process))
                        .map(ProcessHandle::info))
                .isEmpty();
        return readPassingReport(output);
    }

    /** Returns the report.json of a run, after asserting that it passed, with complete feeds and no foreign command. */
    static JsonNode readPassingReport(Path outputDirectory) throws IOException {
        JsonNode report = new ObjectMapper()
                .readTree(outputDirectory.resolve("report.json").toFile());
        assertThat(report.required("violation_count").longValue()).isZero();
        assertThat(report.required("unresolved_command_count").longValue()).isZero();
        assertThat(getVerifiedCount(report, "foreign_command_count")).isZero();
        assertThat(getVerifiedCount(report, "journal_only_outcome_count")).isZero();
        assertThat(getVerifiedCount(report, "waiting_chain_count")).isZero();
        return report;
    }

    static long getVerifiedCount(JsonNode report, String key) {
        return report.requiredAt("/verification/counts").required(key).longValue();
    }
}
