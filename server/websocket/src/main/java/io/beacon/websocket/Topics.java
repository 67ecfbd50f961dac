package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.MessageException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Samples the topics that have subscribers, and sends the changes. A poll visits only the connections with something to send. */
final class Topics {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A poll writes to this many sockets, so the books and the next sample wait only about 2 ms. */
    private static final int MAX_CONNECTIONS_PER_POLL = 256;

    private static final int MAX_BYTES_PER_POLL = 1 << 20;

    private final MarketDataServer server;
    private final Map<Topic.Key, Topic> topics = new LinkedHashMap<>();
    private final ArrayDeque<TopicSubscriptions> sendQueue = new ArrayDeque<>();

    /** The connections whose sockets accepted nothing. They are tried again with the next sample. */
    private final ArrayDeque<TopicSubscriptions> blockedQueue = new ArrayDeque<>();

    /** The topics whose sample waits until their book has applied a command completely. */
    private final ArrayDeque<Topic> postponedTopics = new ArrayDeque<>();

    Topics(MarketDataServer server) {
        this.server = server;
    }

    /** pair is null for all pairs. */
    Topic openTopic(Topic.Key key, @Nullable DecimalPair pair) throws MessageException {
        Topic topic = topics.get(key);
        if (topic == null) {
            topic = createTopic(key, pair);
            topic.deadlineNanos =
                    server.environment.getMonotonicNanos() + TimeUnit.SECONDS.toNanos(server.settings.timeoutSeconds());
            topics.put(key, topic);
            countBookSubscriber(topic, 1);
        }
        return topic;
    }

    void closeIfUnused(Topic topic) {
        if (topic.subscribers.isEmpty()) {
            topics.remove(topic.key);
            countBookSubscriber(topic, -1);
        }
    }

    void queueConnection(TopicSubscriptions subscriptions) {
        sendQueue.add(subscriptions);
    }

    void endSubscriptions(PublishedBook book, MessageException cause) {
        topics.values().stream()
                .filter(topic -> topic.getBook() == book)
                .toList()
                .forEach(topic -> endSubscriptions(topic, cause));
    }

    private static void endSubscriptions(Topic topic, MessageException cause) {
        List.copyOf(topic.subscribers).forEach(subscriber -> subscriber.endSubscription(cause));
    }

    void sampleTopics() {
        sendQueue.addAll(blockedQueue);
        blockedQueue.clear();
        postponedTopics.clear();
        for (Topic topic : List.copyOf(topics.values())) {
            if (isInsideCommand(topic) && server.environment.getMonotonicNanos() - topic.deadlineNanos < 0) {
                postponedTopics.add(topic);
            } else {
                sampleTopic(topic);
            }
        }
    }

    private static boolean isInsideCommand(Topic topic) {
        PublishedBook book = topic.getBook();
        return book != null && book.isInsideCommand();
    }

    private void sampleTopic(Topic topic) {
        long nowNanos = server.environment.getMonotonicNanos();
        long previousVersion = topic.current ? sumVersions(topic) : -1;
        topic.current = topic.sampleState();
        if (topic.current) {
            topic.deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(server.settings.maxStalenessMillis());
            if (sumVersions(topic) != previousVersion) {
                topic.subscribers.forEach(TopicSubscriptions.Position::queueChanges);
            }
        } else if (nowNanos - topic.deadlineNanos >= 0) {
            endSubscriptions(
                    topic,
                    new MessageException(
                            ErrorCode.UNAVAILABLE,
                            null,
                            "the feed cannot confirm that the channel is current, or is recomputing it"));
        }
    }

    /** Returns true if more connections wait. */
    boolean sendChanges() {
        for (int remaining = postponedTopics.size(); remaining > 0; remaining--) {
            Topic topic = postponedTopics.remove();
            if (isInsideCommand(topic)) {
                postponedTopics.add(topic);
            } else if (!topic.subscribers.isEmpty()) {
                sampleTopic(topic);
            }
        }
        int sentBytes = 0;
        for (int count = 0;
                count < MAX_CONNECTIONS_PER_POLL && sentBytes < MAX_BYTES_PER_POLL && !sendQueue.isEmpty();
                count++) {
            TopicSubscriptions subscriptions = sendQueue.remove();
            int length = subscriptions.sendMessages();
            sentBytes += length;
            if (subscriptions.isQueued()) {
                (length > 0 ? sendQueue : blockedQueue).add(subscriptions);
            }
        }
        return !sendQueue.isEmpty();
    }

    private Topic createTopic(Topic.Key key, @Nullable DecimalPair pair) throws MessageException {
        if (pair == null) {
            return new AllTickersTopic(key, server);
        }
        if (key.interval() != null) {
            server.requirePairServed(pair);
            return new CandlesTopic(key, server, pair, key.interval());
        }
        PublishedBook book = server.openBook(pair);
        if (key.channel().equals("auction")) {
            return new AuctionTopic(key, server.output, book);
        }
        return key.depth() > 0 ? new DepthTopic(key, server.output, book) : new TickerTopic(key, server, book);
    }

    private static long sumVersions(Topic topic) {
        return topic.pages.stream().mapToLong(Topic.Page::getVersion).sum();
    }

    private static void countBookSubscriber(Topic topic, int countChange) {
        PublishedBook book = topic.getBook();
        if (book != null) {
            book.subscriberCount += countChange;
        }
    }
}
