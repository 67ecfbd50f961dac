package io.beacon.journal.storage;

import io.beacon.journal.JournalSettings;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs disk work on a worker in small steps with pauses, so that the device never has much of it queued before a
 * write-ahead log sync.
 */
public final class BackgroundJobs {
    public interface Job {
        /**
         * Runs on the worker, writes about stepBytes and returns whether the job is complete. It must be repeatable
         * after an exception.
         */
        boolean runStep(int stepBytes) throws IOException;
    }

    static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundJobs.class);

    /** With steps of one size, slow syncs would limit the journal's throughput. A large step delays appends by 2 ms. */
    private static final int LARGE_STEP_FACTOR = 8;

    private final Environment environment;
    private final int pacedStepBytes;
    private final String name;
    private final Worker worker;
    private final long pauseNanos;
    private final BooleanSupplier needsLargeSteps;
    private @Nullable String failureMessage;

    public BackgroundJobs(
            Environment environment, String name, JournalSettings settings, BooleanSupplier needsLargeSteps) {
        this.needsLargeSteps = needsLargeSteps;
        this.environment = environment;
        this.name = name;
        pacedStepBytes = settings.backgroundStepBytes();
        worker = environment.createWorker(name);
        pauseNanos = TimeUnit.MICROSECONDS.toNanos(settings.backgroundPauseMicros());
    }

    /** Returns why the last step failed, or null if it succeeded. */
    public @Nullable String getFailureMessage() {
        return failureMessage;
    }

    /** Repeats a step that fails, for example on a full disk, until it succeeds. */
    public void startJob(Job job, BooleanSupplier isOverdue, Runnable onComplete) {
        attemptJob(job, isOverdue, onComplete, failure -> {
            if (failureMessage == null) {
                LOG.error("{} failed and is retried: {}", name, failure.toString());
            }
            failureMessage = failure.toString();
            environment.schedule(RETRY_NANOS, () -> startJob(job, isOverdue, onComplete));
        });
    }

    /** Runs the steps until one fails. While isOverdue holds, the pauses are omitted. */
    public void attemptJob(Job job, BooleanSupplier isOverdue, Runnable onComplete, Consumer<IOException> onFailure) {
        boolean[] complete = {false};
        int stepBytes = needsLargeSteps.getAsBoolean() ? LARGE_STEP_FACTOR * pacedStepBytes : pacedStepBytes;
        worker.submit(() -> complete[0] = job.runStep(stepBytes), failure -> {
            Runnable nextStep = () -> attemptJob(job, isOverdue, onComplete, onFailure);
            if (failure != null) {
                JournalFiles.stopOnSyncFailure(failure);
                onFailure.accept(failure);
                return;
            }
            failureMessage = null;
            if (complete[0]) {
                onComplete.run();
            } else if (isOverdue.getAsBoolean()) {
                nextStep.run();
            } else {
                environment.schedule(pauseNanos, nextStep);
            }
        });
    }
}
