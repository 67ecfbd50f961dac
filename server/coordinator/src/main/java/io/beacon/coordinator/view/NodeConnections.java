package io.beacon.coordinator.view;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFrames;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.cluster.StallSummary;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.catalog.CatalogDistributor;
import io.beacon.coordinator.detection.PartitionPings;
import io.beacon.coordinator.health.ObservedDelays;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CatalogFragmentDecoder;
import io.beacon.protocol.codec.CatalogUpdateDecoder;
import io.beacon.protocol.codec.CommittedEntryDecoder;
import io.beacon.protocol.codec.DelayReportDecoder;
import io.beacon.protocol.codec.DisconnectedGatewaysDecoder;
import io.beacon.protocol.codec.GatewayTrafficDecoder;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.protocol.codec.LeaderStatusDecoder;
import io.beacon.protocol.codec.LossAcceptedDecoder;
import io.beacon.protocol.codec.LossEvidenceDecoder;
import io.beacon.protocol.codec.MigrationStatusDecoder;
import io.beacon.protocol.codec.NodeHeartbeatDecoder;
import io.beacon.protocol.codec.PairFailureDecoder;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import io.beacon.protocol.codec.PeerReportDecoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.ProbeResponseDecoder;
import io.beacon.protocol.codec.RelayedLeaderHeartbeatEncoder;
import io.beacon.protocol.codec.StallReportDecoder;
import io.beacon.protocol.codec.UnlistedRevocationsDecoder;
import io.beacon.protocol.codec.WaitingPairsDecoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.RunClock;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Receives the nodes' reports, and exchanges the catalog with them. */
public final class NodeConnections {
    private static final Logger LOG = LoggerFactory.getLogger(NodeConnections.class);
    private static final long CATALOG_REQUEST_INTERVAL_MILLIS = 100;
    private static final long LEADER_HEARTBEAT_INTERVAL_MILLIS = 150;

    /** A follower leaves a new version to the leader for this long, so that a node rarely receives it several times. */
    private static final long FOLLOWER_CATALOG_DELAY_MILLIS = 500;

    private final CoordinatorContext context;
    private final BooleanSupplier leading;
    private final Runnable onChange;
    private final NodeHeartbeatDecoder heartbeat = new NodeHeartbeatDecoder();
    private final PartitionLoadDecoder load = new PartitionLoadDecoder();
    private final MigrationStatusDecoder migrationStatus = new MigrationStatusDecoder();
    private final GatewayTrafficDecoder traffic = new GatewayTrafficDecoder();
    private final PeerReportDecoder peerReport = new PeerReportDecoder();
    private final CatalogDistributor distributor;
    private final CoordinatorAddresses coordinatorAddresses = new CoordinatorAddresses();
    private final BooleanSupplier catalogConfirmed;
    private final MessageBuffer leaderMessage = new MessageBuffer();
    private final MessageBuffer pingMessage = new MessageBuffer();
    /** The open connections of members. */
    private final Set<Handler> memberHandlers = new LinkedHashSet<>();

    private long acceptedCount;
    private long catalogRequestNanos = RunClock.NEVER;

    /** onChange runs after an event that the leader should act on before its next tick. */
    public NodeConnections(
            CoordinatorContext context, BooleanSupplier leading, BooleanSupplier catalogConfirmed, Runnable onChange) {
        this.context = context;
        this.leading = leading;
        distributor = new CatalogDistributor(context.view);
        this.onChange = onChange;
        this.catalogConfirmed = catalogConfirmed;
        pingMessage.beginMessage(new PingEncoder());
    }

    public ConnectionHandler createHandler() {
        return new Handler(++acceptedCount);
    }

    /** Sends the view's catalog to each node that lacks it. */
    public void distributeCatalog() {
        memberHandlers.forEach(Handler::sendCatalogIfNewer);
    }

    private final class Handler implements ConnectionHandler {
        private final long connectionNumber;
        private final PartitionPings pings = new PartitionPings(context.elapsedClock);
        private final CatalogFrames.Receiver catalogReceiver = new CatalogFrames.Receiver();
        private @Nullable NodeView node;
        private @Nullable Release release;

        private @Nullable Connection openConnection;

        private long catalogVersion;
        private long sentCatalogVersion;

        /** When the node last reported a catalog that was not older than the view's. */
        private long catalogCurrentNanos = RunClock.NEVER;

        private @Nullable String notReadyReason;
        private @Nullable String degradedReason;
        private boolean unknownMemberLogged;
        private long leaderHeartbeatNanos = RunClock.NEVER;

        Handler(long connectionNumber) {
            this.connectionNumber = connectionNumber;
        }

        @Override
        public void onOpen(Connection connection) {
            coordinatorAddresses.addConnection(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            PartitionView partition = node instanceof PartitionView view && view.connection == connection ? view : null;
            switch (Messages.getTemplateId(buffer, offset)) {
                case NodeHeartbeatDecoder.TEMPLATE_ID ->
                    onHeartbeat(connection, Messages.wrapMessage(heartbeat, buffer, offset));
                case PartitionLoadDecoder.TEMPLATE_ID -> {
                    if (partition != null
                            && context.loadReports.applyReport(partition, Messages.wrapMessage(load, buffer, offset))) {
                        onChange.run();
                    }
                }
                case DisconnectedGatewaysDecoder.TEMPLATE_ID -> {
                    if (partition != null) {
                        context.loadReports.applyDisconnectedGateways(partition, buffer, offset, length);
                    }
                }
                case UnlistedRevocationsDecoder.TEMPLATE_ID -> {
                    // The partition repeats it. A follower's copy could outlive the history that it describes.
                    if (partition != null && leading.getAsBoolean()) {
                        partition.unlistedRevocations.clear();
                        Messages.wrapMessage(new UnlistedRevocationsDecoder(), buffer, offset)
                                .sessions()
                                .forEach(row -> partition.unlistedRevocations.add(row.sessionId()));
                    }
                }
                case PairFailureDecoder.TEMPLATE_ID -> {
                    PairFailureDecoder failure = Messages.wrapMessage(new PairFailureDecoder(), buffer, offset);
                    PairView pair = context.view.findPair(failure.pairId());
                    if (partition != null && pair != null) {
                        if (failure.refused() == BooleanType.TRUE) {
                            partition.ownerAvailableBytes = 0; // Its last report may precede the shortage.
                            pair.quarantine.recordRefusal(partition);
                        } else {
                            pair.quarantine.recordException(partition, failure.cause());
                            context.view.failedPairs.add(pair);
                        }
                        onChange.run();
                    }
                }
                case MigrationStatusDecoder.TEMPLATE_ID -> {
                    if (partition != null) {
                        context.migrations.applyStatus(Messages.wrapMessage(migrationStatus, buffer, offset));
                    }
                }
                case GatewayTrafficDecoder.TEMPLATE_ID ->
                    context.traffic.applyReport(Messages.wrapMessage(traffic, buffer, offset));
                case CatalogFragmentDecoder.TEMPLATE_ID, CatalogUpdateDecoder.TEMPLATE_ID -> {
                    Catalog received =
                            catalogReceiver.decodeFrame(connection, context.view.getCatalog(), buffer, offset);
                    if (received != null) {
                        context.copies.adoptCatalog(received);
                    }
                }
                case PeerReportDecoder.TEMPLATE_ID -> onPeerReport(Messages.wrapMessage(peerReport, buffer, offset));

                case WaitingPairsDecoder.TEMPLATE_ID ->
                    onWaitingPairs(Messages.wrapMessage(new WaitingPairsDecoder(), buffer, offset));
                case ProbeResponseDecoder.TEMPLATE_ID ->
                    onProbeResponse(connection, Messages.wrapMessage(new ProbeResponseDecoder(), buffer, offset));
                case StallReportDecoder.TEMPLATE_ID ->
                    onStallReport(Messages.wrapMessage(new StallReportDecoder(), buffer, offset));
                case DelayReportDecoder.TEMPLATE_ID -> {
                    if (node != null) {
                        node.observedDelays = ObservedDelays.decodeReport(
                                Messages.wrapMessage(new DelayReportDecoder(), buffer, offset),
                                context.clock.getNanos());
                    }
                }
                case LeaderStatusDecoder.TEMPLATE_ID ->
                    onLeaderStatus(Messages.wrapMessage(new LeaderStatusDecoder(), buffer, offset));
                case LossEvidenceDecoder.TEMPLATE_ID,
                        LossAcceptedDecoder.TEMPLATE_ID,
                        CommittedEntryDecoder.TEMPLATE_ID -> context.losses.onMessage(connection, buffer, offset);
                case RelayedLeaderHeartbeatEncoder.TEMPLATE_ID -> context.relayedLeaderHeartbeats.recordResponse();

                case PingEncoder.TEMPLATE_ID -> {
                    if (node instanceof PartitionView sender) {
                        pings.recordResponse(sender.pingResponses);
                    }
                }
                default -> {} // From a newer version.
            }
        }

        @Override
        public void onClose(Connection connection) {
            coordinatorAddresses.removeConnection(connection);
            context.losses.removeReporter(connection);
            context.view.respondersByIncarnation.values().remove(connection);
            if (node == null) {
                return;
            }
            memberHandlers.remove(this);
            if (node.connection == connection) {
                LOG.info("connection lost: member={}", node.member.getName());
                context.failures.recordDisconnect(node);
                onChange.run();
            }
        }

        void sendCatalogIfNewer() {
            Catalog catalog = context.view.getCatalog();
            long nodeVersion = Math.max(catalogVersion, sentCatalogVersion);
            if (openConnection != null
                    && catalog.isCommitted()
                    && nodeVersion < catalog.version()
                    && distributor.trySendCatalog(openConnection, nodeVersion)) {
                sentCatalogVersion = catalog.version();
            }
        }

        private void onPeerReport(PeerReportDecoder report) {
            if (node != null && (node.member.role() != Role.JOURNAL || node.connectionNumber == connectionNumber)) {
                boolean first = !node.hasReportedPeers;
                node.hasReportedPeers = true;
                if (node.peers.applyReport(report)) {
                    onChange.run();
                }
                if (first && node.getPairWriterStatus() == PeerStatus.RESPONSIVE) {
                    context.loadReports.recordRunningCluster();
                }
            }
        }

        private void onWaitingPairs(WaitingPairsDecoder report) {
            if (node != null) {
                node.waitingPairIds.clear();
                for (WaitingPairsDecoder.PairsDecoder row : report.pairs()) {
                    node.waitingPairIds.add(row.pairId());
                }
                onChange.run();
            }
        }

        /** The first response on a connection only identifies it. */
        private void onProbeResponse(Connection connection, ProbeResponseDecoder response) {
            boolean first = context.view.respondersByIncarnation.put(response.incarnation(), connection) != connection;
            PartitionView partition = context.view.findPartition(response.partitionId());
            if (!first && partition != null && partition.incarnation == response.incarnation()) {
                partition.process.recordResponse();
            }
        }

        private void onStallReport(StallReportDecoder report) {
            NodeView sender = context.view.findNode(report.role(), report.memberIndex());
            if (sender == null) {
                return;
            }
            sender.stalls = StallSummary.decodeReport(report);
            if (sender instanceof PartitionView partition) {
                partition.process.recordPause(sender.stalls.longestStallNanos());
            }
            if (!sender.health.isStarved()
                    && sender.stalls.shortWindow().fraction() >= StallSummary.MIN_SHORT_FRACTION) {
                onChange.run();
            }
        }

        private void onLeaderStatus(LeaderStatusDecoder status) {
            LeaderContact contact = status.contact();
            if (contact == LeaderContact.LEADING) {
                context.leaderHeartbeats.recordResponse();
            }
            if (node != null) {
                if (node.leaderContact != contact) {
                    onChange.run();
                }
                node.leaderContact = contact;
                node.heardGatewayCount = status.heardGatewayCount();
                node.heardPartitionCount = status.heardPartitionCount();
                if (node.connectionNumber == connectionNumber) {
                    node.fileDigest = status.fileDigest();
                }
            }
        }

        private void onHeartbeat(Connection connection, NodeHeartbeatDecoder message) {
            openConnection = connection;

            catalogVersion = message.catalogVersion();
            String detail = message.detail();
            notReadyReason = message.ready() == BooleanType.TRUE ? null : detail;
            degradedReason = notReadyReason != null || detail.isEmpty() ? null : detail;
            if (catalogVersion > context.view.getCatalog().version()
                    && context.clock.hasElapsed(catalogRequestNanos, CATALOG_REQUEST_INTERVAL_MILLIS)) {
                // A node answers an empty catalog with its own.
                catalogRequestNanos = context.clock.getNanos();
                new CatalogFrames(Catalog.EMPTY).sendTo(connection);
            }
            if (catalogVersion >= context.view.getCatalog().version()) {
                catalogCurrentNanos = context.clock.getNanos();
            }
            // Followers pass their catalog on too: no coordinator leads until the replicas agree on their group's
            // members.
            if (leading.getAsBoolean()
                    || catalogVersion < Catalog.MIN_COMMITTED_VERSION
                    || context.clock.hasElapsed(catalogCurrentNanos, FOLLOWER_CATALOG_DELAY_MILLIS)) {
                sendCatalogIfNewer();
            }
            NodeView sender = context.view.findNode(message.role(), message.memberIndex());
            if (sender == null) {
                if (!unknownMemberLogged) {
                    unknownMemberLogged = true;
                    LOG.warn(
                            "heartbeat from a member that is not in the catalog: roleCode={}, index={}",
                            message.role(),
                            message.memberIndex());
                }
                return;
            }
            String address = message.address();
            if (sender.member.role() == Role.COORDINATOR) {
                coordinatorAddresses.recordAddress(connection, sender.member.index(), address);
            }
            // A replaced process has its successor's index.
            if (!address.equals(sender.member.getInternalAddress().toString())
                    && context.view.getCatalog().memberChanges().added().contains(sender.member)) {
                return;
            }
            if (sender != node) {
                node = sender;
                release = new Release(
                        message.releaseVersion(), message.oldestFeatureLevel(), message.newestFeatureLevel());
                memberHandlers.add(this);
            }

            if (leading.getAsBoolean()
                    && context.clock.hasElapsed(leaderHeartbeatNanos, LEADER_HEARTBEAT_INTERVAL_MILLIS)) {
                leaderHeartbeatNanos = context.clock.getNanos();
                leaderMessage
                        .beginMessage(new RelayedLeaderHeartbeatEncoder())
                        .catalogVersion(
                                catalogConfirmed.getAsBoolean()
                                        ? context.view.getCatalog().version()
                                        : 0);
                connection.send(leaderMessage.getBuffer(), leaderMessage.getLength());
            }
            if (sender instanceof PartitionView) {
                pings.recordHeartbeat(() -> connection.send(pingMessage.getBuffer(), pingMessage.getLength()));
                if (!pings.isPartitionReceiving()) {
                    // A partition that sends but does not receive gets no commands either, so it counts as silent.
                    return;
                }
            }
            if (sender.connection == null || connectionNumber >= sender.connectionNumber) {
                updateMember(sender, connection);
            }
        }

        /** The newest connection represents a member.  */
        private void updateMember(NodeView sender, Connection connection) {
            if (sender.connection != connection) {
                sender.connection = connection;
                sender.connectionNumber = connectionNumber;
                sender.connectedNanos = context.clock.getNanos();
                sender.fileDigest = 0;
                if (sender.member.role() == Role.JOURNAL) {
                    // The last report may describe another process, on another disk.
                    sender.peers.setStatus(Role.PARTITION, PeerStatuses.ANY_WRITER_INDEX, PeerStatus.UNREACHABLE);
                }
            }
            sender.catalogVersion = catalogVersion;
            sender.release = release;
            sender.degradedReason = degradedReason;
            context.failures.recordHeartbeat(sender, notReadyReason);
        }
    }
}
