package io.beacon.gateway;

import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.routing.OwnerConfirmations;
import java.util.Deque;
import java.util.LinkedList;

/** The waiting tasks of {@link Session#runWithEveryPair}, in the order of their requests. */
final class EveryPairTasks {
    private static final int TASK_BYTES = 128;

    private record WaitingTask(long requestId, Runnable task) {}

    private final SessionManager manager;
    private final Router router;
    private final Session session;

    @SuppressWarnings("JdkObsolete") // An ArrayDeque would keep the capacity of the largest burst.
    private final Deque<WaitingTask> tasks = new LinkedList<>();

    private int catalogWaitTickCount;

    EveryPairTasks(SessionManager manager, Session session) {
        this.manager = manager;
        this.session = session;
        router = manager.getRouter();
    }

    long getHeapBytes() {
        return (long) tasks.size() * TASK_BYTES;
    }

    void addTask(Runnable task) {
        OwnerConfirmations registry = router.getRegistryConfirmations();
        tasks.addLast(new WaitingTask(registry.requestConfirmation(), task));
        manager.getBudget().recordGrowth(TASK_BYTES);
        manager.getCatalogWaiters().add(this);
        registry.awaitResponse(this::runReadyTasks);
    }

    void runReadyTasks() {
        while (!tasks.isEmpty()
                && router.hasEveryPair()
                && router.getRegistryConfirmations()
                        .isConfirmed(tasks.getFirst().requestId())) {
            Runnable task = tasks.removeFirst().task();
            if (tasks.isEmpty()) {
                manager.getCatalogWaiters().remove(this);
            }
            task.run();
        }
    }

    /** Returns whether a task still waits. */
    boolean onTick() {
        runReadyTasks();
        if (!tasks.isEmpty()) {
            router.getRegistryChannel().disconnectIfCutOff(session);
        }
        catalogWaitTickCount = tasks.isEmpty() || router.hasEveryPair() ? 0 : catalogWaitTickCount + 1;
        if ((long) catalogWaitTickCount * SessionManager.TICK_MILLIS
                > manager.getResources().settings().loginTimeoutMillis()) {
            session.disconnect(DisconnectReason.UNAVAILABLE, "the gateway has not received the newest list of pairs");
        }
        return !tasks.isEmpty();
    }

    void close() {
        tasks.clear();
        manager.getCatalogWaiters().remove(this);
    }
}
