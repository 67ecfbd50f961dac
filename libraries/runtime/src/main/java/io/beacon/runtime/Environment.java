package io.beacon.runtime;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.metrics.LatencyRecorder;
import io.beacon.runtime.metrics.LatencyStage;
import io.beacon.runtime.metrics.MetricSource;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Everything that node logic may use of the outside: clock, timers, network, disk and worker threads. One environment
 * is one thread. Every method is called on that thread and every callback runs on it, never inside the call that caused
 * it. An exception that escapes a callback stops the node, except in a handler of a {@link ConnectionKind#CLIENT}
 * connection, where it closes that connection.
 */
public interface Environment extends LatencyRecorder {
    /** Runs after each batch of network events, timers and completions. */
    interface Poller {
        /** Does a bounded amount of work. Returns true to be called again without waiting for an event. */
        boolean poll();
    }

    interface Cancellable {
        void cancel();
    }

    long getMonotonicNanos();

    /** Returns the wall clock, in nanoseconds since 1970. It may step backwards. */
    long getEpochNanos();

    /** Returns the total time that this thread has spent working instead of waiting for events. */
    long getBusyNanos();

    /** Returns the fraction of the machine's CPU time that its host has withheld since the previous call. It reads a file. */
    double sampleStealFraction();

    /** Returns how many connections of the whole process have passed {@link Connection#tryAdmit} and are open. */
    default int getAdmittedConnectionCount() {
        return 0;
    }

    /** Returns the limit of {@link #getAdmittedConnectionCount}. */
    default int getMaxConnectionCount() {
        return Integer.MAX_VALUE;
    }

    /** Returns the shortest interval between two rounds. It is longer where many nodes share few cores. */
    default long getBatchNanos() {
        return 0;
    }

    RandomGenerator getRandom();

    Cancellable schedule(long delayNanos, Runnable task);

    Cancellable scheduleRepeating(long intervalNanos, Runnable task);

    /** Pollers run in the order in which they were added. Connections are flushed after each round of pollers. */
    Cancellable addPoller(Poller poller);

    /** Flushes the links to other nodes as the end of a round does, so that what has been sent does not wait for the rest of it. */
    default void flushConnections() {}

    /**
     * Reports how long the commands of this thread wait for their results. The environment may then keep its rounds a fraction of
     * that time apart, so that each wake-up, read and write serves more commands. See journal/commit-latency.md.
     */
    default void setResultLatencyNanos(long latencyNanos) {}

    /** Makes one attempt. The handler receives either onOpen and later onClose, or onConnectFailed. */
    void connect(Address address, ConnectionKind kind, ConnectionHandler handler);

    /**
     * Opens and closes one TCP connection without any handshake, and runs onAccepted if that succeeded. The operating system
     * accepts it also for a process that is paused or hangs.
     */
    void probePort(Address address, Runnable onAccepted);

    /** Accepts connections. Several environments of one process may share an address; each gets a share of them. */
    void listen(Address address, ConnectionKind kind, Supplier<ConnectionHandler> handlerFactory);

    /** Ends this environment's share of address, and keeps its connections. The port refuses connections once no share remains. */
    void stopListening(Address address);

    /**
     * Opens a queue of frames in each direction between this environment and another of the same process, and returns this
     * end. peerHandlerFactory receives the other end on peer's thread. Frames pass after the sender's round, and reach the
     * receiver like input from a socket. A pipe never closes, and its users must bound it by flow control.
     */
    FrameOutput openPipe(Environment peer, PipeHandler handler, Function<FrameOutput, PipeHandler> peerHandlerFactory);

    Worker createWorker(String name);

    /**
     * Returns a worker for tasks that usually block for under a millisecond. It saves the wake-ups of another thread, but each
     * task delays this environment's events by its duration, up to 3 ms.
     */
    default Worker createInlineWorker(String name) {
        return createWorker(name);
    }

    /** step does a bounded amount of work, and returns true if more remains. */
    Stage createStage(String name, Poller step);

    /** Returns the process's limit on direct buffers, beyond which an allocation fails. */
    long getDirectMemoryLimitBytes();

    long getHeapLimitBytes();

    /** Offers a source for periodic sampling on this thread. An environment without monitoring ignores it. */
    default void addMetricSource(MetricSource source) {}

    /** An environment without monitoring ignores it. */
    @Override
    default void recordLatency(LatencyStage stage, long latencyNanos, long count) {}

    /** Returns the node's data directory. */
    Disk getDisk();

    /** Has no effect. Only the classes of release 0.5.0 call it, which `simulate --previous-release` links with this interface. */
    default void deferRound(long timeoutNanos) {}

    /** Has no effect, like {@link #deferRound}. */
    default void resumeRounds() {}
}
