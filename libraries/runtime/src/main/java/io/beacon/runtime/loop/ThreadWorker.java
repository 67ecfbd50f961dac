package io.beacon.runtime.loop;

import io.beacon.runtime.Worker;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker on its own daemon thread. An unchecked exception in a task stops the environment. */
public final class ThreadWorker implements Worker {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadWorker.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    private final String threadName;
    private final EventLoop loop;
    private final ThreadPoolExecutor executor;
    private volatile boolean stopped;

    public ThreadWorker(String threadName, EventLoop loop) {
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

    /** Discards queued tasks and waits for the running one. An interrupt would close the files that it uses. */
    public void close() {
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

    private void runTask(Task task, Completion completion) {
        if (stopped) {
            return;
        }
        try {
            task.run();
            loop.execute(() -> completion.onComplete(null));
        } catch (IOException e) {
            loop.execute(() -> completion.onComplete(e));
        } catch (RuntimeException | Error e) {
            stopped = true;
            loop.execute(() -> loop.fail(e));
        }
    }
}
