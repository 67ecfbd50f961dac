package io.beacon.routing;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.cluster.Member;
import io.beacon.cluster.OpenedAuctions;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.CatalogVersionDecoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OwnerConfirmedDecoder;
import io.beacon.protocol.codec.OwnerHeartbeatDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.TakeoverReplayDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The connections of a gateway shard or feed to every partition. All of them stay open, so a cutover needs no connection
 * set-up. Used on the environment's thread.
 */
public final class PartitionLinks {
    public interface OwnerHeartbeatListener {
        /**
         * Every active subscription to the partition was complete at most maxAgeNanos ago, except those of the stalled journal groups
         * and pairs. Only regular pings keep maxAgeNanos low.
         */
        void onOwnerHeartbeat(int partitionId, long maxAgeNanos, IntHashSet stalledGroups, IntHashSet stalledPairIds);
    }

    /** Observes every frame from a partition, as evidence that it runs. */
    public interface FrameListener {
        void onFrame(int partitionId, boolean pingResponse);
    }

    public static final int NO_FEED_INDEX = -1;

    private final Environment environment;
    private final Connector connector;
    private final PartitionLink.Hello hello;
    private final OwnerLinks owners = new OwnerLinks();
    private final Int2ObjectHashMap<PartitionLink> linksByPartitionId = owners.linksByPartitionId;
    private final OwnerRequests requests;
    private final SubscriptionTable subscriptions;
    private final PartitionLink.Listener linkEvents = new LinkEvents();
    private final IntHashSet replayedPairIds = new IntHashSet();
    private final List<FrameListener> frameListeners = new ArrayList<>();
    private final CatalogAnnouncements announcements = new CatalogAnnouncements();

    /** The median over the partitions excludes the queue of a slow one, whose credits must not grow with that queue. */
    private long medianRoundTripNanos;

    private int gatewayLossMillis = Integer.MAX_VALUE;
    private volatile AccessLists accessLists;
    private volatile boolean accessListsConfirmed;
    private Runnable accessListener = () -> {};
    private ConnectionHandler readHandler = (connection, buffer, offset, length) -> {};
    private OwnerHeartbeatListener ownerHeartbeatListener =
            (partitionId, maxAgeNanos, stalledGroups, stalledPairIds) -> {};

    /** Subscriptions select the outcomes that name gatewayId, or all outcomes if it is 0. */
    public PartitionLinks(Environment environment, Catalog catalog, int gatewayId) {
        this(environment, Connector.createDirect(environment), catalog, gatewayId);
    }

    public PartitionLinks(Environment environment, Connector connector, Catalog catalog, int gatewayId) {
        this(environment, connector, catalog, gatewayId, NO_FEED_INDEX);
    }

    private PartitionLinks(
            Environment environment, Connector connector, Catalog catalog, int gatewayId, int feedIndex) {
        this.environment = environment;
        this.connector = connector;
        hello = new PartitionLink.Hello(gatewayId, feedIndex);
        requests = new OwnerRequests(gatewayId);
        subscriptions = new SubscriptionTable(environment, owners, requests);
        accessLists = AccessLists.copyFromCatalog(catalog);
        updateCatalog(catalog);
        if (hello.isGateway()) {
            environment.addPoller(() -> {
                sendCommandFrames();
                return false;
            });
        }
    }

    /** Creates the links of a feed's outcome streams, which report its direct memory to every partition. */
    public static PartitionLinks createFeedLinks(Environment environment, Catalog catalog, int feedIndex) {
        return new PartitionLinks(
                environment, Connector.createDirect(environment), catalog, Records.NO_GATEWAY_ID, feedIndex);
    }

    /** Returns the newest lists of any catalog or partition. */
    public AccessLists getAccessLists() {
        return accessLists;
    }

    /** Returns null until a partition has had its turn to send newer lists than the stored ones. Thread safe. */
    public @Nullable AccessLists findConfirmedAccessLists() {
        return accessListsConfirmed ? accessLists : null;
    }

    /** The listener runs when a partition has sent newer lists. */
    public void setAccessListener(Runnable listener) {
        accessListener = listener;
    }

    /** Sets the receiver of each OutcomeBatch with a negative subscriptionId, which responds to a read on {@link #findOwnerConnection}. */
    public void setReadHandler(ConnectionHandler handler) {
        readHandler = handler;
    }

    public OpenedAuctions getOpenedAuctions() {
        return owners.routes.getOpenedAuctions();
    }

    public CatalogAnnouncements getAnnouncements() {
        return announcements;
    }

    /** A confirmation by the session registry's owner announces every pair that had an owner at the time of the request. */
    public OwnerConfirmations getConfirmations(int pairId) {
        return subscriptions.getConfirmations(pairId);
    }

    /** Tells listener, within a bounded time and possibly during this call, whether catalog is known to have every open pair. */
    public void confirmPairs(Catalog catalog, Consumer<Boolean> listener) {
        OwnerConfirmations registry = getConfirmations(Records.SESSION_REGISTRY_PAIR_ID);
        long requestId = registry.requestConfirmation();
        registry.awaitResponse(
                () -> listener.accept(registry.isConfirmed(requestId) && announcements.hasEveryPair(catalog)));
    }

    /** Connects to each partition that is new or has a new address, and disconnects from the removed ones. */
    public void updateCatalog(Catalog catalog) {
        requests.updateCatalog(catalog);
        if (catalog.version() >= accessLists.catalogVersion()) {
            accessLists = AccessLists.copyFromCatalog(catalog);
        }
        for (PartitionLink previous : List.copyOf(linksByPartitionId.values())) {
            if (catalog.findMember(Role.PARTITION, previous.partitionId) == null) {
                linksByPartitionId.remove(previous.partitionId);
                closeLink(previous);
            }
        }
        for (Member member : catalog.getMembers(Role.PARTITION)) {
            PartitionLink previous = linksByPartitionId.get(member.index());
            if (previous == null || !previous.address.equals(member.getInternalAddress())) {
                linksByPartitionId.put(
                        member.index(), new PartitionLink(environment, connector, member, hello, requests, linkEvents));
                if (previous != null) {
                    closeLink(previous);
                }
            }
        }
        if (hello.isGateway()) {
            List.copyOf(linksByPartitionId.values())
                    .forEach(link -> link.setLostRanges(catalog.keys().lostRanges()));
        }
    }

    /**
     * Follows the outcomes of a pair after cursor, across owners and connections. The listener is not called before
     * this method returns. A pair has at most one open subscription.
     */
    public PairSubscription subscribe(int pairId, long cursor, PairSubscription.Listener listener) {
        return subscriptions.addSubscription(pairId, cursor, listener);
    }

    /** Sends one frame to each partition that has new commands. Only a poller that sends commands has to call it. */
    public void sendCommandFrames() {
        requests.sendCommandFrames();
    }

    /** Returns the partitions' gateway_loss_millis, which every Route carries. */
    public int getGatewayLossMillis() {
        return gatewayLossMillis;
    }

    /** Returns whether a partition has reported progress with the replay for the pair's takeover since the last call. */
    public boolean takeTakeoverProgress(int pairId) {
        return replayedPairIds.remove(pairId);
    }

    public void setOwnerHeartbeatListener(OwnerHeartbeatListener listener) {
        ownerHeartbeatListener = listener;
    }

    public void addFrameListener(FrameListener listener) {
        frameListeners.add(listener);
    }

    /** Sends a ping, unless one is outstanding on the current connection. */
    public void pingPartition(int partitionId) {
        PartitionLink link = linksByPartitionId.get(partitionId);
        if (link != null) {
            link.sendPing();
        }
    }

    public boolean isEveryPartitionConnected() {
        return linksByPartitionId.values().stream().allMatch(PartitionLink::isConnected);
    }

    public void pingAllPartitions() {
        linksByPartitionId.values().forEach(PartitionLink::sendPing);
    }

    /** A consumer of {@link PairSubscription#checkCommitEvidence} calls this every 100 ms. */
    public void renewCommitEvidence() {
        long nowNanos = environment.getMonotonicNanos();
        long[] roundTripsNanos = linksByPartitionId.values().stream()
                .mapToLong(partition -> partition.commitEvidence.getRoundTripNanos())
                .filter(nanos -> nanos > 0)
                .sorted()
                .toArray();
        medianRoundTripNanos = roundTripsNanos.length == 0 ? 0 : roundTripsNanos[(roundTripsNanos.length - 1) / 2];
        linksByPartitionId.values().forEach(partition -> partition.commitEvidence.requestPeriodically(nowNanos));
    }

    /** Returns whether {@link PairSubscription#checkCommitEvidence} may be false on a connected partition. */
    public boolean hasCommitStall() {
        long nowNanos = environment.getMonotonicNanos();
        return linksByPartitionId.values().stream()
                .anyMatch(partition -> partition.isConnected() && partition.commitEvidence.hasStall(nowNanos));
    }

    public boolean hasCommittingPartition() {
        long nowNanos = environment.getMonotonicNanos();
        return linksByPartitionId.values().stream()
                .anyMatch(partition -> partition.commitEvidence.hasCommittingGroup(nowNanos));
    }

    /** Returns a hash of the pairs and epochs of all active and idle subscriptions. */
    public long getActiveEpochsHash() {
        return subscriptions.getActiveEpochsHash();
    }

    public @Nullable Connection findOwnerConnection(int pairId) {
        return owners.findConnection(pairId);
    }

    private void closeLink(PartitionLink link) {
        link.close();
        linkEvents.onDisconnect(link);
    }

    private final class LinkEvents implements PartitionLink.Listener {
        private final RouteDecoder routeDecoder = new RouteDecoder();
        private final OutcomeBatchDecoder batchDecoder = new OutcomeBatchDecoder();
        private final SubscriptionRejectedDecoder rejectionDecoder = new SubscriptionRejectedDecoder();

        @Override
        public void onConnect(PartitionLink link) {
            subscriptions.listSubscriptions(link.partitionId).forEach(PairSubscription::onConnect);
        }

        @Override
        public void onDisconnect(PartitionLink link) {
            announcements.removePartition(link.partitionId);
            subscriptions.listSubscriptions(link.partitionId).forEach(PairSubscription::onDisconnect);
        }

        @Override
        public void onRestoreMissed(PartitionLink link) {
            subscriptions.listSubscriptions(link.partitionId).forEach(PairSubscription::onDisconnect);
        }

        @Override
        public long getRoundTripNanos() {
            return medianRoundTripNanos;
        }

        @Override
        public void onFrame(PartitionLink link, Connection connection, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            for (int index = 0; index < frameListeners.size(); index++) {
                frameListeners.get(index).onFrame(link.partitionId, templateId == PingEncoder.TEMPLATE_ID);
            }
            switch (templateId) {
                case OutcomeRowsDecoder.TEMPLATE_ID -> subscriptions.onOutcomeRows(buffer, offset, length);
                case OutcomeBatchDecoder.TEMPLATE_ID -> onOutcomeBatch(connection, buffer, offset, length);
                case AccessUpdateDecoder.TEMPLATE_ID -> onAccessUpdate(link, buffer, offset, length);
                case CatalogVersionDecoder.TEMPLATE_ID ->
                    onCatalogVersion(link, Messages.wrapMessage(new CatalogVersionDecoder(), buffer, offset));
                case OwnerConfirmedDecoder.TEMPLATE_ID ->
                    onOwnerConfirmed(link, Messages.wrapMessage(new OwnerConfirmedDecoder(), buffer, offset));
                case PingEncoder.TEMPLATE_ID -> link.frameAge.recordPingResponse();
                case OwnerHeartbeatDecoder.TEMPLATE_ID ->
                    onOwnerHeartbeat(link, Messages.wrapMessage(new OwnerHeartbeatDecoder(), buffer, offset));
                case TakeoverReplayDecoder.TEMPLATE_ID ->
                    replayedPairIds.add(Messages.wrapMessage(new TakeoverReplayDecoder(), buffer, offset)
                            .pairId());
                case RouteDecoder.TEMPLATE_ID -> onRoute(link, Messages.wrapMessage(routeDecoder, buffer, offset));
                case SubscriptionRejectedDecoder.TEMPLATE_ID ->
                    subscriptions.onRejection(Messages.wrapMessage(rejectionDecoder, buffer, offset));
                default -> {} // A newer partition may send messages that this version does not know.
            }
        }

        private void onOutcomeBatch(Connection connection, DirectBuffer buffer, int offset, int length) {
            OutcomeBatchDecoder batch = Messages.wrapMessage(batchDecoder, buffer, offset);
            if (batch.subscriptionId() < 0) {
                readHandler.onFrame(connection, buffer, offset, length);
            } else {
                subscriptions.onOutcomeBatch(batch, buffer, offset, length);
            }
        }

        private void onOwnerHeartbeat(PartitionLink link, OwnerHeartbeatDecoder heartbeat) {
            IntHashSet stalledGroups = new IntHashSet();
            heartbeat.stalledGroups().forEach(row -> stalledGroups.add(row.journalGroup()));
            IntHashSet stalledPairIds = new IntHashSet();
            heartbeat.stalledPairs().forEach(row -> stalledPairIds.add(row.pairId()));
            ownerHeartbeatListener.onOwnerHeartbeat(
                    link.partitionId, link.frameAge.getMaxNanos(), stalledGroups, stalledPairIds);
        }

        private void onAccessUpdate(PartitionLink link, DirectBuffer buffer, int offset, int length) {
            AccessLists previous = accessLists;
            accessLists = previous.applyUpdate(buffer, offset, length);
            accessListsConfirmed = true;
            if (!accessLists.hasSameContent(previous)) {
                accessListener.run();
            }
            link.setDeniedRanges(AccessLists.decodeRanges(buffer, offset, length));
        }

        private void onCatalogVersion(PartitionLink link, CatalogVersionDecoder announcement) {
            announcements.recordAnnouncement(
                    link.partitionId, link.address, announcement.version(), announcement.pairCount());
        }

        private void onOwnerConfirmed(PartitionLink link, OwnerConfirmedDecoder response) {
            announcements.recordAnnouncement(
                    link.partitionId, link.address, response.catalogVersion(), response.pairCount());
            subscriptions.onOwnerConfirmed(link.partitionId, response);
        }

        private void onRoute(PartitionLink link, RouteDecoder route) {
            gatewayLossMillis = route.gatewayLossMillis();
            accessListsConfirmed = true;
            subscriptions.onRoute(link, route);
        }
    }
}
