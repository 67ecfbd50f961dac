package io.beacon.runtime.loop;

import io.beacon.runtime.Worker;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.util.ArrayDeque;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on the event loop's own thread between two iterations, which saves two wake-ups per task. While a task takes
 * longer than STALL_NANOS, a standby thread runs the iterations. Only one of the two threads owns the event loop at a time:
 * the one that removes the value of activeRun. See journal/commit-path.md.
 */
final class InlineWorker implements Worker {
    private record Submission(Task task, Completion completion) {}

    private record Run(long startNanos) {}

    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final EventLoop loop;
    private final Runnable iteration;
    private final AtomicReference<Thread> owningThread;
    private final Thread standby;
    private final AtomicReference<@Nullable Run> activeRun = new AtomicReference<>();
    private final Semaphore standbyFinished = new Semaphore(0);
    private volatile boolean standbyArmed;
    private volatile boolean closed;

    // Only the owner of the event loop uses the next two fields.
    private final ArrayDeque<Submission> submissions = new ArrayDeque<>();
    private boolean taskRunning;

    InlineWorker(String threadName, EventLoop loop, ManualIoEventLoop netty, Runnable iteration) {
        this.loop = loop;
        this.iteration = iteration;
        owningThread = getOwningThread(netty);
        standby = new FastThreadLocalThread(this::runStandby, threadName);
        standby.setDaemon(true);
        standby.start();
    }

    @Override
    public void submit(Task task, Completion completion) {
        loop.requireOwnThread();
        submissions.add(new Submission(task, completion));
    }

    boolean canRunTask() {
        return !taskRunning && !submissions.isEmpty();
    }

    /** Runs the oldest task, and returns the call of its completion. */
    Runnable runTask() {
        Submission submission = submissions.remove();
        taskRunning = true;
        activeRun.set(new Run(System.nanoTime()));
        if (!standbyArmed) {
            standbyArmed = true;
            LockSupport.unpark(standby);
        }
        try {
            submission.task().run();
            return () -> submission.completion().onComplete(null);
        } catch (IOException e) {
            return () -> submission.completion().onComplete(e);
        } finally {
            reclaimEventLoop();
        }
    }

    void close() {
        closed = true;
        LockSupport.unpark(standby);
    }

    private void reclaimEventLoop() {
        if (activeRun.getAndSet(null) == null) {
            loop.execute(() -> taskRunning = false);
            standbyFinished.acquireUninterruptibly();
            owningThread.set(Thread.currentThread());
        }
        taskRunning = false;
    }

    /** Under load it wakes about once per STALL_NANOS, and without load never. */
    private void runStandby() {
        while (!closed) {
            standbyArmed = false;
            Run run = activeRun.get();
            if (run == null) {
                LockSupport.park();
                LockSupport.parkNanos(STALL_NANOS);
                continue;
            }
            standbyArmed = true;
            long remainingNanos = run.startNanos() + STALL_NANOS - System.nanoTime();
            if (remainingNanos > 0) {
                LockSupport.parkNanos(remainingNanos);
            } else if (activeRun.compareAndSet(run, null)) {
                runIterations();
            }
        }
    }

    private void runIterations() {
        owningThread.set(standby);
        try {
            while (taskRunning && loop.isRunning()) {
                iteration.run();
            }
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        } finally {
            standbyFinished.release();
        }
    }

    /** Netty's setter accepts only the first thread. */
    @SuppressWarnings("unchecked")
    private static AtomicReference<Thread> getOwningThread(ManualIoEventLoop netty) {
        try {
            return (AtomicReference<Thread>)
                    MethodHandles.privateLookupIn(ManualIoEventLoop.class, MethodHandles.lookup())
                            .findVarHandle(ManualIoEventLoop.class, "owningThread", AtomicReference.class)
                            .get(netty);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Netty has no field ManualIoEventLoop.owningThread", e);
        }
    }
}
