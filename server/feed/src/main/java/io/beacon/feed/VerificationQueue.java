package io.beacon.feed;

import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the concurrent comparisons of streams with one journal group. A replica's return makes every stream repeat its
 * comparison, and thousands at once would delay that replica's appends. Used on the environment's thread.
 */
final class VerificationQueue {
    enum Priority {
        /** A session waits for the stream. */
        RECOVERY_READ,
        /** The pair is trading. */
        NEW_OUTCOMES,
        BACKGROUND
    }

    static final int MAX_RUNNING_COUNT = 64;
    private static final int PROBE_COUNT = 3;
    private static final int PROBE_TIMEOUT_TICK_COUNT = 10;

    /** The pairs that have not been verified since the feed's start, or that contradict the journal. */
    final Set<Integer> unreadyPairIds = new LinkedHashSet<>();

    private final List<Set<StreamVerifier>> queues =
            List.of(new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
    private final Set<StreamVerifier> runningVerifiers = new LinkedHashSet<>();

    private final List<PairStream> streams = new ArrayList<>();

    /** The comparisons of which one must end before any stream is served after a pause. */
    private List<StreamVerifier> probes = List.of();

    private int probeTickCount;

    VerificationQueue(Environment environment) {
        environment.scheduleRepeating(LiveSource.TICK_NANOS, this::checkProbeTimeout);
        environment.addPoller(this::startVerifications);
        environment.scheduleRepeating(LiveSource.TICK_NANOS, this::requeueStalledVerifications);
    }

    void addStream(PairStream stream) {
        streams.add(stream);
    }

    /** A replica can lose entries only by a restart, which ends its connection. */
    void onReconnect() {
        probes = List.of();
        streams.forEach(stream -> stream.getVerifier().repeatVerification());
    }

    /**
     * The thread may not have seen its links close yet. One response shows that its replica has not restarted, or follows
     * {@link #onReconnect}, so only a few streams are compared.
     */
    void onPause() {
        probeTickCount = 0;
        probes = streams.stream()
                .filter(stream -> stream.getLastEntry().sequence() > 0)
                .limit(PROBE_COUNT)
                .map(PairStream::getVerifier)
                .toList();
        for (StreamVerifier probe : probes) {
            probe.repeatVerification();
            probe.raisePriority(Priority.RECOVERY_READ);
        }
    }

    boolean isProbing() {
        return !probes.isEmpty();
    }

    void onEntryFound(StreamVerifier verifier) {
        if (probes.contains(verifier)) {
            probes = List.of();
            streams.forEach(PairStream::onVerificationChange);
        }
    }

    private void checkProbeTimeout() {
        if (isProbing() && ++probeTickCount > PROBE_TIMEOUT_TICK_COUNT) {
            onReconnect();
        }
    }

    /** Queues a verifier that is not running, or raises its priority. */
    void addVerifier(StreamVerifier verifier, Priority priority) {
        if (!runningVerifiers.contains(verifier)) {
            getQueue(priority).add(verifier);
        }
    }

    void removeVerifier(StreamVerifier verifier) {
        runningVerifiers.remove(verifier);
        queues.forEach(queue -> queue.remove(verifier));
    }

    @SuppressWarnings("EnumOrdinal") // The declaration order is the order of the queues.
    private Set<StreamVerifier> getQueue(Priority priority) {
        return queues.get(priority.ordinal());
    }

    private boolean startVerifications() {
        boolean started = false;
        for (int index = 0; index < queues.size(); index++) {
            Set<StreamVerifier> queue = queues.get(index);
            while (!queue.isEmpty() && runningVerifiers.size() < MAX_RUNNING_COUNT) {
                StreamVerifier verifier = queue.iterator().next();
                removeVerifier(verifier);
                runningVerifiers.add(verifier);
                verifier.startComparison();
                started = true;
            }
        }
        return started;
    }

    /** One pair's entries may be unreadable indefinitely, which must not stop the comparisons of the others. */
    private void requeueStalledVerifications() {
        if (!getQueue(Priority.BACKGROUND).isEmpty()) {
            List.copyOf(runningVerifiers).forEach(StreamVerifier::requeueIfStalled);
        }
    }
}
