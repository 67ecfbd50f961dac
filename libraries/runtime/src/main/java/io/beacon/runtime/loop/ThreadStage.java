package io.beacon.runtime.loop;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Stage;
import io.beacon.runtime.Worker;

/** A stage on a worker's thread. The submission and the completion order the two threads' calls of the step. */
public final class ThreadStage implements Stage {
    private final ThreadWorker worker;
    private final EventLoop loop;
    private final Environment.Poller step;
    private final Worker.Task task = this::runSteps;
    private final Worker.Completion completion = failure -> setRunning(false);
    private boolean running;

    public ThreadStage(ThreadWorker worker, EventLoop loop, Environment.Poller step) {
        this.worker = worker;
        this.loop = loop;
        this.step = step;
    }

    @Override
    public void start() {
        if (running) {
            throw new IllegalStateException("the stage is already running");
        }
        setRunning(true);
        worker.submit(task, completion);
    }

    @Override
    public boolean isRunning() {
        return running;
    }

    private void setRunning(boolean value) {
        running = value;
        loop.addRunningStageCount(value ? 1 : -1);
    }

    private void runSteps() {
        boolean hasWork = true;
        while (hasWork && !worker.isStopped()) {
            hasWork = step.poll();
        }
    }
}
