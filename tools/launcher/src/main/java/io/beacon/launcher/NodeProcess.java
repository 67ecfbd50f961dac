package io.beacon.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A child process that is killed when this JVM ends in any way, unless it was detached first. A shell that blocks on a
 * pipe from this JVM does the killing, so it also works after SIGKILL of this JVM and on a paused child.
 */
final class NodeProcess {
    /** A session of its own keeps the terminal's signals from the node, and a process group kill from its watchdog. */
    private static final String START_SESSION =
            "if command -v setsid >/dev/null; then exec setsid \"$@\"; fi; trap '' HUP; exec \"$@\"";

    private static final String START_WATCHDOG = "exec 3<&0; (trap '' INT TERM; read -r line <&3 || kill -9 $$)"
            + " >/dev/null 2>&1 & exec \"$@\" </dev/null 3<&-";
    private static final int MAX_QUOTED_LOG_BYTES = 2_000;

    private final Process process;
    private final Path logFile;
    private final long logStartPosition;
    private boolean detached;

    NodeProcess(List<String> command, Map<String, String> variables, Path logFile, boolean ownSession)
            throws IOException {
        this.logFile = logFile;
        logStartPosition = Files.exists(logFile) ? Files.size(logFile) : 0;
        List<String> wrapped = new ArrayList<>(ownSession ? List.of("sh", "-c", START_SESSION, "sh") : List.of());
        wrapped.addAll(List.of("sh", "-c", START_WATCHDOG, "beacon-watchdog"));
        wrapped.addAll(command);
        ProcessBuilder builder = new ProcessBuilder(wrapped)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().putAll(variables);
        process = builder.start();
    }

    ProcessHandle getHandle() {
        return process.toHandle();
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Lets the process outlive this JVM. */
    void detach() throws IOException {
        if (detached) {
            return;
        }
        detached = true;
        try (OutputStream watchdog = process.getOutputStream()) {
            watchdog.write('\n');
        }
    }

    /** Returns the exit code and the end of the output of a process that has ended. */
    String describeExit() {
        String description = "exitCode=" + process.exitValue() + ", log=" + logFile;
        try (InputStream log = Files.newInputStream(logFile)) {
            log.skipNBytes(Math.max(logStartPosition, Files.size(logFile) - MAX_QUOTED_LOG_BYTES));
            return description + "\n" + new String(log.readAllBytes(), UTF_8).strip();
        } catch (IOException e) {
            return description;
        }
    }
}
