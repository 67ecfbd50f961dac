package io.beacon.bench.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shell command of {@link BenchOptions#operatorCommand}. Thread safe. */
final class OperatorCommand {
    private final @Nullable String command;
    private volatile boolean finished;
    private volatile boolean succeeded;

    OperatorCommand(@Nullable String command) {
        this.command = command;
        finished = command == null;
        succeeded = command == null;
    }

    /** Starts the command at time 0. progress receives each line of its output, with the time. */
    void scheduleCommand(Timeline timeline, RunClock clock, Consumer<String> progress) {
        String text = command;
        if (text != null) {
            timeline.scheduleAction(0, "run", text, () -> {
                try {
                    runCommand(
                            text,
                            timeline,
                            line -> progress.accept(
                                    String.format(Locale.ROOT, "%6.1f s > %s", clock.getSeconds(), line)));
                    succeeded = true;
                } finally {
                    finished = true;
                }
            });
        }
    }

    boolean isFinished() {
        return finished;
    }

    boolean hasSucceeded() {
        return succeeded;
    }

    private static void runCommand(String text, Timeline timeline, Consumer<String> output)
            throws InterruptedException {
        Process process;
        try {
            process = new ProcessBuilder("sh", "-c", text)
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            timeline.startBackgroundTask(() -> process.inputReader().lines().forEach(output));
            if (process.waitFor() != 0) {
                throw new IllegalStateException("exitCode=" + process.exitValue());
            }
        } finally {
            process.toHandle().destroy();
        }
    }
}
