package io.beacon.runtime;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * The work of opening, authenticating and closing client connections, which each costs tens of microseconds. A round does
 * only part of it, so that thousands of simultaneous reconnects do not delay the established connections. See
 * journal/reconnect-bursts.md.
 */
final class SetupQueue {
    private static final long MIN_ROUND_BUDGET_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    private final EventLoop loop;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long lastBusyNanos;

    SetupQueue(EventLoop loop) {
        this.loop = loop;
    }

    void addTask(Runnable task) {
        loop.markBusy();
        tasks.add(task);
    }

    /**
     * Returns true if a task ran. Tasks get a third of a saturated thread, because clients that
     * time out would connect again and lengthen the queue.
     */
    boolean runTasks() {
        long startNanos = loop.getBusyNanos();
        long budgetNanos = Math.max(MIN_ROUND_BUDGET_NANOS, (startNanos - lastBusyNanos) / 2);
        boolean hasTasks = !tasks.isEmpty();
        lastBusyNanos = startNanos;
        while (!tasks.isEmpty() && loop.isRunning() && lastBusyNanos - startNanos < budgetNanos) {
            tasks.remove().run();
            lastBusyNanos = loop.getBusyNanos();
        }
        return hasTasks;
    }
}
