package io.beacon.runtime;

/**
 * A step function that runs on a second thread while it has a backlog. The step and the environment's thread exchange
 * data only through bounded concurrent queues, such as Agrona's OneToOneConcurrentArrayQueue. Of the environment, the
 * step may use only the monotonic clock and the disk. An exception in it stops the node.
 *
 * <p>While the stage is not running, the environment's thread may call the step itself, which saves two wake-ups. All
 * methods are for the environment's thread.
 */
public interface Stage {
    /** While a stage is running, the environment runs its pollers at this interval, so the step need not wake it. */
    long POLL_INTERVAL_NANOS = 100_000;

    /** Repeats the step on the stage's thread until it returns false, and then runs the pollers. Must not be running. */
    void start();

    boolean isRunning();
}
