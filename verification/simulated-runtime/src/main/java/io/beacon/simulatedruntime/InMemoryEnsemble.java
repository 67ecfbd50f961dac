package io.beacon.simulatedruntime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic replacement for ZooKeeper, for environments that share one thread and one monotonic clock. Each
 * session polls on a timer of its environment, so the session of a killed or paused coordinator expires. As with
 * ZooKeeper, a deposed leader learns of it late, and its writes fail.
 */
public final class InMemoryEnsemble {
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    private record Write(String key, String value, Runnable onWritten) {}

    private final long sessionTimeoutNanos;
    private final Map<String, String> records = new TreeMap<>();
    private final Set<Environment> disconnectedEnvironments = new HashSet<>();
    private final List<Session> sessions = new ArrayList<>();
    private long lastCandidacyNumber;
    private @Nullable Session leader;
    private @Nullable Session deposedLeader;
    private long deposedUntilNanos;
    private boolean available = true;

    public InMemoryEnsemble() {
        this(MILLISECONDS.toNanos(1_500));
    }

    public InMemoryEnsemble(long sessionTimeoutNanos) {
        this.sessionTimeoutNanos = sessionTimeoutNanos;
    }

    /** Returns the store for the coordinator that runs on environment. */
    public CoordinatorStore connect(Environment environment) {
        Session session = new Session(environment);
        sessions.add(session);
        return session;
    }

    /** Starts or ends an outage of the whole ensemble. */
    public void setAvailable(boolean available) {
        this.available = available;
    }

    /** Cuts one coordinator off from the ensemble, or connects it again. */
    public void setConnected(Environment environment, boolean connected) {
        if (connected) {
            disconnectedEnvironments.remove(environment);
        } else {
            disconnectedEnvironments.add(environment);
        }
    }

    /** Expires the leader's session. Another coordinator, if one runs, becomes the leader. */
    public void expireLeaderSession() {
        if (leader != null) {
            deposedLeader = leader;
            leader.candidacyNumber = ++lastCandidacyNumber;
            deposedUntilNanos = leader.contactNanos + 3 * POLL_INTERVAL_NANOS;
            leader = null;
        }
    }

    public Map<String, String> copyRecords() {
        return Collections.unmodifiableMap(new TreeMap<>(records));
    }

    /** Restarts the ensemble from an earlier copy, or from empty disks if the copy is empty. */
    public void restoreRecords(Map<String, String> copy) {
        records.clear();
        records.putAll(copy);
        expireLeaderSession();
    }

    private final class Session implements CoordinatorStore {
        private final Environment environment;
        private final ArrayDeque<Write> writes = new ArrayDeque<>();
        private String name = "";
        private String status = "";
        private long candidacyNumber;
        private long contactNanos;
        private boolean leading;

        /** Whether a resignation waits for a connection to the ensemble. */
        private boolean resigning;

        Session(Environment environment) {
            this.environment = environment;
        }

        @Override
        public void start(Listener listener) {
            name = listener.getCandidateName();
            environment.scheduleRepeating(POLL_INTERVAL_NANOS, () -> pollEnsemble(listener));
        }

        @Override
        public void writeRecord(String key, String value, Runnable onWritten) {
            if (leading) {
                writes.add(new Write(key, value, onWritten));
            }
        }

        @Override
        public void publishCandidateStatus(String newStatus) {
            if (available && !disconnectedEnvironments.contains(environment)) {
                status = newStatus;
            }
        }

        @Override
        public @Nullable String findCandidateStatus(String candidateName) {
            return sessions.stream()
                    .filter(other -> other.name.equals(candidateName)
                            && contactNanos - other.contactNanos <= sessionTimeoutNanos)
                    .reduce((older, newer) -> newer)
                    .map(other -> other.status)
                    .orElse(null);
        }

        @Override
        public void resignLeadership() {
            resigning = leader == this;
            if (resigning && available && !disconnectedEnvironments.contains(environment)) {
                resigning = false;
                expireLeaderSession();
            }
        }

        /** As with ZooKeeper's sequential nodes, a deposed leader joins the end of the queue. */
        private boolean hasEarlierCandidate() {
            return sessions.stream()
                    .anyMatch(other -> other.candidacyNumber < candidacyNumber
                            && contactNanos - other.contactNanos <= 2 * POLL_INTERVAL_NANOS);
        }

        private void pollEnsemble(Listener listener) {
            if (resigning) {
                resignLeadership();
            }
            long nowNanos = environment.getMonotonicNanos();
            if (leader != null && nowNanos - leader.contactNanos > sessionTimeoutNanos) {
                leader = null;
            }
            boolean connected = available && !disconnectedEnvironments.contains(environment);
            if (leading && leader != this && (connected || nowNanos - contactNanos > sessionTimeoutNanos)) {
                leading = false;
                writes.clear();
                listener.onLeadershipLost();
            }
            if (!connected) {
                return;
            }
            contactNanos = nowNanos;
            if (leader == null && !hasEarlierCandidate() && (deposedLeader != this || nowNanos > deposedUntilNanos)) {
                leader = this;
                leading = true;
                listener.onLeadershipAcquired(copyRecords());
            } else if (leader == this) {
                for (int count = writes.size(); count > 0; count--) {
                    Write write = writes.remove();
                    records.put(write.key(), write.value());
                    write.onWritten().run();
                }
            }
        }
    }
}
