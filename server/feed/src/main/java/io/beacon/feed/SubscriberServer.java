package io.beacon.feed;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.PairListMessage;
import io.beacon.protocol.MessageBuffer;
import io.beacon.routing.AccessConfirmation;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
    final PairListMessage pairList;
    final DropCopy dropCopy = new DropCopy(message);

    /** The subscriptions that wait for a block from disk, longest wait first. */
    final Set<OutcomeSubscription> readQueue = new LinkedHashSet<>();

    /** The connections' subscriptions that may have something to send. The next one is first. */
    final ArrayDeque<SubscriptionSet> activeSets = new ArrayDeque<>();

    /** The subscriptions that the timers visit: all but those that have reached the end of a healthy stream. */
    final Set<OutcomeSubscription> monitoredSubscriptions = new LinkedHashSet<>();

    private final int maxConnectionCount;
    private final List<SubscriberConnection> connections = new ArrayList<>();

    /** The subscriptions of all connections. */
    int subscriptionCount;

    SubscriberServer(Environment environment, PairStreams streams, ApiKeys apiKeys, int maxConnectionCount) {

        this.environment = environment;
        this.streams = streams;
        this.apiKeys = apiKeys;
        this.maxConnectionCount = maxConnectionCount;
        access = new AccessConfirmation(environment, streams.getLinks(), streams::getCatalog);
        pairList = new PairListMessage(streams.getLinks().getOpenedAuctions());
        stalls = new StallDetector(environment);
        streams.getLinks().setAccessListener(this::disconnectRevokedKeys);
        environment.scheduleRepeating(TimeUnit.SECONDS.toNanos(1), () -> {
            connections.forEach(SubscriberConnection::onSecond);
            visitMonitoredSubscriptions(OutcomeSubscription::onSecond);
        });
        environment.scheduleRepeating(OutcomeSubscription.WAIT_CHECK_NANOS, this::checkWaits);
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
        for (int remaining = activeSets.size(); remaining > 0; remaining--) {
            if (sentBytes >= MAX_BYTES_PER_POLL) {
                return true;
            }
            SubscriptionSet subscriptions = activeSets.removeFirst();
            sentBytes += subscriptions.sendOutcomes();
            hasMore |= subscriptions.hasMoreOutcomes();
            if (subscriptions.updateActivity()) {
                activeSets.addLast(subscriptions);
            }
        }
        return hasMore;
    }

    private void checkWaits() {
        if (subscriptionCount > 0 && !access.pollConfirmation(Long.MIN_VALUE)) {
            connections.forEach(connection -> connection.subscriptions.activateSubscriptions());
        }
        visitMonitoredSubscriptions(OutcomeSubscription::checkWait);
    }

    /** action may close any subscription. */
    private void visitMonitoredSubscriptions(Consumer<OutcomeSubscription> action) {
        for (OutcomeSubscription subscription : List.copyOf(monitoredSubscriptions)) {
            if (subscription.isMonitored()) {
                action.accept(subscription);
            }
        }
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
