package io.beacon.gateway;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.OutcomeCodec;
import io.beacon.protocol.codec.CancelReadEncoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.PingEncoder;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Address;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Reads stored outcomes from feeds. A request moves to the pair's next feed on a disconnect or a timeout, and
 * much sooner if the feed does not return a ping, which needs no disk or regeneration. */
final class FeedLinks {
    interface Reader {
        /** Encodes a request for the outcomes after the reader's current cursor. */
        void encodeRequest(MessageBuffer message, int requestId);

        /** Receives the batches of every attempt, so they may repeat outcomes or start after the reader's cursor. */
        void onBatch(OutcomeBatchDecoder batch, DirectBuffer buffer, int offset, int length);

        /** Called at each attempt while no feed is connected, or after several timeouts. It may close the read. */
        default void onFeedsUnavailable() {}
    }

    private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;
    private static final int PING_TIMEOUT_DIVISOR = 8;

    /** For the readers' use during onBatch. */
    final OutcomeCodec.Decoder outcomeDecoder = new OutcomeCodec.Decoder();

    private final Environment environment;
    private final long timeoutNanos;
    private final Map<Address, Link> linksByAddress = new HashMap<>();
    private final Int2ObjectHashMap<List<Link>> linksByPairId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Read> readsByRequestId = new Int2ObjectHashMap<>();
    private final Map<Connection, Environment.Cancellable> pingTimersByConnection = new HashMap<>();
    private final Set<Connection> silentConnections = new HashSet<>();
    private final MessageBuffer message = new MessageBuffer();
    private final OutcomeBatchDecoder batchDecoder = new OutcomeBatchDecoder();
    private Catalog catalog;
    private @Nullable PartitionLinks partitionLinks;
    private int lastRequestId;

    /** The last read that has ended after a feed's answer. */
    private int lastServedRequestId = Integer.MAX_VALUE;

    private long lastServedNanos;

    FeedLinks(Environment environment, Catalog catalog, GatewaySettings settings) {
        this.environment = environment;
        this.catalog = catalog;
        timeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.feedTimeoutMillis());
        updateCatalog(catalog);
    }

    void updateCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        linksByPairId.clear();
        List<Address> removedAddresses = new ArrayList<>(linksByAddress.keySet());
        catalog.getMembers(Role.FEED).forEach(feed -> removedAddresses.remove(feed.getInternalAddress()));
        removedAddresses.forEach(address -> linksByAddress.remove(address).close());
        for (Member feed : catalog.getMembers(Role.FEED)) {
            linksByAddress.computeIfAbsent(
                    feed.getInternalAddress(), address -> new Link(environment, address, new Events()));
        }
    }

    /** Must precede {@link Read#sendRequestToOwner}. */
    void attachPartitionLinks(PartitionLinks links) {
        partitionLinks = links;
        links.setReadHandler(new Events());
    }

    /** The read is idle until {@link Read#sendRequest}. */
    Read openRead(int pairId, Reader reader) {
        Read read = new Read(pairId, ++lastRequestId, reader);
        readsByRequestId.put(read.requestId, read);
        return read;
    }

    private List<Link> getPairLinks(int pairId) {
        return linksByPairId.computeIfAbsent(pairId, (int key) -> catalog.getFeeds(key).stream()
                .map(feed -> linksByAddress.get(feed.getInternalAddress()))
                .toList());
    }

    private boolean hasResponsiveFeed(int pairId) {
        return getPairLinks(pairId).stream()
                .map(Link::getConnection)
                .anyMatch(connection -> connection != null && !silentConnections.contains(connection));
    }

    /** Has no effect while a ping is outstanding on connection. */
    private void sendPing(Connection connection) {
        if (!pingTimersByConnection.containsKey(connection)) {
            pingTimersByConnection.put(
                    connection,
                    environment.schedule(timeoutNanos / PING_TIMEOUT_DIVISOR, () -> onPingTimeout(connection)));
            message.beginMessage(new PingEncoder());
            connection.send(message.getBuffer(), message.getLength());
        }
    }

    private void onPingTimeout(Connection connection) {
        silentConnections.add(connection);
        for (Read read : new ArrayList<>(readsByRequestId.values())) {
            // Among equally slow feeds, further moves would restart the read's timeout without end.
            if (read.timer != null
                    && read.askedConnections.equals(Set.of(connection))
                    && hasResponsiveFeed(read.pairId)) {
                read.sendRequest();
            }
        }
    }

    private void endPing(Connection connection) {
        silentConnections.remove(connection);
        Environment.Cancellable timer = pingTimersByConnection.remove(connection);
        if (timer != null) {
            timer.cancel();
        }
    }

    /** All attempts of a read share one requestId, so the answer of a slow feed is still used. */
    final class Read {
        private final int pairId;
        private final int requestId;
        private final Reader reader;
        private final Set<Connection> askedConnections = new LinkedHashSet<>();
        private int feedIndex;
        private int timeoutCount;
        private int lastConcurrentRequestId;
        private boolean answeredByFeed;
        private @Nullable Connection connection;
        private Environment.@Nullable Cancellable timer;

        private Read(int pairId, int requestId, Reader reader) {
            this.pairId = pairId;
            this.requestId = requestId;
            this.reader = reader;
        }

        /** Sends the reader's request, and repeats it until progress is recorded or the read is suspended. */
        void sendRequest() {
            List<Link> links = getPairLinks(pairId);
            boolean skipsSilentFeeds = hasResponsiveFeed(pairId);
            connection = null;
            for (int attempt = 0; attempt < links.size() && connection == null; attempt++) {
                connection = links.get(feedIndex % links.size()).getConnection();
                if (connection == null || (skipsSilentFeeds && silentConnections.contains(connection))) {
                    connection = null;
                    feedIndex++;
                }
            }
            if (connection != null) {
                sendPing(connection);
                askedConnections.add(connection);
                reader.encodeRequest(message, requestId);
                connection.send(message.getBuffer(), message.getLength());
            }
            lastConcurrentRequestId = lastRequestId;
            restartTimer();
            if (connection == null || timeoutCount == MAX_TIMEOUT_DOUBLING_COUNT) {
                reader.onFeedsUnavailable();
            }
        }

        /** The negated requestId cannot equal that of a subscription on the owner's connection. */
        void sendRequestToOwner() {
            Connection owner = Objects.requireNonNull(partitionLinks).findOwnerConnection(pairId);
            if (owner != null) {
                reader.encodeRequest(message, -requestId);
                owner.send(message.getBuffer(), message.getLength());
            }
        }

        void recordProgress() {
            timeoutCount = 0;
            restartTimer();
        }

        /** Stops repeating the request until the next {@link #sendRequest}. */
        void suspend() {
            if (timer != null) {
                timer.cancel();
                timer = null;
            }
        }

        void close() {
            suspend();
            if (readsByRequestId.remove(requestId) != null && answeredByFeed) {
                lastServedRequestId = requestId;
                lastServedNanos = environment.getMonotonicNanos();
            }
            message.beginMessage(new CancelReadEncoder()).requestId(requestId);
            askedConnections.forEach(asked -> asked.send(message.getBuffer(), message.getLength()));
            askedConnections.clear();
        }

        /** Counts only the reads that were open at the last attempt. Each of them ends once, so this cannot stay true. */
        private boolean hasConcurrentReadProgress() {
            return lastServedRequestId <= lastConcurrentRequestId
                    && environment.getMonotonicNanos() - lastServedNanos < timeoutNanos;
        }

        private void restartTimer() {
            suspend();
            timer = environment.schedule(timeoutNanos << timeoutCount, this::onTimeout);
        }

        /** An owner would replay the pair only to overtake a feed that is working through a backlog of reads. */
        private void onTimeout() {
            if (connection != null && timeoutCount == MAX_TIMEOUT_DOUBLING_COUNT - 1 && hasConcurrentReadProgress()) {
                timer = environment.schedule(timeoutNanos, this::onTimeout);
                return;
            }
            if (connection != null) {
                timeoutCount = Math.min(timeoutCount + 1, MAX_TIMEOUT_DOUBLING_COUNT);
                feedIndex++;
            }
            sendRequest();
        }
    }

    private final class Events implements ConnectionHandler {
        @Override
        public void onOpen(Connection connection) {
            resendRequests(null);
        }

        @Override
        public void onClose(Connection connection) {
            endPing(connection);
            resendRequests(connection);
        }

        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == PingEncoder.TEMPLATE_ID) {
                endPing(connection);
            } else if (templateId == OutcomeBatchDecoder.TEMPLATE_ID) {
                OutcomeBatchDecoder batch = Messages.wrapMessage(batchDecoder, buffer, offset);
                Read read = readsByRequestId.get(Math.abs(batch.subscriptionId()));
                if (read != null && read.pairId == batch.pairId()) {
                    read.answeredByFeed = batch.subscriptionId() > 0;
                    read.reader.onBatch(batch, buffer, offset, length);
                }
            }
        }

        private void resendRequests(@Nullable Connection previousConnection) {
            for (Read read : new ArrayList<>(readsByRequestId.values())) {
                read.askedConnections.remove(previousConnection);
                if (read.timer != null && read.connection == previousConnection) {
                    read.sendRequest();
                }
            }
        }
    }
}
