package io.beacon.simulatedruntime;

import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One run of a program. Its environments are killed, paused and resumed together. */
public final class SimulatedProcess {
    private final SimulatedWorld world;
    private final SimulatedHost host;
    private final List<SimulatedEnvironment> environments = new ArrayList<>();
    private boolean alive = true;
    private boolean paused;
    private long roundDelayNanos;
    private double stealFraction;

    SimulatedProcess(SimulatedWorld world, SimulatedHost host) {
        this.world = world;
        this.host = host;
    }

    /** Adds an environment, the equivalent of another event loop thread, and runs main in it before returning. */
    public Environment startEnvironment(Consumer<Environment> main) {
        SimulatedEnvironment environment = new SimulatedEnvironment(world, this);
        environments.add(environment);
        environment.dispatch(() -> main.accept(environment));
        return environment;
    }

    /** Returns the first environment. */
    public Environment getEnvironment() {
        return environments.get(0);
    }

    /** Runs a task now as a callback of the first environment, so that its pollers run afterwards. */
    public void execute(Runnable task) {
        environments.get(0).dispatch(task);
    }

    public SimulatedHost getHost() {
        return host;
    }

    public boolean isAlive() {
        return alive;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Lengthens every round of pollers, as a shortage of CPU time does. */
    public void setRoundDelayNanos(long delayNanos) {
        roundDelayNanos = delayNanos;
    }

    /** Applies to the first environment. */
    public void setCpuCost(CpuCost cost) {
        environments.get(0).setCpuCost(cost);
    }

    /**
     * Stops one core, as a virtual machine's host does, for less than a keepalive interval. The environment with index
     * n runs on core n % coreCount, with its workers and stages.
     */
    public void stallCore(int coreIndex, int coreCount, long durationNanos) {
        for (int index = coreIndex; index < environments.size(); index += coreCount) {
            environments.get(index).stallCore(durationNanos);
        }
    }

    /** Sets only what the process measures. It delays nothing. */
    public void setStealFraction(double fraction) {
        stealFraction = fraction;
    }

    double getStealFraction() {
        return stealFraction;
    }

    long getRoundDelayNanos() {
        return roundDelayNanos;
    }

    /** Has the effect of SIGKILL: peers see their connections close, and unsynced writes stay in the page cache. */
    public void kill() {
        if (alive) {
            alive = false;
            paused = false;
            host.removeProcess(this);
            world.getNetwork().removeProcess(this);
        }
    }

    /** Calls {@link #kill} after skippedOperationCount more modifying operations on the host's disk. */
    public void killDuringDiskOperation(int skippedOperationCount) {
        host.getDisk().runBeforeOperation(skippedOperationCount, this::kill);
    }

    /** Has the effect of SIGSTOP: the operating system still accepts connections and buffers data. */
    public void pause() {
        paused = alive;
        world.getNetwork().updateConnections();
    }

    public void resume() {
        if (paused) {
            paused = false;
            environments.forEach(SimulatedEnvironment::resume);
            world.getNetwork().updateConnections();
        }
    }
}
