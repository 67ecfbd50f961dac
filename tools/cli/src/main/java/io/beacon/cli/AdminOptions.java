package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.coordinator.admin.AdminMessages.ErrorResponse;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The options, output and exit codes of every command that uses the admin API. docs/operations.md lists the codes. */
final class AdminOptions {
    private static final int EXIT_REFUSED = 3;
    private static final int EXIT_UNAVAILABLE = 4;
    private static final int EXIT_TIMEOUT = 5;

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    JsonOption json = new JsonOption();

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    /** Returns the command's exit code, or that of the AdminException that it throws. */
    int runCommand(ToIntFunction<AdminClient> command) {
        ClusterFile file = cluster.readFile();
        try {
            return command.applyAsInt(new AdminClient(file));
        } catch (AdminException e) {
            if (json.enabled) {
                printResult(new ErrorResponse(e.getKind(), e.getMessage()), ErrorResponse::message);
            } else {
                spec.commandLine().getErr().println("beacon: " + e.getMessage());
            }
            return switch (e.getKind()) {
                case INVALID_REQUEST -> ExitCode.USAGE;
                case UNAUTHORIZED, NOT_FOUND, CONFLICT -> EXIT_REFUSED;
                case UNAVAILABLE -> EXIT_UNAVAILABLE;
                case TIMEOUT -> EXIT_TIMEOUT;
            };
        }
    }

    <T> int runRequest(Function<AdminClient, T> request, Function<T, String> formatText) {
        return runCommand(client -> {
            printResult(request.apply(client), formatText);
            return ExitCode.OK;
        });
    }

    int runRequest(Function<AdminClient, Acknowledgement> request) {
        return runRequest(request, Acknowledgement::message);
    }

    <T> void printResult(T result, Function<T, String> formatText) {
        json.printResult(result, formatText);
    }
}
