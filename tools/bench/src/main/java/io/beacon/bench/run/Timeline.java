package io.beacon.bench.run;

import io.beacon.bench.report.Report;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking actions at scenario times, each on its own thread so that none delays another, and logs them. */
final class Timeline implements AutoCloseable {
    interface Action {
        void performAction() throws InterruptedException;
    }

    private static final ThreadFactory THREADS = new DefaultThreadFactory("timeline", true);

    private final RunClock clock;
    private final Consumer<String> progress;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(THREADS);
    private final ExecutorService workers = Executors.newCachedThreadPool(THREADS);
    private final List<Report.EventResult> results = new ArrayList<>();

    Timeline(RunClock clock, Consumer<String> progress) {
        this.clock = clock;
        this.progress = progress;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runAction records each failure.
    void scheduleAction(double atSeconds, String name, String subject, Action action) {
        long delayNanos = (long) ((atSeconds - clock.getSeconds()) * 1e9);
        timer.schedule(
                () -> workers.execute(() -> runAction(atSeconds, name, subject, action)),
                delayNanos,
                TimeUnit.NANOSECONDS);
    }

    /** Runs task until the timeline is closed. */
    void startBackgroundTask(Action task) {
        workers.execute(() -> {
            try {
                task.performAction();
            } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
            }
        });
    }

    /** Runs task on its own thread, or on the caller's, interrupted, if the timeline is closed. Logs only a failure. */
    void runCleanup(String name, String subject, Runnable task) {
        Runnable guarded = () -> {
            try {
                task.run();
            } catch (RuntimeException e) {
                recordResult(clock.getSeconds(), name, subject, e.toString());
            }
        };
        try {
            workers.execute(guarded);
        } catch (RejectedExecutionException closed) {
            Thread.currentThread().interrupt();
            guarded.run();
        }
    }

    synchronized void recordResult(double atSeconds, String name, String subject, @Nullable String error) {
        results.add(new Report.EventResult(atSeconds, name, subject, error));
        if (error != null) {
            progress.accept("WARNING: " + name + " " + subject + " failed: " + error);
        }
    }

    synchronized List<Report.EventResult> listResults() {
        return results.stream()
                .sorted(Comparator.comparingDouble(Report.EventResult::atSeconds))
                .toList();
    }

    /** Discards the actions that have not begun, and interrupts the others and waits for them. */
    @Override
    public void close() {
        timer.shutdownNow();
        workers.shutdownNow();
        try {
            workers.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runAction(double atSeconds, String name, String subject, Action action) {
        try {
            action.performAction();
            recordResult(atSeconds, name, subject, null);
        } catch (InterruptedException e) {
            recordResult(atSeconds, name, subject, "the load ended first");
        } catch (RuntimeException e) {
            recordResult(atSeconds, name, subject, e.getMessage() == null ? e.toString() : e.getMessage());
        }
    }
}
