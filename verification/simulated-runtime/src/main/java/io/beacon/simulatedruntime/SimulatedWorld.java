package io.beacon.simulatedruntime;

import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Hosts, processes, a network and a clock that run on the calling thread. The same seed and the same calls give the
 * same execution. Faults may be injected between runs, from {@link #schedule} and from a {@link FrameObserver}.
 */
public final class SimulatedWorld {
    /** An exception that escaped a callback of a process. */
    public record Failure(SimulatedProcess process, long timeNanos, Throwable cause) {}

    final EventQueue events = new EventQueue();
    final SplittableRandom random;

    @Nullable
    SimulatedProcess runningProcess;

    private final long seed;
    private final RandomGenerator scenarioRandom;
    private final SimulatedNetwork network;
    private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
    private final List<Failure> failures = new ArrayList<>();
    private Predicate<Failure> expectedFailures = failure -> false;
    private @Nullable Failure unexpectedFailure;

    public SimulatedWorld(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        scenarioRandom = random.split();
        network = new SimulatedNetwork(events, random.split(), hosts);
    }

    /** Powers the host on, starts a process and runs main in its first environment before returning. */
    public SimulatedProcess startProcess(String host, Consumer<Environment> main) {
        SimulatedProcess process = getHost(host).createProcess();
        process.startEnvironment(main);
        return process;
    }

    /** Returns a host, which exists from its first use. Its disk outlives its processes. */
    public SimulatedHost getHost(String name) {
        return hosts.computeIfAbsent(name, key -> new SimulatedHost(this, key));
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the process whose callback is running, or null. */
    public @Nullable SimulatedProcess getRunningProcess() {
        return runningProcess;
    }

    /** Returns the time that every environment's monotonic clock shows. */
    public long getMonotonicNanos() {
        return events.getNowNanos();
    }

    /** Returns a generator for workloads and fault schedules. Using it does not change the world's own choices. */
    public RandomGenerator getRandom() {
        return scenarioRandom;
    }

    /** Returns the number of events scheduled so far, a cheap fingerprint of the execution. */
    public long getEventCount() {
        return events.getScheduledCount();
    }

    /** Runs an action that belongs to no process. An exception that it throws propagates from the run method. */
    public void schedule(long delayNanos, Runnable action) {
        events.schedule(delayNanos, action);
    }

    public void runFor(long nanos) {
        runUntil(() -> false, nanos);
    }

    /**
     * Runs until the condition, which is evaluated after every event, holds. Returns false after timeoutNanos.
     *
     * @throws AssertionError on a failure that {@link #expectFailures} does not match
     */
    public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
        long deadlineNanos = events.getDeadlineNanos(timeoutNanos);
        do {
            throwUnexpectedFailure();
            if (condition.getAsBoolean()) {
                return true;
            }
        } while (events.runNext(deadlineNanos));
        return condition.getAsBoolean();
    }

    /** Makes matching failures only stop their process, or close their client connection, as in production. */
    public void expectFailures(Predicate<Failure> predicate) {
        expectedFailures = predicate;
    }

    /** Returns all failures so far, expected or not. */
    public List<Failure> getFailures() {
        return List.copyOf(failures);
    }

    void recordFailure(SimulatedProcess process, Throwable cause) {
        Failure failure = new Failure(process, getMonotonicNanos(), cause);
        failures.add(failure);
        if (unexpectedFailure == null && !expectedFailures.test(failure)) {
            unexpectedFailure = failure;
        }
    }

    private void throwUnexpectedFailure() {
        Failure failure = unexpectedFailure;
        if (failure != null) {
            unexpectedFailure = null;
            throw new AssertionError(
                    "exception escaped a callback: seed=" + seed + ", host="
                            + failure.process().getHost().getName() + ", elapsedNanos="
                            + (failure.timeNanos() - EventQueue.START_NANOS) + ", cause=" + failure.cause(),
                    failure.cause());
        }
    }
}
