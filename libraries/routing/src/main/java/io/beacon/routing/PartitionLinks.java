package io.beacon.routing;

import io.beacon.protocol.codec.OutcomeRowsDecoder;
import io.beacon.protocol.codec.OutcomeRowDecoder;
import io.beacon.routing.rows.OutcomeRowReader;
import io.beacon.routing.rows.OpenFrames;
import io.beacon.routing.rows.LegacyCommandBatches;
import io.beacon.routing.rows.CommandRowWriter;
import io.beacon.routing.rows.CommandRow;
import io.beacon.cluster.Feature;
import io.beacon.cluster.AccessLists;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.cluster.KeyState;
import io.beacon.cluster.Member;
import io.beacon.cluster.OpenedAuctions;
import io.beacon.cluster.Role;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.AccessUpdateDecoder;
import io.beacon.protocol.codec.CatalogVersionDecoder;
import io.beacon.protocol.codec.CommandBatchEncoder;
import io.beacon.protocol.codec.CommitStatusDecoder;
import io.beacon.protocol.codec.CommitStatusRequestEncoder;
import io.beacon.protocol.codec.ConfirmOwnerEncoder;
import io.beacon.protocol.codec.ConsumerHelloEncoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.OwnerConfirmedDecoder;
import io.beacon.protocol.codec.OwnerHeartbeatDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ReadGatewayOutcomesEncoder;
import io.beacon.protocol.codec.RouteDecoder;
import io.beacon.protocol.codec.SubscribeEncoder;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.protocol.codec.TakeoverReplayDecoder;
import io.beacon.protocol.codec.UnsubscribeEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Connector;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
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

    /** That of a ConfirmOwner for {@link RouteTable#hasClaim}. Those of {@link OwnerConfirmations} are positive. */
    private static final long CLAIM_REQUEST_ID = -1;

    private final Environment environment;
    private final Connector connector;
    private final int gatewayId;
    private final int feedIndex;
    private final Int2ObjectHashMap<PartitionLink> linksByPartitionId = new Int2ObjectHashMap<>();
    private final RouteTable routes = new RouteTable();
    private final Int2ObjectHashMap<PairSubscription> subscriptionsByPairId = new Int2ObjectHashMap<>();

    private final IntHashSet replayedPairIds = new IntHashSet();
    private final MessageBuffer message = new MessageBuffer();
    private final SubscribeEncoder subscribeEncoder = new SubscribeEncoder();
    private final OpenFrames openFrames = new OpenFrames();
    private final CommandRow commandRow = new CommandRow();
    private final OutcomeRowReader outcomeRows = new OutcomeRowReader();
    private final OutcomeRowReader.Handler outcomeRowHandler = this::onOutcomeRow;
    private final EntryCodec entryCodec = new EntryCodec();
    private final PingEncoder pingEncoder = new PingEncoder();

    /** The median over the partitions excludes the queue of a slow one, whose credits must not grow with that queue. */
    private long medianRoundTripNanos;

    private final RouteDecoder routeDecoder = new RouteDecoder();
    private final OutcomeBatchDecoder outcomeBatchDecoder = new OutcomeBatchDecoder();
    private final SubscriptionRejectedDecoder rejectionDecoder = new SubscriptionRejectedDecoder();
    private final OutcomeCodec.Decoder outcomeDecoder = new OutcomeCodec.Decoder();
    private OwnerHeartbeatListener ownerHeartbeatListener =
            (partitionId, maxAgeNanos, stalledGroups, stalledPairIds) -> {};
    private boolean rowsEnabled;
    private int lastSubscriptionId;
    private long activeEpochsHash;

    private int gatewayLossMillis = Integer.MAX_VALUE;
    private final List<FrameListener> frameListeners = new ArrayList<>();
    private final CatalogAnnouncements announcements = new CatalogAnnouncements();
    private final Int2ObjectHashMap<OwnerConfirmations> confirmationsByPairId = new Int2ObjectHashMap<>();
    private volatile AccessLists accessLists;
    private volatile boolean accessListsConfirmed;
    /** Is empty unless these links send commands. */
    private List<KeyState.LostRange> lostRanges = List.of();

    private Runnable accessListener = () -> {};
    private ConnectionHandler readHandler = (connection, buffer, offset, length) -> {};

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
        this.gatewayId = gatewayId;
        this.feedIndex = feedIndex;
        accessLists = AccessLists.copyFromCatalog(catalog);
        updateCatalog(catalog);
        if (gatewayId != Records.NO_GATEWAY_ID) {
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
        return routes.getOpenedAuctions();
    }

    public CatalogAnnouncements getAnnouncements() {
        return announcements;
    }

    /** A confirmation by the session registry's owner announces every pair that had an owner at the time of the request. */
    public OwnerConfirmations getConfirmations(int pairId) {
        return confirmationsByPairId.computeIfAbsent(
                pairId, unused -> new OwnerConfirmations(this, environment, pairId));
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
        rowsEnabled = catalog.isEnabled(Feature.LINK_ROWS);
        if (catalog.version() >= accessLists.catalogVersion()) {
            accessLists = AccessLists.copyFromCatalog(catalog);
        }
        for (PartitionLink previous : List.copyOf(linksByPartitionId.values())) {
            if (catalog.findMember(Role.PARTITION, previous.partitionId) == null) {
                linksByPartitionId.remove(previous.partitionId);
                previous.link.close();
                previous.notifyDisconnect();
            }
        }
        for (Member member : catalog.getMembers(Role.PARTITION)) {
            PartitionLink previous = linksByPartitionId.get(member.index());
            if (previous == null || !previous.address.equals(member.getInternalAddress())) {
                linksByPartitionId.put(member.index(), new PartitionLink(member.index(), member.getInternalAddress()));
                if (previous != null) {
                    previous.link.close();
                    previous.notifyDisconnect();
                }
            }
        }
        if (gatewayId != Records.NO_GATEWAY_ID) {
            lostRanges = catalog.keys().lostRanges();
            List.copyOf(linksByPartitionId.values()).forEach(PartitionLink::checkRestores);
        }
    }

    /**
     * Follows the outcomes of a pair after cursor, across owners and connections. The listener is not called before
     * this method returns. A pair has at most one open subscription.
     */
    public PairSubscription subscribe(int pairId, long cursor, PairSubscription.Listener listener) {
        if (subscriptionsByPairId.containsKey(pairId)) {
            throw new IllegalStateException("pair already has a subscription: pairId=" + pairId);
        }
        PairSubscription subscription = new PairSubscription(this, environment, pairId, cursor, listener);
        subscriptionsByPairId.put(pairId, subscription);
        if (routes.findRoute(pairId) != null) {
            subscription.scheduleRetry(0);
        }
        return subscription;
    }

    /** Sends one frame to each partition that has new commands. Only a poller that sends commands has to call it. */
    public void sendCommandFrames() {
        openFrames.sendFrames();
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
        return linksByPartitionId.values().stream().allMatch(partition -> partition.link.getConnection() != null);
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
                .anyMatch(partition ->
                        partition.link.getConnection() != null && partition.commitEvidence.hasStall(nowNanos));
    }

    public boolean hasCommittingPartition() {
        long nowNanos = environment.getMonotonicNanos();
        return linksByPartitionId.values().stream()
                .anyMatch(partition -> partition.commitEvidence.hasCommittingGroup(nowNanos));
    }

    /** Returns a hash of the pairs and epochs of all active and idle subscriptions. */
    public long getActiveEpochsHash() {
        return activeEpochsHash;
    }

    /** Call when a subscription becomes active or idle, and with the same values when that ends. */
    void toggleActiveEpoch(int pairId, long epoch) {
        activeEpochsHash ^= new SplittableRandom(new SplittableRandom(epoch).nextLong() + pairId).nextLong();
    }

    /** Requires a link to partitionId. */
    CommitEvidence getCommitEvidence(int partitionId) {
        return Objects.requireNonNull(linksByPartitionId.get(partitionId)).commitEvidence;
    }

    void removeSubscription(int pairId) {
        subscriptionsByPairId.remove(pairId);
    }

    RouteTable.@Nullable Route findRoute(int pairId) {
        return routes.findRoute(pairId);
    }

    /** A partition that has missed a restore counts as disconnected, because it would fill the orders of lost keys. */
    @Nullable
    CommandRowWriter findConnection(int partitionId) {
        PartitionLink link = linksByPartitionId.get(partitionId);
        return link == null || link.restoreMissed ? null : link.writer;
    }

    public @Nullable Connection findOwnerConnection(int pairId) {
        RouteTable.Route route = findRoute(pairId);
        return route == null ? null : findConnection(route.partitionId());
    }

    void sendConfirmOwner(int pairId, long requestId) {
        sendConfirmOwner(findOwnerConnection(pairId), pairId, requestId);
    }

    private void sendConfirmOwner(@Nullable Connection connection, int pairId, long requestId) {
        if (connection != null) {
            message.beginMessage(new ConfirmOwnerEncoder()).pairId(pairId).requestId(requestId);
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    /** Returns the new subscriptionId, which is never 0. */
    int sendSubscribe(Connection connection, int pairId, long epoch, long cursor, EntryMark cursorEntry) {
        lastSubscriptionId = lastSubscriptionId == Integer.MAX_VALUE ? 1 : lastSubscriptionId + 1;
        message.beginMessage(subscribeEncoder)
                .pairId(pairId)
                .subscriptionId(lastSubscriptionId)
                .epoch(epoch)
                .cursor(cursor)
                .entrySequence(cursorEntry.sequence())
                .entryTimestampNanos(cursorEntry.timestampNanos())
                .gatewayId(gatewayId);
        connection.send(message.getBuffer(), message.getLength());
        return lastSubscriptionId;
    }

    OutcomeCodec.Decoder getOutcomeDecoder() {
        return outcomeDecoder;
    }

    void sendUnsubscribe(Connection connection, int pairId) {
        message.beginMessage(new UnsubscribeEncoder()).pairId(pairId);
        connection.send(message.getBuffer(), message.getLength());
    }

    void sendOutcomeRead(Connection connection, int pairId, int requestId, long cursor) {
        message.beginMessage(new ReadGatewayOutcomesEncoder())
                .pairId(pairId)
                .requestId(requestId)
                .gatewayId(gatewayId)
                .cursor(cursor);
        connection.send(message.getBuffer(), message.getLength());
    }

    /** Returns the row that {@link #sendCommandRow} sends. */
    CommandRow getCommandRow() {
        return commandRow;
    }

    void sendCommandRow(CommandRowWriter connection, long epoch) {
        if (rowsEnabled) {
            connection.addRow(commandRow);
        } else {
            LegacyCommandBatches.sendBatch(connection, message, entryCodec, commandRow, epoch);
        }
    }

    private void onOutcomeRow(OutcomeRowDecoder row, DirectBuffer outcomes, int offset) {
        PairSubscription subscription = subscriptionsByPairId.get(row.pairId());
        if (subscription != null) {
            subscription.onOutcomeRow(row, outcomes, offset);
        }
    }

    private final class PartitionLink implements ConnectionHandler {
        private final int partitionId;
        private final Address address;
        private final Link link;
        private final CommitEvidence commitEvidence =
                new CommitEvidence(environment.getMonotonicNanos(), this::requestCommitStatus);
        private final FrameAge frameAge = new FrameAge(environment);
        /** Those of the last AccessUpdate on the current connection. */
        private List<KeyState.SessionIdRange> deniedRanges = List.of();

        private boolean restoreMissed;

        /** Wraps the open connection. */
        private @Nullable CommandRowWriter writer;

        PartitionLink(int partitionId, Address address) {
            this.partitionId = partitionId;
            this.address = address;
            link = new Link(environment, connector, address, this);
        }

        @Override
        public void onOpen(Connection connection) {
            writer = new CommandRowWriter(connection, openFrames, entryCodec);
            frameAge.recordOpen();
            deniedRanges = List.of();
            restoreMissed = !lostRanges.isEmpty();
            message.beginMessage(new ConsumerHelloEncoder())
                    .gatewayId(gatewayId)
                    .feedIndex(feedIndex)
                    .directMemoryBytes(environment.getDirectMemoryLimitBytes());
            connection.send(message.getBuffer(), message.getLength());
            if (gatewayId != Records.NO_GATEWAY_ID) {
                commitEvidence.onConnect(environment.getMonotonicNanos());
            }
            for (PairSubscription subscription : getRoutedSubscriptions()) {
                subscription.onConnect();
            }
        }

        @Override
        public void onClose(Connection connection) {
            writer = null;
            notifyDisconnect();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == CommitStatusDecoder.TEMPLATE_ID && gatewayId == Records.NO_GATEWAY_ID) {
                frameAge.recordPingResponse();
                return;
            }
            if (templateId == CommitStatusDecoder.TEMPLATE_ID) {
                // The frame listeners time single pings, and these pipelined responses would hide a link's delay from
                // them.
                commitEvidence.recordStatus(
                        Messages.wrapMessage(new CommitStatusDecoder(), buffer, offset),
                        environment.getMonotonicNanos());
                return;
            }
            for (int index = 0; index < frameListeners.size(); index++) {
                frameListeners.get(index).onFrame(partitionId, templateId == PingEncoder.TEMPLATE_ID);
            }
            switch (templateId) {
                case OutcomeRowsDecoder.TEMPLATE_ID -> outcomeRows.readFrame(buffer, offset, length, outcomeRowHandler);
                case OutcomeBatchDecoder.TEMPLATE_ID -> onOutcomeBatch(connection, buffer, offset, length);
                case AccessUpdateDecoder.TEMPLATE_ID -> onAccessUpdate(buffer, offset, length);
                case CatalogVersionDecoder.TEMPLATE_ID ->
                    onCatalogVersion(Messages.wrapMessage(new CatalogVersionDecoder(), buffer, offset));
                case OwnerConfirmedDecoder.TEMPLATE_ID ->
                    onOwnerConfirmed(Messages.wrapMessage(new OwnerConfirmedDecoder(), buffer, offset));
                case PingEncoder.TEMPLATE_ID -> frameAge.recordPingResponse();
                case OwnerHeartbeatDecoder.TEMPLATE_ID ->
                    onOwnerHeartbeat(Messages.wrapMessage(new OwnerHeartbeatDecoder(), buffer, offset));

                case TakeoverReplayDecoder.TEMPLATE_ID ->
                    replayedPairIds.add(Messages.wrapMessage(new TakeoverReplayDecoder(), buffer, offset)
                            .pairId());
                case RouteDecoder.TEMPLATE_ID -> onRoute(Messages.wrapMessage(routeDecoder, buffer, offset));
                case SubscriptionRejectedDecoder.TEMPLATE_ID ->
                    onRejection(Messages.wrapMessage(rejectionDecoder, buffer, offset));
                default -> {} // A newer partition may send messages that this version does not know.
            }
        }

        private void onOutcomeBatch(Connection connection, DirectBuffer buffer, int offset, int length) {
            OutcomeBatchDecoder batch = Messages.wrapMessage(outcomeBatchDecoder, buffer, offset);
            PairSubscription subscription = subscriptionsByPairId.get(batch.pairId());
            if (batch.subscriptionId() < 0) {
                readHandler.onFrame(connection, buffer, offset, length);
            } else if (subscription != null) {
                subscription.onOutcomeBatch(batch, buffer, offset, length);
            }
        }

        private void onOwnerHeartbeat(OwnerHeartbeatDecoder heartbeat) {
            IntHashSet stalledGroups = new IntHashSet();
            heartbeat.stalledGroups().forEach(row -> stalledGroups.add(row.journalGroup()));
            IntHashSet stalledPairIds = new IntHashSet();
            heartbeat.stalledPairs().forEach(row -> stalledPairIds.add(row.pairId()));
            ownerHeartbeatListener.onOwnerHeartbeat(partitionId, frameAge.getMaxNanos(), stalledGroups, stalledPairIds);
        }

        private void requestCommitStatus() {
            message.beginMessage(new CommitStatusRequestEncoder()).roundTripNanos(medianRoundTripNanos);
            sendMessage();
        }

        /** A feed requests the commit status instead, because release 0.4.0 counts each Ping as one of a gateway. */
        private void sendPing() {
            if (!frameAge.tryStartPing()) {
                return;
            }
            if (gatewayId == Records.NO_GATEWAY_ID) {
                requestCommitStatus();
            } else {
                message.beginMessage(pingEncoder);
                sendMessage();
            }
        }

        private void sendMessage() {
            if (writer != null) {
                writer.send(message.getBuffer(), message.getLength());
            }
        }

        private void onAccessUpdate(DirectBuffer buffer, int offset, int length) {
            AccessLists previous = accessLists;
            accessLists = previous.applyUpdate(buffer, offset, length);
            accessListsConfirmed = true;
            if (!accessLists.hasSameContent(previous)) {
                accessListener.run();
            }
            deniedRanges = AccessLists.decodeRanges(buffer, offset, length);
            checkRestores();
        }

        private void checkRestores() {
            boolean missed = !lostRanges.stream().allMatch(range -> deniedRanges.contains(range.sessionIds()));
            if (missed != restoreMissed) {
                restoreMissed = missed;
                getRoutedSubscriptions().forEach(missed ? PairSubscription::onDisconnect : PairSubscription::onConnect);
            }
        }

        private void onCatalogVersion(CatalogVersionDecoder announcement) {
            announcements.recordAnnouncement(partitionId, address, announcement.version(), announcement.pairCount());
        }

        private void onOwnerConfirmed(OwnerConfirmedDecoder response) {
            announcements.recordAnnouncement(partitionId, address, response.catalogVersion(), response.pairCount());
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

        private void onRoute(RouteDecoder route) {
            gatewayLossMillis = route.gatewayLossMillis();
            accessListsConfirmed = true;
            boolean newer = routes.recordRoute(partitionId, route);
            if (routes.hasClaim(route.pairId(), partitionId)) {
                sendConfirmOwner(writer, route.pairId(), CLAIM_REQUEST_ID);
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

        private void onRejection(SubscriptionRejectedDecoder rejection) {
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

        private void notifyDisconnect() {
            announcements.removePartition(partitionId);
            for (PairSubscription subscription : getRoutedSubscriptions()) {
                subscription.onDisconnect();
            }
        }

        /** Returns a copy, because a listener may open or close subscriptions. */
        private List<PairSubscription> getRoutedSubscriptions() {
            List<PairSubscription> routed = new ArrayList<>();
            for (PairSubscription subscription : subscriptionsByPairId.values()) {
                RouteTable.Route route = findRoute(subscription.getPairId());
                if (route != null && route.partitionId() == partitionId) {
                    routed.add(subscription);
                }
            }
            return routed;
        }
    }
}
