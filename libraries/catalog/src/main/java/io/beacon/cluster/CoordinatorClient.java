package io.beacon.cluster;

import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.CatalogUpdateDecoder;
import io.beacon.protocol.codec.CatalogUpdateEncoder;
import io.beacon.protocol.codec.NodeHeartbeatEncoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import io.beacon.runtime.MetricSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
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

        /** Receives a frame other than a catalog update. */
        default void onMessage(DirectBuffer buffer, int offset, int length) {}

        /** Runs after each NodeHeartbeat is sent, also when no coordinator is connected. */
        default void onHeartbeat() {}
    }

    public static final long PARTITION_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
    public static final long OTHER_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Reports are periodic and complete, so those for a coordinator that does not read are discarded. */
    private static final long MAX_QUEUED_BYTES = 256 << 10;

    private static final byte[] NO_DETAIL = {};

    private final Member self;
    private final long incarnation;
    private final Listener listener;
    private final Catalog fileCatalog;
    private final List<Link> links = new ArrayList<>();
    private final MessageBuffer message = new MessageBuffer();
    private final NodeHeartbeatEncoder heartbeat = new NodeHeartbeatEncoder();
    private final PingEncoder ping = new PingEncoder();
    private Catalog catalog;

    public CoordinatorClient(
            Environment environment, Catalog catalog, Member self, long incarnation, Listener listener) {
        this.self = self;
        this.incarnation = incarnation;
        this.listener = listener;
        this.catalog = catalog;
        fileCatalog = catalog;
        environment.addMetricSource(listener);
        for (Member coordinator : catalog.getMembers(Role.COORDINATOR)) {
            links.add(new Link(environment, coordinator.getInternalAddress(), new Events()));
        }
        environment.scheduleRepeating(
                self.role() == Role.PARTITION ? PARTITION_HEARTBEAT_INTERVAL_NANOS : OTHER_HEARTBEAT_INTERVAL_NANOS,
                this::sendHeartbeat);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    /** Sends a frame to each connected coordinator. Delivery is not guaranteed. */
    public void broadcast(DirectBuffer frame, int length) {
        for (int index = 0; index < links.size(); index++) {
            Connection connection = links.get(index).getConnection();
            if (connection != null && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
                connection.send(frame, length);
            }
        }
    }

    /** Sends a heartbeat now, in addition to the periodic ones, and calls {@link Listener#onHeartbeat}. */
    public void sendHeartbeat() {
        String notReadyReason = listener.getNotReadyReason();
        message.beginMessage(heartbeat)
                .role(self.role().getCode())
                .memberIndex(self.index())
                .incarnation(incarnation)
                .catalogVersion(catalog.version())
                .ready(notReadyReason == null ? BooleanType.TRUE : BooleanType.FALSE);
        String detail = notReadyReason == null ? listener.getDegradedReason() : notReadyReason;
        if (detail == null) {
            heartbeat.putDetail(NO_DETAIL, 0, 0);
        } else {
            heartbeat.detail(detail);
        }
        broadcast(message.getBuffer(), message.getLength());
        listener.onHeartbeat();
    }

    private void onCatalogUpdate(Connection connection, Catalog received) {
        if (received.version() > catalog.version()) {
            catalog = applyFileAddresses(received);
            listener.onCatalog(catalog);
            sendHeartbeat();
        } else if (received.version() < catalog.version()) {
            // The coordinator's store was restored from an old copy; it recovers the catalog from the nodes.
            message.beginMessage(new CatalogUpdateEncoder()).json(Json.formatJson(catalog));
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    /** The node's own cluster file decides the address of each member that it lists. */
    private Catalog applyFileAddresses(Catalog received) {
        List<Member> members = received.members().stream()
                .map(member ->
                        Objects.requireNonNullElse(fileCatalog.findMember(member.role(), member.index()), member))
                .toList();
        return received.withLayout(members, received.pairs(), received.feedCopyCount());
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            sendHeartbeat();
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == CatalogUpdateDecoder.TEMPLATE_ID) {
                String json = Messages.wrapMessage(new CatalogUpdateDecoder(), buffer, offset)
                        .json();
                onCatalogUpdate(connection, Json.parseJson(json, Catalog.class));
            } else if (Messages.getTemplateId(buffer, offset) == PingEncoder.TEMPLATE_ID) {
                message.beginMessage(ping);
                connection.send(message.getBuffer(), message.getLength());
            } else {
                listener.onMessage(buffer, offset, length);
            }
        }
    }
}
