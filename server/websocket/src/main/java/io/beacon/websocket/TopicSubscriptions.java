package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.runtime.Connection;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection's subscriptions to {@link Topic}s. Each holds only the versions that it has sent. */
final class TopicSubscriptions {
    /** Low, because a queued message cannot be replaced by a newer state. */
    private static final int SEND_LIMIT_BYTES = 16 << 10;

    private final MarketDataServer server;
    private final WebSocketStream stream;
    private final Runnable sendListener;
    private final Map<Topic.Key, Position> positions = new HashMap<>();
    private final Set<Position> changedPositions = new LinkedHashSet<>();
    private boolean queued;

    TopicSubscriptions(MarketDataServer server, WebSocketStream stream, Runnable sendListener) {
        this.server = server;
        this.stream = stream;
        this.sendListener = sendListener;
    }

    boolean isEmpty() {
        return positions.isEmpty();
    }

    /** Returns whether it belongs in a queue of {@link Topics}. */
    boolean isQueued() {
        return queued;
    }

    /** Requires that key has no subscription. */
    void addSubscription(Topic.Key key, @Nullable DecimalPair pair) throws MessageException {
        Position position = new Position(server.topics.openTopic(key, pair));
        position.topic.subscribers.add(position);
        positions.put(key.withoutDepth(), position);
        server.subscriptionCount++;
        position.queueChanges();
    }

    void removeSubscription(Topic.Key key) {
        Position position = positions.remove(key.withoutDepth());
        if (position != null) {
            server.subscriptionCount--;
            changedPositions.remove(position);
            position.topic.subscribers.remove(position);
            server.topics.closeIfUnused(position.topic);
        }
    }

    void removeSubscriptions() {
        List.copyOf(positions.keySet()).forEach(this::removeSubscription);
    }

    /** Sends up to about SEND_LIMIT_BYTES, one message per subscription in turn. Returns the number of bytes. */
    int sendMessages() {
        int sentBytes = 0;
        while (!changedPositions.isEmpty()
                && sentBytes < SEND_LIMIT_BYTES
                && stream.pollSendableBytes(SEND_LIMIT_BYTES) > 0) {
            Position position = changedPositions.iterator().next();
            changedPositions.remove(position);
            if (position.hasMessage()) {
                byte[] message = position.takeMessage();
                stream.sendText(message, message.length);
                sentBytes += message.length;
                sendListener.run();
                position.queueChanges();
            }
        }
        Connection connection = stream.getConnection();
        if (sentBytes > 0 && connection != null) {
            // A deferred write would age behind those of all other subscribers, and take the books' share of the
            // thread.
            connection.flush();
        }
        queued = !changedPositions.isEmpty();
        return sentBytes;
    }

    /** What one subscriber has received of one topic. */
    final class Position {
        private final Topic topic;
        private boolean confirmed;
        private long[] sentVersions = new long[1];
        private int pageIndex;

        private Position(Topic topic) {
            this.topic = topic;
        }

        void queueChanges() {
            if (hasMessage() && changedPositions.add(this) && !queued) {
                queued = true;
                server.topics.queueConnection(TopicSubscriptions.this);
            }
        }

        void endSubscription(MessageException cause) {
            removeSubscription(topic.key);
            SubscriptionRequest.beginAnswer(server.output, "refused", topic.key, topic.pair)
                    .writeError(cause)
                    .sendMessage(stream);
        }

        private boolean hasMessage() {
            return topic.current && (!confirmed || selectChangedPage());
        }

        /** Advances pageIndex to the next page that has changed. Returns false if there is none. */
        private boolean selectChangedPage() {
            if (sentVersions.length < topic.pages.size()) {
                sentVersions = Arrays.copyOf(sentVersions, topic.pages.size());
            }
            for (int count = 0; count < sentVersions.length; count++) {
                if (sentVersions[pageIndex] < topic.pages.get(pageIndex).getVersion()) {
                    return true;
                }
                pageIndex = (pageIndex + 1) % sentVersions.length;
            }
            return false;
        }

        /** Requires that hasMessage has just returned true. */
        private byte[] takeMessage() {
            if (!confirmed) {
                confirmed = true;
                return SubscriptionRequest.beginAnswer(server.output, "subscribed", topic.key, topic.pair)
                        .copyMessage();
            }
            Topic.Page page = topic.pages.get(pageIndex);
            byte[] message = page.getMessage(sentVersions[pageIndex]);
            sentVersions[pageIndex] = page.getVersion();
            pageIndex = (pageIndex + 1) % sentVersions.length;
            return message;
        }
    }
}
