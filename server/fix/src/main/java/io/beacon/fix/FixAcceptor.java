package io.beacon.fix;

import static java.util.Objects.requireNonNull;

import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The FIX connections of one environment. Its timer and poller exist only from the first connection on. */
final class FixAcceptor {
    static final int TICK_MILLIS = 100;

    final FixSettings settings;
    final LogonHandler logonHandler;
    final SessionCache sessionCache;
    final long incarnation;

    /** Shared by all acceptors of the process, and thread safe. */
    final Set<Integer> connectedSessionIds;

    private final Environment environment;
    private final Set<FixConnection> connections = new LinkedHashSet<>();
    private final ArrayDeque<FixConnection> scheduledConnections = new ArrayDeque<>();
    private Environment.@Nullable Cancellable poller;
    private boolean roundRequested;

    FixAcceptor(
            Environment environment,
            FixSettings settings,
            LogonHandler logonHandler,
            long incarnation,
            Set<Integer> connectedSessionIds) {
        this.environment = environment;
        this.settings = settings;
        this.logonHandler = logonHandler;
        this.incarnation = incarnation;
        sessionCache = new SessionCache(settings);
        this.connectedSessionIds = connectedSessionIds;
    }

    /** All FIX threads share a quarter of the direct memory. */
    long getOutputShareBytes() {
        return environment.getDirectMemoryLimitBytes() / 4 / Math.max(1, settings.threadCount());
    }

    long getMonotonicNanos() {
        return environment.getMonotonicNanos();
    }

    void listenAt(Address address) {
        environment.listen(address, ConnectionKind.CLIENT_STREAM, () -> new FixConnection(this));
    }

    /** At the maximum of connections, closes the oldest one without a Logon, or returns false if there is none. */
    boolean addConnection(FixConnection connection) {
        if (poller == null) {
            poller = environment.addPoller(this::pollConnections);
            environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS), this::onTick);
        }
        if (connections.size() >= settings.maxConnectionCount()) {
            connections.stream()
                    .filter(FixConnection::isAwaitingLogon)
                    .findFirst()
                    .ifPresent(oldest -> {
                        connections.remove(oldest);
                        oldest.closeConnection();
                    });
        }
        return connections.size() < settings.maxConnectionCount() && connections.add(connection);
    }

    void removeConnection(FixConnection connection) {
        connections.remove(connection);
    }

    void schedulePoll(FixConnection connection) {
        scheduledConnections.addLast(connection);
    }

    /** Makes the environment run its pollers again without waiting for an event. */
    void requestRound() {
        roundRequested = true;
    }

    /** Moves the poller after those added since, so that it commits what they produce in the same round. */
    void movePollerLast() {
        requireNonNull(poller).cancel();
        poller = environment.addPoller(this::pollConnections);
    }

    private void onTick() {
        List.copyOf(connections).forEach(connection -> connection.runGuarded(connection::onTick));
        sessionCache.expireSessions(TICK_MILLIS);
    }

    private boolean pollConnections() {
        roundRequested = false;
        for (int remainingCount = scheduledConnections.size(); remainingCount > 0; remainingCount--) {
            FixConnection connection = scheduledConnections.removeFirst();
            connection.runGuarded(connection::poll);
            connection.pollScheduled = false;
            if (connection.needsPolling()) {
                connection.schedulePoll();
            }
        }
        sessionCache.enforceBudget();
        return roundRequested;
    }
}
