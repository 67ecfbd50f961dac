package io.beacon.bench.run;

import io.beacon.bench.report.ThreadInterval;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Samples how long each thread of some processes has run, and has waited for a core. It needs Linux's /proc. */
final class ThreadMonitor {
    private record Times(long runNanos, long runQueueNanos, long kernelTicks) {}

    private static final double MAX_INTERVAL_COUNT = 600;

    /** USER_HZ, which is 100 on every Linux that Java supports. */
    private static final double TICKS_PER_SECOND = 100;

    /** The index of stime among the fields of /proc/PID/stat that follow the name. */
    private static final int KERNEL_TICKS_INDEX = 12;

    private static final Pattern NUMBER = Pattern.compile("[-#]?\\d+");

    private final Path procDirectory;
    private final Supplier<Map<Long, String>> listRolesByProcessId;
    private final List<ThreadInterval> intervals = new ArrayList<>();
    private Map<Long, Times> timesByThreadId = Map.of();
    private double previousSeconds = Double.NaN;

    ThreadMonitor(Path procDirectory, Supplier<Map<Long, String>> listRolesByProcessId) {
        this.procDirectory = procDirectory;
        this.listRolesByProcessId = listRolesByProcessId;
    }

    /** Samples every second, or less often in a run of over 10 minutes, until the thread is interrupted. */
    void monitorThreads(RunClock clock, double durationSeconds) throws InterruptedException {
        double stepSeconds = Math.ceil(durationSeconds / MAX_INTERVAL_COUNT);
        for (double seconds = 0; !Thread.currentThread().isInterrupted(); seconds += stepSeconds) {
            clock.sleepUntil(seconds);
            recordSample(clock.getSeconds());
        }
    }

    /** The first call only starts the measurement. A thread that ends loses its time since the previous call. */
    synchronized void recordSample(double seconds) {
        Map<Long, Times> previousTimes = timesByThreadId;
        timesByThreadId = new HashMap<>();
        List<ThreadInterval.ThreadTime> threads = new ArrayList<>();
        listRolesByProcessId.get().forEach((processId, role) -> {
            try (DirectoryStream<Path> tasks = Files.newDirectoryStream(procDirectory.resolve(processId + "/task"))) {
                tasks.forEach(task -> readThread(task, role, previousTimes, threads));
            } catch (IOException | DirectoryIteratorException notRunningHere) {
                // The process has ended, or runs on another machine.
            }
        });
        if (!Double.isNaN(previousSeconds)) {
            intervals.add(new ThreadInterval(previousSeconds, seconds, threads));
        }
        previousSeconds = seconds;
    }

    synchronized List<ThreadInterval> listIntervals() {
        return List.copyOf(intervals);
    }

    private void readThread(
            Path task, String role, Map<Long, Times> previousTimes, List<ThreadInterval.ThreadTime> threads) {
        try {
            long threadId = Long.parseLong(task.getFileName().toString());
            String[] schedule = Files.readString(task.resolve("schedstat")).split(" ", -1);
            long runNanos = Long.parseLong(schedule[0]);
            Times previous = previousTimes.getOrDefault(threadId, new Times(0, 0, 0));
            if (runNanos == previous.runNanos()) {
                timesByThreadId.put(threadId, previous);
                return;
            }
            String status = Files.readString(task.resolve("stat"));
            int nameEnd = status.lastIndexOf(')');
            Times times = new Times(
                    runNanos,
                    Long.parseLong(schedule[1]),
                    Long.parseLong(status.substring(nameEnd + 2).split(" ", -1)[KERNEL_TICKS_INDEX]));
            timesByThreadId.put(threadId, times);
            threads.add(new ThreadInterval.ThreadTime(
                    role,
                    removeNumbers(status.substring(status.indexOf('(') + 1, nameEnd)),
                    threadId,
                    (times.runNanos() - previous.runNanos()) / 1e9,
                    (times.runQueueNanos() - previous.runQueueNanos()) / 1e9,
                    (times.kernelTicks() - previous.kernelTicks()) / TICKS_PER_SECOND));
        } catch (IOException threadEnded) {
            // The thread ended after the directory was listed.
        }
    }

    private static String removeNumbers(String threadName) {
        return NUMBER.matcher(threadName).replaceAll("").intern();
    }
}
