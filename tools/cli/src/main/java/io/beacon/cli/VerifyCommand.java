package io.beacon.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.beacon.bench.run.OutputDirectory;
import io.beacon.history.HistoryExporter;
import io.beacon.history.HistoryVerifier;
import io.beacon.history.VerificationResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a recorded history. */
@Command(
        name = "verify",
        description = "Check a recorded history against the promises, except latency."
                + " Exits with 1 on a violation or an unresolved command.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class VerifyCommand implements Callable<Integer> {

    @Spec
    CommandSpec spec;

    @Parameters(
            paramLabel = "DIR",
            description = "The directory with the history files, or a benchmark's output directory.")
    Path directory;

    @Option(names = "--export", paramLabel = "FILE", description = "Also write the history to FILE as JSON Lines.")
    @Nullable
    Path exportFile;

    @Option(names = "--json", description = "Print the result as JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        Path subdirectory = new OutputDirectory(directory).getHistoryDirectory();
        Path historyDirectory = Files.isDirectory(subdirectory) ? subdirectory : directory;
        VerificationResult result = HistoryVerifier.verifyDirectory(historyDirectory);
        PrintWriter output = spec.commandLine().getOut();
        output.println(json ? formatJson(result) : result.formatText().stripTrailing());
        if (exportFile != null) {
            long lineCount = HistoryExporter.exportDirectory(historyDirectory, exportFile);
            spec.commandLine().getErr().println("Exported " + lineCount + " records to " + exportFile);
        }
        return result.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private static String formatJson(VerificationResult result) throws IOException {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(result);
    }
}
