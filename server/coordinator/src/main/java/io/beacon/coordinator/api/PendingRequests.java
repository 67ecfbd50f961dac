package io.beacon.coordinator.api;

import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.AdminException.Kind;
import io.beacon.coordinator.admin.AdminMessages.Acknowledgement;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admin requests that wait for the journal or for a partition. Each ends by its timeout or with the leader's term. */
public final class PendingRequests {
    static final long TIMEOUT_MILLIS = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(PendingRequests.class);
    private static final int MAX_REQUEST_COUNT = 1_024;

    private record Request(CompletableFuture<?> result, String description, long startNanos) {}

    private final RunClock clock;
    private final List<Request> requests = new ArrayList<>();

    public PendingRequests(RunClock clock) {
        this.clock = clock;
    }

    /** description says what the request waits for. Call it before changing any state, because it may throw. */
    public <T> CompletableFuture<T> addRequest(String description) {
        if (requests.size() >= MAX_REQUEST_COUNT
                && !requests.removeIf(request -> request.result().isDone())) {
            throw new AdminException(Kind.UNAVAILABLE, "too many pending requests: requestCount=" + requests.size());
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        requests.add(new Request(result, description, clock.getNanos()));
        return result;
    }

    public static void acknowledgeRequest(CompletableFuture<Acknowledgement> result, String message) {
        LOG.info("admin request applied: {}", message);
        result.complete(new Acknowledgement(message));
    }

    public void expireRequests() {
        failRequests(TIMEOUT_MILLIS, "timed out after " + TIMEOUT_MILLIS + " ms");
    }

    public void failAllRequests() {
        failRequests(0, "the coordinator lost its leadership");
    }

    private void failRequests(long minAgeMillis, String cause) {
        for (Request request : List.copyOf(requests)) {
            if (clock.hasElapsed(request.startNanos(), minAgeMillis)) {
                request.result()
                        .completeExceptionally(new AdminException(
                                Kind.TIMEOUT,
                                cause + " while waiting for " + request.description()
                                        + "; the request may still take effect"));
            }
        }
        requests.removeIf(request -> request.result().isDone());
    }
}
