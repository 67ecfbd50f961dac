package io.beacon.feed;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The subscriptions of one connection. They send round robin, so that a busy pair cannot starve another. */
final class SubscriptionSet {
    private final SubscriberServer server;
    private final SubscriberConnection subscriber;
    private final Map<Integer, OutcomeSubscription> subscriptionsByPairId = new LinkedHashMap<>();

    /** The next one to send is first. */
    private final ArrayDeque<OutcomeSubscription> sendQueue = new ArrayDeque<>();

    private boolean hasMoreOutcomes;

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
        sendQueue.addLast(subscription);
        subscription.resolveStream();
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

    /** Stops if action disconnects the subscriber. */
    void forEachSubscription(Consumer<OutcomeSubscription> action) {
        for (OutcomeSubscription subscription : subscriptionsByPairId.values()) {
            action.accept(subscription);
            if (subscriptionsByPairId.isEmpty()) {
                return;
            }
        }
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
            sendQueue.addLast(sendQueue.removeFirst());
            if (readable) {
                sentBytes += subscription.sendBlock();
                hasMoreOutcomes |= subscription.hasMoreWork();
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
        server.readQueue.remove(subscription);
    }
}
