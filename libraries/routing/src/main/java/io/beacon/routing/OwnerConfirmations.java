package io.beacon.routing;

import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's linearizable reads from one pair's owner: a response comes from a partition that was still the owner after the
 * request. One request is in flight, and all callers meanwhile share the next. Used on the environment's thread.
 */
public final class OwnerConfirmations {
    /** The fields of OwnerConfirmed. arrivalNanos is on the consumer's monotonic clock. From release 0.4.0, the entries' sequences are negative. */
    public record Response(
            long requestId,
            long lastSequence,
            long timestampNanos,
            long appliedSequence,
            long committedSequence,
            long arrivalNanos) {}

    private record Waiter(long requestId, Runnable task) {}

    private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final OwnerLinks owners;
    private final OwnerRequests requests;
    private final Environment environment;
    private final int pairId;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private @Nullable Response response;
    private Environment.@Nullable Cancellable timer;
    private long sentRequestId;
    private long requiredRequestId;
    private boolean overdue;

    OwnerConfirmations(OwnerLinks owners, OwnerRequests requests, Environment environment, int pairId) {
        this.owners = owners;
        this.requests = requests;
        this.environment = environment;
        this.pairId = pairId;
    }

    /** Returns the positive requestId of a request that is sent during or after this call, and repeated until an owner responds. */
    public long requestConfirmation() {
        requiredRequestId = sentRequestId + 1;
        if (timer == null) {
            startRequest();
        }
        return requiredRequestId;
    }

    /** Returns the newest response, unless it is older than the request. */
    public @Nullable Response findResponse(long requestId) {
        return response != null && response.requestId() >= requestId ? response : null;
    }

    public boolean isConfirmed(long requestId) {
        return findResponse(requestId) != null;
    }

    /** Returns whether the first request is neither confirmed nor overdue. The link to the owner may still be connecting then. */
    public boolean isFirstRequestPending() {
        return timer != null && response == null && !overdue;
    }

    /**
     * Runs task once the newest request is confirmed, or the owner is overdue or not connected. That may be during this call.
     */
    public void awaitResponse(Runnable task) {
        waiters.addLast(new Waiter(requiredRequestId, task));
        runWaiters();
    }

    void onResponse(Response received) {
        if (timer == null || received.requestId() != sentRequestId) {
            return;
        }
        response = received;
        overdue = false;
        timer.cancel();
        timer = null;
        if (requiredRequestId > sentRequestId) {
            startRequest();
        }
        runWaiters();
    }

    void repeatRequest() {
        if (timer != null) {
            requests.sendConfirmOwner(owners.findConnection(pairId), pairId, sentRequestId);
        }
    }

    private void startRequest() {
        sentRequestId++;
        timer = environment.schedule(TIMEOUT_NANOS, () -> {
            overdue = true;
            runWaiters();
        });
        repeatRequest();
    }

    private void runWaiters() {
        while (!waiters.isEmpty()
                && (overdue || isConfirmed(waiters.getFirst().requestId()) || owners.findConnection(pairId) == null)) {
            waiters.removeFirst().task().run();
        }
    }
}
