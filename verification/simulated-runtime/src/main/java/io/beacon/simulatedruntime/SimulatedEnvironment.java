package io.beacon.simulatedruntime;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.FrameOutput;
import io.beacon.runtime.PipeHandler;
import io.beacon.runtime.Stage;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.loop.PollerList;
import io.beacon.runtime.network.TransportTimeouts;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One simulated event loop thread. A round of pollers follows its events after a short random delay. */
final class SimulatedEnvironment implements Environment {
    private static final long MIN_ROUND_NANOS = 1_000;
    private static final long MAX_ROUND_NANOS = 20_000;

    final SimulatedWorld world;
    final SimulatedProcess process;

    private final SplittableRandom nodeRandom;
    private final Disk disk;
    private final PollerList pollers = new PollerList();
    private final ArrayDeque<SimulatedConnection> dirtyConnections = new ArrayDeque<>();
    private final ArrayDeque<SimulatedPipe> dirtyPipes = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredCallbacks = new ArrayDeque<>();
    private boolean roundScheduled;
    private long busyNanos;
    private CpuCost cpuCost = CpuCost.NONE;
    private int receivedFrameCount;

    /** The CPU time of the round that is running, or 0. */
    private long computingNanos;

    private int activeCoreStallCount;

    SimulatedEnvironment(SimulatedWorld world, SimulatedProcess process) {
        this.world = world;
        this.process = process;
        nodeRandom = world.random.split();
        disk = new ProcessDisk(process, process.getHost().getDisk());
    }

    @Override
    public long getMonotonicNanos() {
        return world.getMonotonicNanos();
    }

    @Override
    public long getEpochNanos() {
        return process.getHost().getEpochNanos();
    }

    @Override
    public double sampleStealFraction() {
        return process.getStealFraction();
    }

    @Override
    public long getBusyNanos() {
        return busyNanos;
    }

    @Override
    public RandomGenerator getRandom() {
        return nodeRandom;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
        return new Timer(task, 0).start(delayNanos);
    }

    @Override
    public Cancellable scheduleRepeating(long intervalNanos, Runnable task) {
        if (intervalNanos <= 0) {
            throw new IllegalArgumentException("intervalNanos must be positive: intervalNanos=" + intervalNanos);
        }
        return new Timer(task, intervalNanos).start(intervalNanos);
    }

    @Override
    public Cancellable addPoller(Poller poller) {
        requestRound();
        return pollers.add(poller);
    }

    @Override
    public void connect(Address address, ConnectionKind kind, ConnectionHandler handler) {
        world.getNetwork().connect(this, address, kind, handler);
    }

    @Override
    public void probePort(Address address, Runnable onAccepted) {
        world.getNetwork().probePort(this, address, onAccepted);
    }

    @Override
    public void listen(Address address, ConnectionKind kind, Supplier<ConnectionHandler> handlerFactory) {
        world.getNetwork().listen(this, address, kind, handlerFactory);
    }

    @Override
    public void stopListening(Address address) {
        world.getNetwork().stopListening(this, address);
    }

    @Override
    public FrameOutput openPipe(
            Environment peer, PipeHandler handler, Function<FrameOutput, PipeHandler> peerHandlerFactory) {
        return SimulatedPipe.openPipe(this, (SimulatedEnvironment) peer, handler, peerHandlerFactory);
    }

    @Override
    public Worker createWorker(String name) {
        return new SimulatedWorker(this);
    }

    @Override
    public Stage createStage(String name, Poller step) {
        return new SimulatedStage(this, step);
    }

    /** Constant, so that no run depends on the heap of the simulator. */
    @Override
    public long getHeapLimitBytes() {
        return process.getHost().getHeapLimitBytes();
    }

    @Override
    public long getDirectMemoryLimitBytes() {
        return process.getHost().getDirectMemoryLimitBytes();
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    /** Runs a callback, now unless the process is paused, and then a round of pollers. */
    void dispatch(Runnable callback) {
        requestRound();
        runOrDefer(callback);
    }

    void dispatchLater(long delayNanos, Runnable callback) {
        world.schedule(delayNanos, () -> dispatch(callback));
    }

    /** Runs a callback after any that a pause deferred. An exception stops the process. */
    void runOrDefer(Runnable callback) {
        if (!process.isAlive()) {
            return;
        }
        if (isBlocked() || !deferredCallbacks.isEmpty()) {
            deferredCallbacks.add(callback);
        } else {
            runCallback(callback);
        }
    }

    void resume() {
        world.schedule(world.random.nextLong(MAX_ROUND_NANOS), () -> {
            while (process.isAlive() && !isBlocked() && !deferredCallbacks.isEmpty()) {
                requestRound();
                runCallback(deferredCallbacks.poll());
            }
        });
    }

    /** Defers every callback for durationNanos. The thread's keepalives continue. */
    void stallCore(long durationNanos) {
        activeCoreStallCount++;
        world.schedule(durationNanos, () -> {
            activeCoreStallCount--;
            resume();
        });
    }

    private boolean isBlocked() {
        return process.isPaused() || computingNanos > 0 || activeCoreStallCount > 0;
    }

    void setCpuCost(CpuCost cost) {
        cpuCost = cost;
    }

    void recordReceivedFrame() {
        receivedFrameCount++;
    }

    void requestFlush(SimulatedConnection connection) {
        dirtyConnections.add(connection);
        requestRound();
    }

    void requestPipeFlush(SimulatedPipe pipe) {
        dirtyPipes.add(pipe);
        requestRound();
    }

    private void runCallback(Runnable callback) {
        SimulatedProcess caller = world.runningProcess;
        world.runningProcess = process;
        try {
            callback.run();
        } catch (RuntimeException | Error e) {
            // The remainder of a callback whose process was killed would not have run.
            if (process.isAlive()) {
                world.recordFailure(process, e);
                process.kill();
            }
        } finally {
            world.runningProcess = caller;
        }
    }

    private void requestRound() {
        if (!roundScheduled && process.isAlive()) {
            roundScheduled = true;
            long roundNanos = world.random.nextLong(MIN_ROUND_NANOS, MAX_ROUND_NANOS) + process.getRoundDelayNanos();
            busyNanos += roundNanos;
            world.schedule(roundNanos, () -> runOrDefer(this::startRound));
        }
    }

    private void startRound() {
        long cpuNanos = cpuCost.computeRoundNanos(receivedFrameCount);
        receivedFrameCount = 0;
        if (cpuNanos == 0) {
            runRound();
            return;
        }
        setComputingNanos(cpuNanos);
        world.schedule(cpuNanos, () -> {
            setComputingNanos(0);
            busyNanos += cpuNanos;
            deferredCallbacks.addFirst(this::runRound);
            resume();
        });
    }

    /** Returns whether this thread neither sends nor expects keepalives. */
    boolean isStalled() {
        return process.isPaused() || computingNanos >= TransportTimeouts.KEEPALIVE_INTERVAL_NANOS;
    }

    private void setComputingNanos(long cpuNanos) {
        boolean wasStalled = isStalled();
        computingNanos = cpuNanos;
        if (isStalled() != wasStalled) {
            world.getNetwork().updateConnections();
        }
    }

    private void runRound() {
        boolean hasMoreWork = pollers.runPollers();
        while (!dirtyPipes.isEmpty()) {
            dirtyPipes.poll().flush();
        }
        while (!dirtyConnections.isEmpty()) {
            hasMoreWork |= dirtyConnections.poll().flushAfterRound();
        }
        roundScheduled = false;
        if (hasMoreWork) {
            requestRound();
        }
    }

    private final class Timer implements Cancellable {
        private final Runnable task;
        private final long intervalNanos;
        private final Runnable callback = this::runTask;
        private final Runnable event = this::expire;
        private boolean cancelled;

        Timer(Runnable task, long intervalNanos) {
            this.task = task;
            this.intervalNanos = intervalNanos;
        }

        Timer start(long delayNanos) {
            world.schedule(delayNanos, event);
            return this;
        }

        @Override
        public void cancel() {
            cancelled = true;
        }

        private void expire() {
            if (!cancelled) {
                dispatch(callback);
            }
        }

        private void runTask() {
            if (!cancelled) {
                task.run();
            }
            if (!cancelled && intervalNanos > 0) {
                start(intervalNanos);
            }
        }
    }
}
