package io.beacon.partition;

import io.beacon.runtime.Environment;

/** A task that is scheduled at most once at a time, so that an idle node sets no timer for it. */
final class DelayedTask implements Runnable {
    private final Environment environment;
    private final Runnable task;
    private boolean scheduled;

    DelayedTask(Environment environment, Runnable task) {
        this.environment = environment;
        this.task = task;
    }

    void scheduleOnce(long delayNanos) {
        if (!scheduled) {
            scheduled = true;
            environment.schedule(delayNanos, this);
        }
    }

    @Override
    public void run() {
        scheduled = false;
        task.run();
    }
}
