package io.beacon.routing;

import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.protocol.codec.OutcomeStatusDecoder;
import io.beacon.protocol.codec.OwnerConfirmedDecoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** A consumer's subscriptions and owner confirmations, to which it passes the partitions' routes and responses. */
final class SubscriptionTable implements OutcomeRowReader.Handler {
    /** That of a ConfirmOwner for {@link RouteTable#hasClaim}. Those of {@link OwnerConfirmations} are positive. */
    private static final long CLAIM_REQUEST_ID = -1;

    private final Environment environment;
    private final OwnerLinks owners;
    private final RouteTable routes;
    private final OwnerRequests requests;
    private final Int2ObjectHashMap<PairSubscription> subscriptionsByPairId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<OwnerConfirmations> confirmationsByPairId = new Int2ObjectHashMap<>();
    private final OutcomeCodec.Decoder outcomeDecoder = new OutcomeCodec.Decoder();
    private final OutcomeRowReader outcomeRows = new OutcomeRowReader();
    private long activeEpochsHash;

    SubscriptionTable(Environment environment, OwnerLinks owners, OwnerRequests requests) {
        this.environment = environment;
        this.owners = owners;
        this.requests = requests;
        routes = owners.routes;
    }

    PairSubscription addSubscription(int pairId, long cursor, PairSubscription.Listener listener) {
        if (subscriptionsByPairId.containsKey(pairId)) {
            throw new IllegalStateException("pair already has a subscription: pairId=" + pairId);
        }
        PairSubscription subscription =
                new PairSubscription(this, owners, requests, environment, pairId, cursor, listener);
        subscriptionsByPairId.put(pairId, subscription);
        if (routes.findRoute(pairId) != null) {
            subscription.scheduleRetry(0);
        }
        return subscription;
    }

    void removeSubscription(int pairId) {
        subscriptionsByPairId.remove(pairId);
    }

    OwnerConfirmations getConfirmations(int pairId) {
        return confirmationsByPairId.computeIfAbsent(
                pairId, unused -> new OwnerConfirmations(owners, requests, environment, pairId));
    }

    long getActiveEpochsHash() {
        return activeEpochsHash;
    }

    /** Call when a subscription becomes active or idle, and with the same values when that ends. */
    void toggleActiveEpoch(int pairId, long epoch) {
        activeEpochsHash ^= new SplittableRandom(new SplittableRandom(epoch).nextLong() + pairId).nextLong();
    }

    OutcomeCodec.Decoder getOutcomeDecoder() {
        return outcomeDecoder;
    }

    void onOutcomeRows(DirectBuffer buffer, int offset, int length) {
        outcomeRows.readFrame(buffer, offset, length, this);
    }

    void onOutcomeBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length) {
        PairSubscription subscription = subscriptionsByPairId.get(batch.pairId());
        if (subscription != null) {
            subscription.onOutcomeBatch(batch, buffer, offset, length);
        }
    }

    void onOwnerConfirmed(int partitionId, OwnerConfirmedDecoder response) {
        getConfirmations(response.pairId())
                .onResponse(new OwnerConfirmations.Response(
                        response.requestId(),
                        response.lastSequence(),
                        response.timestampNanos(),
                        response.appliedSequence(),
                        response.committedSequence(),
                        environment.getMonotonicNanos()));
        if (routes.recordConfirmation(response.pairId(), partitionId)) {
            getConfirmations(response.pairId()).repeatRequest();
            PairSubscription subscription = subscriptionsByPairId.get(response.pairId());
            if (subscription != null) {
                subscription.onNewRoute();
            }
        }
    }

    void onRoute(PartitionLink sender, RouteDecoder route) {
        int partitionId = sender.partitionId;
        boolean newer = routes.recordRoute(partitionId, route);
        if (routes.hasClaim(route.pairId(), partitionId)) {
            requests.sendConfirmOwner(sender.findConnection(), route.pairId(), CLAIM_REQUEST_ID);
            return;
        }
        OwnerConfirmations confirmations = confirmationsByPairId.get(route.pairId());
        if (confirmations != null && route.partitionId() == partitionId) {
            confirmations.repeatRequest();
        }
        PairSubscription subscription = subscriptionsByPairId.get(route.pairId());
        if (subscription == null) {
            return;
        }
        if (newer) {
            subscription.onNewRoute();
        } else if (route.partitionId() == partitionId) {
            subscription.onOwnerActive(route.epoch());
        }
    }

    void onRejection(SubscriptionRejectedDecoder rejection) {
        boolean newer = routes.recordRejection(rejection);
        PairSubscription subscription = subscriptionsByPairId.get(rejection.pairId());
        if (subscription == null) {
            return;
        }
        if (newer) {
            subscription.onNewRoute();
        } else {
            subscription.onRejection(rejection);
        }
    }

    /** Returns those whose route names the partition. It is a copy, because a listener may open or close subscriptions. */
    List<PairSubscription> listSubscriptions(int partitionId) {
        List<PairSubscription> routed = new ArrayList<>();
        for (PairSubscription subscription : subscriptionsByPairId.values()) {
            RouteTable.Route route = routes.findRoute(subscription.getPairId());
            if (route != null && route.partitionId() == partitionId) {
                routed.add(subscription);
            }
        }
        return routed;
    }

    @Override
    public void onStatus(OutcomeRowDecoder row, OutcomeStatusDecoder status) {
        PairSubscription subscription = subscriptionsByPairId.get(row.pairId());
        if (subscription != null) {
            subscription.onOutcomeStatus(row, status);
        }
    }

    @Override
    public void onRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset) {
        PairSubscription subscription = subscriptionsByPairId.get(row.pairId());
        if (subscription != null) {
            subscription.onOutcomeRow(row, outcomes, offset);
        }
    }
}
