package io.beacon.cli;

import io.beacon.cluster.Json;
import java.io.PrintWriter;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The --json option, and the printing of a command's result in either form. */
final class JsonOption {
    @Option(names = "--json", description = "Print the result as JSON.")
    boolean enabled;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    <T> void printResult(T result, Function<T, String> formatText) {
        PrintWriter output = spec.commandLine().getOut();
        output.println(enabled ? Json.formatIndentedJson(result) : formatText.apply(result));
        output.flush();
    }
}
