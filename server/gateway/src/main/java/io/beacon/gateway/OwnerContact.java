package io.beacon.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.network.TransportTimeouts;

/**
 * Mirrors the timeouts with which a pair's owner declares this shard lost. The owner's notice cannot cross the fault that
 * caused it, so the shard ends the affected cancel-on-disconnect logins itself.
 */
final class OwnerContact {
    private final PartitionLinks links;
    private final PairSubscription subscription;
    private final PeerLiveness connection;
    private long lastSubscribedNanos;

    private boolean lost;

    /** The successive ticks at which {@link PeerGateways} found no subscription, and found this gateway to be the cause. */
    long detachedTickCount;

    long localFaultTickCount;

    /** Whether {@link PeerGateways} found that the pair may have outcomes which do not reach this gateway. */
    boolean missingOutcomes;

    private long lastCursor;
    private long lastOutcomeNanos;

    OwnerContact(PartitionLinks links, PairSubscription subscription, RunClock clock, long nowNanos) {
        this.links = links;
        connection = new PeerLiveness(clock);
        this.subscription = subscription;
        lastSubscribedNanos = nowNanos;
    }

    /** Returns whether, at the last tick, the owner may have journaled GATEWAY_LOST. */
    boolean isLost() {
        return lost;
    }

    boolean isActive() {
        return subscription.isActive();
    }

    long getEpoch() {
        return subscription.getEpoch();
    }

    boolean isConnected() {
        return subscription.isOwnerConnected();
    }

    void recordBatch(long nowNanos) {
        if (subscription.getCursor() != lastCursor) {
            lastCursor = subscription.getCursor();
            lastOutcomeNanos = nowNanos;
        }
    }

    /** Returns the time since the cursor last advanced. */
    long getIdleNanos(long nowNanos) {
        return nowNanos - lastOutcomeNanos;
    }

    boolean isHealthy() {
        return (isActive() || subscription.isIdle())
                && !lost
                && !connection.isWaiting()
                && detachedTickCount == 0
                && localFaultTickCount == 0;
    }

    /** A healthy channel gets no {@link #onTick}. Call this when it needs them again, with the time of the last tick. */
    void resumeTicks(long lastTickNanos) {
        lastSubscribedNanos = Math.max(lastSubscribedNanos, lastTickNanos);
    }

    /** Returns whether the pair has no subscription, and none is pending or catching up. */
    boolean isDetached() {
        return !subscription.isSubscribed() && !(subscription.isRecovering() && isConnected());
    }

    /** Runs every {@link SessionManager#TICK_MILLIS}. A pause of this process counts as time without a subscription. */
    void onTick(long nowNanos) {
        long timeoutNanos = MILLISECONDS.toNanos(links.getGatewayLossMillis());
        if (subscription.isOwnerConnected()) {
            connection.cancelRequest();
        } else {
            connection.recordRequest();
        }
        lost = connection.getWaitNanos() >= timeoutNanos
                || nowNanos - lastSubscribedNanos - TransportTimeouts.SILENCE_TIMEOUT_NANOS >= timeoutNanos;
        if (subscription.isSubscribed()) {
            lastSubscribedNanos = nowNanos;
        }
    }
}
