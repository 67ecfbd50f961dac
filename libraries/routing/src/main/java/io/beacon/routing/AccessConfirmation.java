package io.beacon.routing;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.protocol.Records;
import io.beacon.runtime.Environment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Finds out when the revocations and disabled accounts of {@link PartitionLinks} were last current. A command that changes them succeeds
 * only after every owner has applied it, and a partition sends its lists before any later response. So the confirmation of any one owner
 * suffices. Used on the environment's thread; it sends requests only while it has callers.
 */
public final class AccessConfirmation {
    /** For how long a confirmation covers a login that it followed. */
    public static final long VALIDITY_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private static final long RENEWAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After this time without a response, another pair's owner is asked too. */
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Request(long requestId, long startNanos) {}

    private final Environment environment;
    private final PartitionLinks links;
    private final Supplier<Catalog> catalogSource;
    private final Map<Integer, Request> requestsByPairId = new LinkedHashMap<>();
    private long confirmedNanos = Long.MIN_VALUE;
    private long requestedNanos = Long.MIN_VALUE;
    private boolean retryScheduled;

    public AccessConfirmation(Environment environment, PartitionLinks links, Supplier<Catalog> catalogSource) {
        this.environment = environment;
        this.links = links;
        this.catalogSource = catalogSource;
    }

    /**
     * Returns whether the lists were current at sinceNanos on the monotonic clock or later, and within the last VALIDITY_NANOS. If not,
     * it requests a confirmation; the caller asks again in each poll.
     */
    public boolean pollConfirmation(long sinceNanos) {
        long nowNanos = environment.getMonotonicNanos();
        if (confirmedNanos < Math.max(sinceNanos, nowNanos - RENEWAL_NANOS)) {
            requestsByPairId.entrySet().removeIf(entry -> tryFinishRequest(entry.getKey(), entry.getValue(), nowNanos));
        }
        if (confirmedNanos < Math.max(sinceNanos, nowNanos - RENEWAL_NANOS)
                && (confirmedNanos >= requestedNanos || !retryScheduled)) {
            sendRequest(nowNanos);
        }
        return confirmedNanos >= Math.max(sinceNanos, nowNanos - VALIDITY_NANOS);
    }

    /** Call it for a heartbeat of the leader, once the catalog that preceded it has been passed to the links. */
    public void recordLeaderHeartbeat() {
        confirmedNanos = environment.getMonotonicNanos();
    }

    private boolean tryFinishRequest(int pairId, Request request, long nowNanos) {
        if (links.getConfirmations(pairId).isConfirmed(request.requestId())) {
            confirmedNanos = Math.max(confirmedNanos, request.startNanos());
            return true;
        }
        return nowNanos - request.startNanos() > VALIDITY_NANOS;
    }

    /** Prefers the session registry, whose confirmations other callers share. */
    private void sendRequest(long nowNanos) {
        List<PairDefinition> pairs = catalogSource.get().pairs();
        int pairId = Records.SESSION_REGISTRY_PAIR_ID;
        if ((requestsByPairId.containsKey(pairId) || links.findOwnerConnection(pairId) == null) && !pairs.isEmpty()) {
            pairId = pairs.get(environment.getRandom().nextInt(pairs.size())).pairId();
        }
        if (links.findOwnerConnection(pairId) != null && !requestsByPairId.containsKey(pairId)) {
            requestsByPairId.put(
                    pairId, new Request(links.getConfirmations(pairId).requestConfirmation(), nowNanos));
        }
        requestedNanos = nowNanos;
        if (!retryScheduled) {
            retryScheduled = true;
            environment.schedule(RETRY_NANOS, () -> retryScheduled = false); // Pollers run after each timer.
        }
    }
}
