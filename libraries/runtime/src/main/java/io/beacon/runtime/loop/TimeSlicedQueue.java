package io.beacon.runtime.loop;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tasks of which a round runs only a time slice, in order, so that a backlog does not delay the thread's other work. */
public final class TimeSlicedQueue {
    private final EventLoop loop;
    private final long minSliceNanos;
    private final int otherWorkFactor;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> priorityTasks = new ArrayDeque<>();
    private LongSupplier busyClock;
    private long lastBusyNanos;

    /** A slice is at least the thread's other work since the last slice, divided by otherWorkFactor. */
    public TimeSlicedQueue(EventLoop loop, int minSliceMicros, int otherWorkFactor) {
        this.loop = loop;
        busyClock = loop::getBusyNanos;
        this.otherWorkFactor = otherWorkFactor;
        minSliceNanos = TimeUnit.MICROSECONDS.toNanos(minSliceMicros);
    }

    public void setBusyClock(LongSupplier clock) {
        busyClock = clock;
        lastBusyNanos = clock.getAsLong();
    }

    public void addTask(Runnable task) {
        loop.markBusy();
        tasks.add(task);
    }

    /** Adds a task that precedes those of {@link #addTask}. The caller must bound their rate, or the others starve. */
    public void addPriorityTask(Runnable task) {
        loop.markBusy();
        priorityTasks.add(task);
    }

    public boolean hasTasks() {
        return !tasks.isEmpty() || !priorityTasks.isEmpty();
    }

    /** Returns true if a task ran. */
    public boolean runTasks() {
        long startNanos = busyClock.getAsLong();
        long sliceNanos = Math.max(minSliceNanos, (startNanos - lastBusyNanos) / otherWorkFactor);
        boolean hadTasks = hasTasks();
        lastBusyNanos = startNanos;
        while (hasTasks() && loop.isRunning() && lastBusyNanos - startNanos < sliceNanos) {
            (priorityTasks.isEmpty() ? tasks : priorityTasks).remove().run();
            lastBusyNanos = busyClock.getAsLong();
        }
        return hadTasks;
    }
}
