package io.beacon.cli;

import io.beacon.client.ClientException;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;

/** The entry point. The exit code is 0 on success, 1 on a failure and 2 on incorrect usage. */
public final class Main {
    private static final int FAILED_NODE_EXIT_TIMEOUT_SECONDS = 3;

    @CommandLine.Command(
            name = "beacon",
            subcommands = {ClusterCommand.class, NodeCommand.class})
    static final class StartCommands {
        @CommandLine.Option(
                names = {"-h", "--help"},
                usageHelp = true,
                scope = CommandLine.ScopeType.INHERIT,
                description = "Show this help.")
        boolean helpRequested;
    }

    private Main() {}

    public static void main(String[] arguments) {
        executeAndExit(selectCommandLine(arguments), arguments);
    }

    /** Building the model of every command takes about 0.3 s, which a restart would spend in the launcher and again in the node. */
    private static CommandLine selectCommandLine(String[] arguments) {
        boolean startsNode = arguments.length > 0 && List.of("node", "cluster").contains(arguments[0]);
        return startsNode ? createCommandLine(new StartCommands()) : createCommandLine();
    }

    static void executeAndExit(CommandLine commandLine, String[] arguments) {
        CommandLine.IExecutionExceptionHandler handler = commandLine.getExecutionExceptionHandler();
        commandLine.setExecutionExceptionHandler((exception, command, parseResult) -> {
            if (command.getCommand() instanceof NodeCommand) {
                // The report blocks if nothing reads standard error, and only an exit lets a supervisor restart the
                // node.
                CompletableFuture.delayedExecutor(FAILED_NODE_EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .execute(() -> Runtime.getRuntime().halt(CommandLine.ExitCode.SOFTWARE));
            }
            return handler.handleExecutionException(exception, command, parseResult);
        });
        int exitCode;
        try {
            exitCode = commandLine.execute(arguments);
        } finally {
            LogConfigurator.flushLogs();
        }
        System.exit(exitCode);
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(new BeaconCommand());
    }

    public static CommandLine createCommandLine(Object rootCommand) {
        return new CommandLine(rootCommand)
                .registerConverter(Path.class, StrictConverters::parsePath)
                .registerConverter(double.class, StrictConverters::parseDecimal)
                .registerConverter(Double.class, StrictConverters::parseDecimal)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(Main::executeAndFlush)
                .setExecutionExceptionHandler((exception, command, parseResult) -> reportFailure(exception, command));
    }

    private static int executeAndFlush(CommandLine.ParseResult parseResult) {
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        for (CommandLine command : parseResult.asCommandLineList()) {
            try {
                StandardOutput.flushOutput(command.getOut());
            } catch (UncheckedIOException e) {
                return Math.max(exitCode, reportFailure(e, command));
            }
        }
        return exitCode;
    }

    /** Prints an operating error as one message, and a defect with its stack trace. */
    private static int reportFailure(Throwable failure, CommandLine command) {
        if (failure instanceof CompletionException && failure.getCause() != null) {
            return reportFailure(failure.getCause(), command);
        }
        if (failure instanceof IllegalArgumentException
                || failure instanceof IllegalStateException
                || failure instanceof UncheckedIOException
                || failure instanceof ClientException
                || failure instanceof AdminException
                || failure instanceof FileDisk.DirectoryLockedException
                || failure.getClass() == IOException.class) {
            command.getErr().println("beacon: " + failure.getMessage());
        } else if (failure instanceof IOException) {
            // The message of a subclass such as AccessDeniedException is only a path.
            command.getErr().println("beacon: " + failure);
        } else {
            failure.printStackTrace(command.getErr());
        }
        command.getErr().flush();
        return CommandLine.ExitCode.SOFTWARE;
    }
}
