package io.beacon.feed;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** The subscriptions of one connection. They send round robin, so that a busy pair cannot starve another. */
final class SubscriptionSet {
    private final SubscriberServer server;
    private final SubscriberConnection subscriber;
    private final Map<Integer, OutcomeSubscription> subscriptionsByPairId = new LinkedHashMap<>();

    /** The subscriptions that may have something to send. The next one is first. */
    private final ArrayDeque<OutcomeSubscription> sendQueue = new ArrayDeque<>();

    private boolean hasMoreOutcomes;
    private boolean active;

    SubscriptionSet(SubscriberServer server, SubscriberConnection subscriber) {
        this.server = server;
        this.subscriber = subscriber;
    }

    int getSubscriptionCount() {
        return subscriptionsByPairId.size();
    }

    boolean containsPair(int pairId) {
        return subscriptionsByPairId.containsKey(pairId);
    }

    void addSubscription(OutcomeSubscription subscription) {
        server.subscriptionCount++;
        subscriptionsByPairId.put(subscription.pairId, subscription);
        subscription.resolveStream();
    }

    void queueSubscription(OutcomeSubscription subscription) {
        if (!subscription.queued) {
            subscription.queued = true;
            sendQueue.addLast(subscription);
        }
        if (!active) {
            active = true;
            server.activeSets.addLast(this);
        }
    }

    void activateSubscriptions() {
        subscriptionsByPairId.values().forEach(OutcomeSubscription::activate);
    }

    void reportEnds() {
        subscriptionsByPairId.values().forEach(OutcomeSubscription::reportEnd);
    }

    /** Returns whether the set must stay in the server's activeSets. */
    boolean updateActivity() {
        active = !sendQueue.isEmpty();
        return active;
    }

    void removeSubscription(int pairId) {
        OutcomeSubscription subscription = subscriptionsByPairId.remove(pairId);
        if (subscription != null) {
            sendQueue.remove(subscription);
            releaseSubscription(subscription);
        }
    }

    void removeAllSubscriptions() {
        subscriptionsByPairId.values().forEach(this::releaseSubscription);
        subscriptionsByPairId.clear();
        sendQueue.clear();
    }

    /** Sends at most one block per subscription, and returns the number of bytes. */
    int sendOutcomes() {
        hasMoreOutcomes = false;
        int sentBytes = 0;
        for (int remaining = sendQueue.size(); remaining > 0 && !sendQueue.isEmpty(); remaining--) {
            OutcomeSubscription subscription = sendQueue.getFirst();
            boolean readable = subscription.canReadOutcome();
            if (readable
                    && (subscriber.pollSendableBytes() <= 0 || sentBytes >= SubscriberConnection.SEND_LIMIT_BYTES)) {
                hasMoreOutcomes = sentBytes > 0;
                break;
            }
            sendQueue.removeFirst();
            if (readable) {
                sentBytes += subscription.sendBlock();
                hasMoreOutcomes |= subscription.hasMoreWork();
            }
            subscription.queued = subscription.isMonitored() && !subscription.isWaitingForStream();
            if (subscription.queued) {
                sendQueue.addLast(subscription);
            }
        }
        return sentBytes;
    }

    /** Returns whether the last sendOutcomes made progress and left outcomes unsent. */
    boolean hasMoreOutcomes() {
        return hasMoreOutcomes;
    }

    private void releaseSubscription(OutcomeSubscription subscription) {
        server.subscriptionCount--;
        subscription.close();
    }
}
