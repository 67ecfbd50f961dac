package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CoordinatorAddressDecoder;
import io.beacon.protocol.codec.NodeHeartbeatEncoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.protocol.codec.RelayedLeaderHeartbeatDecoder;
import io.beacon.protocol.codec.RelayedLeaderHeartbeatEncoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.metrics.MetricSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * A node's links to all coordinators. It sends heartbeats and receives catalog updates and the leader's instructions.
 * It starts on construction, and calls the listener only after the constructor has returned. The listener is also the
 * source of the node's readiness and metrics.
 */
public final class CoordinatorClient {
    public interface Listener extends MetricSource {
        /** Receives each catalog whose version is higher than the previous one. */
        default void onCatalog(Catalog catalog) {}

        /** Returns the version for heartbeats, which is lower while another thread has not applied the received catalog. */
        default long getAppliedCatalogVersion(long receivedVersion) {
            return receivedVersion;
        }

        /** Returns the partitions that have announced a catalog with a higher version. */
        default List<Address> listNewerCatalogHolders(long version) {
            return List.of();
        }

        /** Runs for each heartbeat of the leader that confirms this node's catalog as current. */
        default void onLeaderHeartbeat() {}

        /** Receives a frame other than a catalog update. */
        default void onMessage(DirectBuffer buffer, int offset, int length) {}

        /** Runs after each NodeHeartbeat is sent, also when no coordinator is connected. */
        default void onHeartbeat() {}
    }

    public static final long PARTITION_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    public static final long OTHER_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Reports are periodic, so a coordinator that does not read is skipped. */
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private static final byte[] NO_DETAIL = {};
    private static final byte[] RELEASE_VERSION = Release.CURRENT.version().getBytes(UTF_8);

    private final Member self;
    private final byte[] ownAddress;
    private final long incarnation;
    private final Listener listener;
    private final Catalog fileCatalog;
    private final CatalogFetcher fetcher;
    private final CoordinatorLinks links;
    private final MessageBuffer message = new MessageBuffer();
    private final NodeHeartbeatEncoder heartbeat = new NodeHeartbeatEncoder();
    private final PingEncoder ping = new PingEncoder();
    private Catalog catalog;
    private Catalog storedCatalog = Catalog.EMPTY;

    public CoordinatorClient(
            Environment environment, Catalog catalog, Member self, long incarnation, Listener listener) {
        this.self = self;
        ownAddress = self.getInternalAddress().toString().getBytes(UTF_8);
        this.incarnation = incarnation;
        this.listener = listener;
        this.catalog = catalog;
        fileCatalog = catalog;
        fetcher = new CatalogFetcher(environment, this::onCatalogUpdate);
        environment.addMetricSource(listener);
        links = new CoordinatorLinks(environment, Events::new);
        links.addCoordinators(catalog);
        environment.scheduleRepeating(
                self.role() == Role.PARTITION ? PARTITION_HEARTBEAT_INTERVAL_NANOS : OTHER_HEARTBEAT_INTERVAL_NANOS,
                this::sendHeartbeat);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Sets the copy on the disk of a node that does not start from it. A coordinator that lacks its changes receives it. */
    public void setStoredCatalog(Catalog stored) {
        storedCatalog = stored;
    }

    /** Sends a frame to each connected coordinator. Delivery is not guaranteed. */
    public void broadcast(DirectBuffer frame, int length) {
        links.broadcastFrame(frame, length, MAX_QUEUED_BYTES);
    }

    /** Passes each connection on which {@link #broadcast} would send now. */
    public void forEachConnection(Consumer<Connection> action) {
        links.forEachWritableConnection(MAX_QUEUED_BYTES, action);
    }

    /** Sends a heartbeat now, in addition to the periodic ones, and calls {@link Listener#onHeartbeat}. */
    public void sendHeartbeat() {
        long catalogVersion = listener.getAppliedCatalogVersion(catalog.version());
        String notReadyReason = listener.getNotReadyReason();
        message.beginMessage(heartbeat)
                .role(self.role().getCode())
                .memberIndex(self.index())
                .incarnation(incarnation)
                .catalogVersion(catalogVersion)
                .oldestFeatureLevel(Release.CURRENT.oldestFeatureLevel())
                .newestFeatureLevel(Release.CURRENT.newestFeatureLevel())
                .ready(notReadyReason == null ? BooleanType.TRUE : BooleanType.FALSE);
        String detail = notReadyReason == null ? listener.getDegradedReason() : notReadyReason;
        if (detail == null) {
            heartbeat.putDetail(NO_DETAIL, 0, 0);
        } else {
            heartbeat.detail(detail);
        }
        heartbeat.putAddress(ownAddress, 0, ownAddress.length);
        heartbeat.putReleaseVersion(RELEASE_VERSION, 0, RELEASE_VERSION.length);
        broadcast(message.getBuffer(), message.getLength());
        listener.onHeartbeat();
        fetcher.fetchIfOutdated(catalog.version(), listener.listNewerCatalogHolders(catalog.version()));
    }

    private void onCatalogUpdate(Connection connection, Catalog received) {
        if (received.supersedes(catalog) && !received.lacksChangesOf(getOwnCopy())) {
            storedCatalog = Catalog.EMPTY;
            catalog = MemberNumbering.createNodeCatalog(fileCatalog, received, self);
            links.addCoordinators(MemberNumbering.applyRelocation(fileCatalog, received));
            listener.onCatalog(catalog);
            sendHeartbeat();
        } else if (received.version() == 0) {
            // A coordinator whose catalog is older requests this one.
            new CatalogFrames(catalog).sendTo(connection);
        }
    }

    private Catalog getOwnCopy() {
        return storedCatalog.isCommitted() ? storedCatalog : catalog;
    }

    private final class Events implements ConnectionHandler {
        private final CatalogFrames.Receiver catalogReceiver = new CatalogFrames.Receiver();

        @Override
        public void onOpen(Connection connection) {
            catalogReceiver.clearFragments();
            sendHeartbeat();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (CatalogFrames.isCatalogFrame(Messages.getTemplateId(buffer, offset))) {
                Catalog received = catalogReceiver.decodeFrame(connection, catalog, buffer, offset);
                if (received != null && received.supersedes(catalog) && received.lacksChangesOf(getOwnCopy())) {
                    // This may be the only copy of changes that the journal has lost. The leader merges it.
                    new CatalogFrames(getOwnCopy()).sendTo(connection);
                    if (self.role() == Role.JOURNAL) {
                        // The merge needs a quorum, and replicas recover only if they agree on their group's members.
                        catalog = MemberNumbering.moveRestoredReplicas(received, catalog);
                    }
                } else if (received != null) {
                    onCatalogUpdate(connection, received);
                }
            } else if (Messages.getTemplateId(buffer, offset) == PingEncoder.TEMPLATE_ID) {
                message.beginMessage(ping);
                connection.send(message.getBuffer(), message.getLength());
            } else if (Messages.getTemplateId(buffer, offset) == RelayedLeaderHeartbeatEncoder.TEMPLATE_ID) {
                long leaderVersion = Messages.wrapMessage(new RelayedLeaderHeartbeatDecoder(), buffer, offset)
                        .catalogVersion();
                if (leaderVersion > 0 && leaderVersion <= catalog.version()) {
                    listener.onLeaderHeartbeat();
                }
                message.beginMessage(new RelayedLeaderHeartbeatEncoder()).catalogVersion(0);
                broadcast(message.getBuffer(), message.getLength());
            } else if (Messages.getTemplateId(buffer, offset) == CoordinatorAddressDecoder.TEMPLATE_ID) {
                links.addAnnouncedAddress(buffer, offset);
            } else {
                listener.onMessage(buffer, offset, length);
            }
        }
    }
}
