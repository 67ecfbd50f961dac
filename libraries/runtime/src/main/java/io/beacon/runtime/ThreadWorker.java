package io.beacon.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker on its own daemon thread. An unchecked exception in a task stops the environment. */
final class ThreadWorker implements Worker {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadWorker.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 10;
    private static final long MAX_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

    private final String threadName;
    private final EventLoop loop;
    private final ThreadPoolExecutor executor;
    private volatile boolean stopped;
    private volatile boolean polling;

    /** Used only on the worker's thread. */
    private long taskEndNanos;

    ThreadWorker(String threadName, EventLoop loop) {
        this.threadName = threadName;
        this.loop = loop;
        executor = new ThreadPoolExecutor(
                1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), new DefaultThreadFactory(threadName, true));
        executor.prestartCoreThread();
    }

    @Override
    public void submit(Task task, Completion completion) {
        executor.execute(() -> runTask(task, completion));
    }

    boolean isStopped() {
        return stopped;
    }

    void setPolling(boolean polling) {
        this.polling = polling;
    }

    /** Discards queued tasks and waits for the running one. An interrupt would close the files that it uses. */
    void close() {
        stopped = true;
        executor.shutdown();
        try {
            if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                LOG.warn("worker did not stop: threadName={}, timeoutSeconds={}", threadName, CLOSE_TIMEOUT_SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    @SuppressWarnings("ThreadPriorityCheck") // The event loop may have been woken on this core.
    private void runTask(Task task, Completion completion) {
        if (stopped) {
            return;
        }
        // The limit allows for the wake-up, which lengthens the interval after a sleep.
        boolean expectsNextTask = polling && System.nanoTime() - taskEndNanos < 2 * MAX_POLL_NANOS;
        try {
            task.run();
            loop.execute(() -> completion.onComplete(null));
            taskEndNanos = System.nanoTime();
            while (expectsNextTask
                    && executor.getQueue().isEmpty()
                    && System.nanoTime() - taskEndNanos < MAX_POLL_NANOS) {
                Thread.yield();
            }
        } catch (IOException e) {
            loop.execute(() -> completion.onComplete(e));
        } catch (RuntimeException | Error e) {
            stopped = true;
            loop.execute(() -> loop.fail(e));
        }
    }
}
