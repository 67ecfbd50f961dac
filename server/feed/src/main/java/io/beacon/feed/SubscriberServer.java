package io.beacon.feed;

import io.beacon.cluster.AccessConfirmation;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairListMessage;
import io.beacon.protocol.MessageBuffer;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The subscriber connections of a feed. Each poll sends a bounded number of bytes, round robin. */
final class SubscriberServer {
    static final int MAX_TOTAL_SUBSCRIPTION_COUNT = 1 << 17;
    private static final int MAX_BYTES_PER_POLL = 1 << 20;

    final Environment environment;
    final PairStreams streams;
    final ApiKeys apiKeys;
    final AccessConfirmation access;
    final StallDetector stalls;
    final MessageBuffer message = new MessageBuffer();
    final PairListMessage pairList = new PairListMessage();
    final DropCopy dropCopy = new DropCopy(message);

    /** The subscriptions that wait for a block from disk, longest wait first. */
    final Set<OutcomeSubscription> readQueue = new LinkedHashSet<>();

    private final int maxConnectionCount;
    private final List<SubscriberConnection> connections = new ArrayList<>();
    private int nextIndex;

    /** The subscriptions of all connections. */
    int subscriptionCount;

    SubscriberServer(Environment environment, PairStreams streams, ApiKeys apiKeys, int maxConnectionCount) {

        this.environment = environment;
        this.streams = streams;
        this.apiKeys = apiKeys;
        this.maxConnectionCount = maxConnectionCount;
        access = new AccessConfirmation(environment, streams.getLinks(), streams::getCatalog);
        stalls = new StallDetector(environment);
        streams.getLinks().setAccessListener(this::disconnectRevokedKeys);
        environment.scheduleRepeating(
                TimeUnit.SECONDS.toNanos(1), () -> connections.forEach(SubscriberConnection::onSecond));
        environment.scheduleRepeating(
                OutcomeSubscription.WAIT_CHECK_NANOS,
                () -> connections.forEach(
                        connection -> connection.subscriptions.forEachSubscription(OutcomeSubscription::checkWait)));
    }

    ConnectionHandler createHandler() {
        return new SubscriberConnection(this);
    }

    /** At maxConnectionCount, closes the oldest connection without a login, or returns false if there is none. */
    boolean tryAddConnection(SubscriberConnection connection) {
        if (connections.size() >= maxConnectionCount) {
            connections.stream()
                    .filter(SubscriberConnection::isAnonymous)
                    .findFirst()
                    .ifPresent(oldest -> {
                        removeConnection(oldest);
                        oldest.disconnectAtLimit();
                    });
        }
        return connections.size() < maxConnectionCount && connections.add(connection);
    }

    /** Drop copies get half of the connections, so that traders cannot exclude the venue's own subscribers. */
    boolean hasDropCopyCapacity() {
        return 2 * connections.stream().filter(SubscriberConnection::isDropCopy).count() < maxConnectionCount;
    }

    int getConnectionCount() {
        return connections.size();
    }

    void removeConnection(SubscriberConnection connection) {
        connections.remove(connection);
    }

    void disconnectAfterLoss(int pairId) {
        connections.forEach(connection -> connection.disconnectAfterLoss(pairId));
    }

    void disconnectAfterCatalogChange() {
        connections.forEach(SubscriberConnection::disconnectAfterCatalogChange);
    }

    void disconnectRevokedKeys() {
        connections.forEach(SubscriberConnection::disconnectIfRevoked);
    }

    /** Returns true if a subscriber may be able to receive more. */
    boolean poll() {
        int sentBytes = 0;
        boolean hasMore = !readQueue.isEmpty() && continueOldestReads();
        for (int i = 0; i < connections.size(); i++) {
            if (sentBytes >= MAX_BYTES_PER_POLL) {
                return true;
            }
            nextIndex = nextIndex + 1 < connections.size() ? nextIndex + 1 : 0;
            SubscriberConnection connection = connections.get(nextIndex);
            sentBytes += connection.subscriptions.sendOutcomes();
            hasMore |= connection.subscriptions.hasMoreOutcomes();
        }
        return hasMore;
    }

    /**
     * The oldest waiting subscriptions get the store's free reads first, and their blocks before the cache evicts them. Returns
     * true if one has left readQueue.
     */
    private boolean continueOldestReads() {
        int previousCount = readQueue.size();
        int sentBytes = 0;
        for (OutcomeSubscription subscription :
                readQueue.stream().limit(OutcomeStore.MAX_PENDING_READ_COUNT).toList()) {
            if (readQueue.contains(subscription) && sentBytes < MAX_BYTES_PER_POLL) {
                sentBytes += subscription.continueRead();
            }
        }
        return readQueue.size() < previousCount;
    }
}
