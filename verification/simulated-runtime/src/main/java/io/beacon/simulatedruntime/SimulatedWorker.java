package io.beacon.simulatedruntime;

import io.beacon.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Runs each task at one instant, after a random delay, and completes it after the time that its syncs take. */
final class SimulatedWorker implements Worker {
    private static final long MIN_HANDOFF_NANOS = 2_000;
    private static final long MAX_HANDOFF_NANOS = 100_000;

    private record Submission(Task task, Completion completion) {}

    private final SimulatedEnvironment environment;
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();

    SimulatedWorker(SimulatedEnvironment environment) {
        this.environment = environment;
    }

    @Override
    public void submit(Task task, Completion completion) {
        submissions.add(new Submission(task, completion));
        if (submissions.size() == 1) {
            scheduleTask();
        }
    }

    private void scheduleTask() {
        environment.world.schedule(drawHandoffNanos(), () -> environment.runOrDefer(this::runTask));
    }

    private void runTask() {
        SimulatedDisk disk = environment.process.getHost().getDisk();
        long previousSyncNanos = disk.getTotalSyncNanos();
        IOException failure = runCatching(submissions.element().task());
        long durationNanos = drawHandoffNanos() + disk.getTotalSyncNanos() - previousSyncNanos;
        Runnable completion = () -> environment.dispatchLater(durationNanos, () -> completeTask(failure));
        if (disk.getTotalSyncNanos() > previousSyncNanos) {
            disk.runWhenNotHung(completion);
        } else {
            completion.run();
        }
    }

    private void completeTask(@Nullable IOException failure) {
        Submission submission = submissions.remove();
        if (!submissions.isEmpty()) {
            scheduleTask();
        }
        submission.completion().onComplete(failure);
    }

    private long drawHandoffNanos() {
        return environment.world.random.nextLong(MIN_HANDOFF_NANOS, MAX_HANDOFF_NANOS);
    }

    private static @Nullable IOException runCatching(Task task) {
        try {
            task.run();
            return null;
        } catch (IOException e) {
            return e;
        }
    }
}
