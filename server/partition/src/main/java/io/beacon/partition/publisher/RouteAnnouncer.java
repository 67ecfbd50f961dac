package io.beacon.partition.publisher;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFrames;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CatalogVersionEncoder;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscriptionRejectedEncoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.protocol.codec.TakeoverReplayEncoder;
import io.beacon.runtime.Connection;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Remembers the newest route of each pair that this partition has held, and tells gateways and feeds about it. */
public final class RouteAnnouncer {
    private record KnownRoute(int partitionId, long epoch, long historyGeneration, long openRevision) {}

    private record Consumer(Connection connection, int gatewayId) {}

    private static final KnownRoute UNKNOWN = new KnownRoute(-1, Epochs.NONE, 0, 0);

    private final Int2ObjectHashMap<KnownRoute> routes = new Int2ObjectHashMap<>();
    private final List<Consumer> consumers = new ArrayList<>();
    private final MessageBuffer message = new MessageBuffer();
    private final RouteEncoder routeEncoder = new RouteEncoder();
    private final SubscriptionRejectedEncoder rejectionEncoder = new SubscriptionRejectedEncoder();

    private final int gatewayLossMillis;
    private @Nullable AccessLists accessLists;
    private Catalog catalog = Catalog.EMPTY;
    private @Nullable CatalogFrames catalogFrames;
    private int roundRouteCount;

    public RouteAnnouncer(int gatewayLossMillis) {
        this.gatewayLossMillis = gatewayLossMillis;
    }

    public void addConsumer(Connection connection, int gatewayId) {
        consumers.add(new Consumer(connection, gatewayId));
        sendCatalogVersion(connection);
        if (accessLists != null) {
            accessLists.sendUpdate(connection, message);
        }
    }

    /** Equal lists of a new revision are sent too, because a consumer may hold a revision that this partition missed. */
    public void announceAccessLists(AccessLists lists) {
        if (accessLists == null || accessLists.revision() != lists.revision() || !accessLists.hasSameContent(lists)) {
            consumers.forEach(consumer -> lists.sendUpdate(consumer.connection(), message));
        }
        accessLists = lists;
    }

    /** The announcement precedes every later outcome, so a gateway learns of a new pair before it completes a later login. */
    public void announceCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        catalogFrames = null;
        consumers.forEach(consumer -> sendCatalogVersion(consumer.connection()));
    }

    private void sendCatalogVersion(Connection connection) {
        if (catalog.isCommitted()) {
            message.beginMessage(new CatalogVersionEncoder())
                    .version(catalog.version())
                    .pairCount(catalog.pairs().size());
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    public void sendCatalog(Connection connection) {
        if (catalogFrames == null) {
            catalogFrames = new CatalogFrames(catalog);
        }
        catalogFrames.sendTo(connection);
    }

    public void removeConsumer(Connection connection) {
        consumers.removeIf(consumer -> consumer.connection() == connection);
    }

    public int getConsumerCount() {
        return consumers.size();
    }

    public List<Connection> listFeedConnections() {
        return consumers.stream()
                .filter(consumer -> consumer.gatewayId() == Records.NO_GATEWAY_ID)
                .map(Consumer::connection)
                .toList();
    }

    public boolean isGatewayConnected(int gatewayId) {
        for (int index = 0; index < consumers.size(); index++) {
            if (consumers.get(index).gatewayId() == gatewayId) {
                return true;
            }
        }
        return false;
    }

    /** Sends the route to every consumer, unless a newer one is known. historyGeneration and openRevision are those of Route. */
    public void announceRoute(int pairId, int partitionId, long epoch, long historyGeneration, long openRevision) {
        KnownRoute known = getRoute(pairId);
        if (epoch < known.epoch() && historyGeneration <= known.historyGeneration()) {
            return;
        }
        routes.put(pairId, new KnownRoute(partitionId, epoch, historyGeneration, openRevision));
        for (int index = 0; index < consumers.size(); index++) {
            sendRoute(consumers.get(index).connection(), pairId);
        }
        if (++roundRouteCount == 1) {
            flushConsumers();
        }
    }

    /** Writes the routes after the round's first one together. */
    public void finishRound() {
        if (roundRouteCount > 1) {
            flushConsumers();
        }
        roundRouteCount = 0;
    }

    /** Commands wait for a route, so it ignores the write budget. */
    private void flushConsumers() {
        for (int index = 0; index < consumers.size(); index++) {
            consumers.get(index).connection().flush();
        }
    }

    /** Tells the feeds that they need not replay the pair's journal too. */
    public void announceTakeoverReplay(int pairId) {
        message.beginMessage(new TakeoverReplayEncoder()).pairId(pairId);
        for (Consumer consumer : consumers) {
            if (consumer.gatewayId() == 0) {
                consumer.connection().send(message.getBuffer(), message.getLength());
            }
        }
    }

    public void sendRoute(Connection connection, int pairId) {
        KnownRoute route = getRoute(pairId);
        message.beginMessage(routeEncoder)
                .pairId(pairId)
                .partitionId(route.partitionId())
                .epoch(route.epoch())
                .historyGeneration(route.historyGeneration())
                .gatewayLossMillis(gatewayLossMillis)
                .openRevision(route.openRevision());
        connection.send(message.getBuffer(), message.getLength());
    }

    public void rejectSubscription(
            Connection connection,
            int pairId,
            int subscriptionId,
            SubscriptionRejection reason,
            long firstRetainedSequence) {
        KnownRoute route = getRoute(pairId);
        message.beginMessage(rejectionEncoder)
                .pairId(pairId)
                .subscriptionId(subscriptionId)
                .reason(reason)
                .partitionId(route.partitionId())
                .epoch(route.epoch())
                .historyGeneration(route.historyGeneration())
                .firstRetainedSequence(firstRetainedSequence);
        connection.send(message.getBuffer(), message.getLength());
    }

    private KnownRoute getRoute(int pairId) {
        return routes.getOrDefault(pairId, UNKNOWN);
    }
}
