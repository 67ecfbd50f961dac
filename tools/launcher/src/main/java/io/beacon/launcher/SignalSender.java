package io.beacon.launcher;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Stops and continues processes through one shell, because starting one per signal takes milliseconds. Thread safe. */
public final class SignalSender implements AutoCloseable {
    private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long POLL_INTERVAL_NANOS = 50_000;

    private final Process shell;

    public SignalSender() {
        try {
            shell = new ProcessBuilder(
                            "sh", "-c", "trap '' INT; while read -r name pid; do kill -s $name $pid; echo; done")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends SIGSTOP. Where /proc exists, returns only once the signal has taken effect. */
    public void stopProcess(ProcessHandle process) {
        sendSignal("STOP", process);
        long startNanos = System.nanoTime();
        while (isScheduled(process) && System.nanoTime() - startNanos < STOP_TIMEOUT_NANOS) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    public void continueProcess(ProcessHandle process) {
        sendSignal("CONT", process);
    }

    @Override
    public void close() {
        shell.destroyForcibly().onExit().join();
    }

    /** Has no effect on a process that has exited, whose identifier may have been reused. */
    private synchronized void sendSignal(String name, ProcessHandle process) {
        if (!process.isAlive()) {
            return;
        }
        try {
            shell.getOutputStream().write((name + " " + process.pid() + "\n").getBytes(US_ASCII));
            shell.getOutputStream().flush();
            if (shell.getInputStream().read() < 0) {
                throw new IOException("the shell has exited");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot send SIG" + name + ": pid=" + process.pid() + ", cause=" + e, e);
        }
    }

    private static boolean isScheduled(ProcessHandle process) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(process.pid()), "stat"));
            return "RSD".indexOf(status.charAt(status.lastIndexOf(')') + 2)) >= 0;
        } catch (IOException unknown) {
            return false;
        }
    }
}
