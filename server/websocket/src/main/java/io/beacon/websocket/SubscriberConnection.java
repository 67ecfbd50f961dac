package io.beacon.websocket;

import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.Member;
import io.beacon.feed.FeedResources;
import io.beacon.gateway.RateLimiter;
import io.beacon.runtime.Address;
import io.beacon.websocketprotocol.ErrorCode;
import io.beacon.websocketprotocol.Field;
import io.beacon.websocketprotocol.Handshake;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import io.beacon.websocketprotocol.MessageException;
import io.beacon.websocketprotocol.PairMessages;
import io.beacon.websocketprotocol.WebSocketStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One anonymous market data client, whose input is untrusted. It is sent only what its socket accepts. */
final class SubscriberConnection implements WebSocketStream.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriberConnection.class);
    private static final int MAX_MESSAGE_BYTES = 1024;
    private static final int MAX_MESSAGES_PER_SECOND = 5000;
    private static final int MAX_PAIR_LISTS_PER_SECOND = 10;
    private static final int MAX_PENDING_RESPONSE_COUNT = 16;
    private static final int SEND_LIMIT_BYTES = 64 << 10;
    /** Only answers to requests can take the queue this far past SEND_LIMIT_BYTES. */
    private static final int MAX_QUEUED_BYTES = 512 << 10;

    private static final Set<Field> TYPE_FIELD = EnumSet.of(Field.TYPE);
    private static final Set<Field> SYMBOL_FIELDS = EnumSet.of(Field.TYPE, Field.SYMBOL);

    private final MarketDataServer server;
    private final JsonInput input;
    private final JsonOutput output;
    private final WebSocketStream stream;
    private final RateLimiter messageLimiter;
    private final RateLimiter pairListLimiter;
    private final ArrayList<Subscription> subscriptions = new ArrayList<>();
    private final StatusSubscriptions statuses;
    private final TopicSubscriptions topics;
    private boolean readsLogs;
    private int nextIndex;
    private int pendingResponseCount;

    /** One pair list may be queued in addition to MAX_QUEUED_BYTES, which it can exceed. */
    private long pairListBytes;

    private int unsubscribedSeconds;
    private int blockedSeconds;
    private boolean sentInSecond;
    private boolean admitted;
    private boolean closed;

    SubscriberConnection(MarketDataServer server) {
        this.server = server;
        input = server.input;
        output = server.output;
        long nowNanos = server.environment.getMonotonicNanos();
        messageLimiter = new RateLimiter(MAX_MESSAGES_PER_SECOND, nowNanos);
        pairListLimiter = new RateLimiter(MAX_PAIR_LISTS_PER_SECOND, nowNanos);
        stream = new WebSocketStream(server.environment, Handshake.createForServer(MAX_MESSAGE_BYTES), this);
        statuses = new StatusSubscriptions(server, stream);
        topics = new TopicSubscriptions(server, stream, () -> sentInSecond = true);
    }

    WebSocketStream getStream() {
        return stream;
    }

    @Override
    public void onConnected() {
        Objects.requireNonNull(stream.getConnection()).limitSocketQueue();
        admitted = server.addConnection(this);
    }

    @Override
    public void onHandshakeCompleted() {
        if (!admitted) {
            onInvalidInput(
                    ErrorCode.UNAVAILABLE,
                    "the feed has max_subscriber_count=" + server.settings.maxSubscriberCount() + " connections");
        } else if (!stream.tryAdmit(FeedResources.computeOutputBudgetBytes(server.environment))) {
            onInvalidInput(ErrorCode.UNAVAILABLE, "the feed has its maximum number of connections");
        }
    }

    @Override
    public void onText(byte[] bytes, int offset, int length) {
        try {
            checkLimits(messageLimiter, MAX_MESSAGES_PER_SECOND);
            if (server.deferredRequests.isDeferring()) {
                server.deferredRequests.addRequest(this, Arrays.copyOfRange(bytes, offset, offset + length));
            } else {
                handleRequest(bytes, offset, length);
            }
        } catch (MessageException e) {
            disconnect(e);
        }
    }

    /** As in a callback of the connection, an exception closes only this connection. */
    void handleDeferredRequest(byte[] bytes) {
        try {
            if (!closed) {
                handleRequest(bytes, 0, bytes.length);
            }
        } catch (RuntimeException e) {
            LOG.warn("closing a market data connection after an exception", e);
            onInvalidInput(ErrorCode.UNAVAILABLE, "the feed failed to handle a request");
        }
    }

    private void handleRequest(byte[] bytes, int offset, int length) {
        try {
            input.parseMessage(bytes, offset, length);
            switch (input.getString(Field.TYPE)) {
                case "subscribe" -> changeSubscription(true);
                case "unsubscribe" -> changeSubscription(false);
                case "heartbeat" -> output.beginMessage("heartbeat").sendMessage(stream);
                case "list_feeds" -> sendFeedList();
                case "list_pairs" -> {
                    input.requireOnlyFields(TYPE_FIELD);
                    checkLimits(pairListLimiter, MAX_PAIR_LISTS_PER_SECOND);
                    statuses.requireCurrentCatalog();
                    confirmPairs(this::sendPairList);
                }
                default ->
                    throw MessageException.createForField(
                            ErrorCode.INVALID_FIELD,
                            Field.TYPE,
                            "must be one of subscribe, unsubscribe, list_pairs, list_feeds, heartbeat");
            }
        } catch (MessageException e) {
            disconnect(e);
        }
    }

    @Override
    public void onControlFrame() {
        try {
            checkLimits(messageLimiter, MAX_MESSAGES_PER_SECOND);
        } catch (MessageException e) {
            disconnect(e);
        }
    }

    @Override
    public void onInvalidInput(ErrorCode code, String description) {
        disconnect(new MessageException(code, null, description));
    }

    @Override
    public void onClosed() {
        closed = true;
        removeSubscriptions();
        server.removeConnection(this);
    }

    /** Sends up to about SEND_LIMIT_BYTES, one message per subscription in turn. Returns the number of bytes. */
    int sendMessages() {
        int sentBytes = 0;
        int idleCount = 0;
        while (idleCount < subscriptions.size() && sentBytes < SEND_LIMIT_BYTES) {
            nextIndex %= subscriptions.size();
            Subscription subscription = subscriptions.get(nextIndex);
            if (subscription.hasMessage()) {
                if (stream.pollSendableBytes(SEND_LIMIT_BYTES) == 0) {
                    break;
                }
                try {
                    sentBytes += subscription.sendMessage();
                } catch (MessageException e) {
                    disconnect(e);
                }
                idleCount = 0;
                sentInSecond = true;
            } else {
                idleCount++;
            }
            nextIndex++;
        }
        return sentBytes;
    }

    void endSubscriptions(PublishedBook book, MessageException cause) {
        for (Subscription subscription : List.copyOf(subscriptions)) {
            if (subscription.book == book) {
                releaseSubscription(subscription);
                subscriptions.remove(subscription);
                beginAnswer("refused", subscription.book.pair, subscription.getChannel())
                        .writeError(cause)
                        .sendMessage(stream);
            }
        }
    }

    void sendStatusChanges() {
        statuses.sendChanges();
    }

    void onSecond() {
        subscriptions.trimToSize(); // Only current subscriptions count toward max_subscription_count.
        int timeoutSeconds = server.settings.timeoutSeconds();
        boolean blocked = !sentInSecond && stream.getQueuedBytes() > 0;
        blockedSeconds = blocked ? blockedSeconds + 1 : 0;
        unsubscribedSeconds = hasSubscription() ? 0 : unsubscribedSeconds + 1;
        if (blockedSeconds > timeoutSeconds) {
            onInvalidInput(ErrorCode.SLOW_CONSUMER, "nothing was read for timeout_seconds=" + timeoutSeconds);
        } else if (unsubscribedSeconds > (admitted ? timeoutSeconds : 1)) {
            onInvalidInput(ErrorCode.IDLE_TIMEOUT, "no subscription for timeout_seconds=" + timeoutSeconds);
        } else if (!sentInSecond && !blocked && hasSubscription()) {
            output.beginMessage("heartbeat").sendMessage(stream);
        }
        sentInSecond = false;
    }

    private boolean hasSubscription() {
        return !subscriptions.isEmpty() || !statuses.isEmpty() || !topics.isEmpty();
    }

    private void checkLimits(RateLimiter limiter, int maxPerSecond) throws MessageException {
        if (!limiter.tryAcquirePermit(server.environment.getMonotonicNanos())) {
            throw new MessageException(
                    ErrorCode.RATE_LIMIT, null, "more than " + maxPerSecond + " such messages per second");
        }
        if (stream.getQueuedBytes() > MAX_QUEUED_BYTES + pairListBytes) {
            throw new MessageException(
                    ErrorCode.SLOW_CONSUMER, null, "unread output is above " + MAX_QUEUED_BYTES + " bytes");
        }
    }

    /** A second subscription to a channel replaces the first. An error affects only this request. */
    private void changeSubscription(boolean subscribe) {
        try {
            SubscriptionRequest request = SubscriptionRequest.decodeRequest(input, server.pairs);
            topics.removeSubscription(request.key());
            if (request.pair() != null) {
                removeSubscription(request.pair(), request.key().channel());
            }
            if (subscribe) {
                addSubscription(request);
            } else {
                SubscriptionRequest.beginAnswer(output, "unsubscribed", request.key(), request.pair())
                        .sendMessage(stream);
            }
        } catch (MessageException e) {
            refuseRequest(e);
        }
    }

    private void addSubscription(SubscriptionRequest request) throws MessageException {
        requireSubscriptionCapacity();
        DecimalPair pair = request.pair();
        String channel = request.key().channel();
        if (pair == null || request.isTopic()) {
            topics.addSubscription(request.key(), pair);
        } else if (channel.equals(StatusSubscriptions.CHANNEL)) {
            statuses.requireCurrentStatus(pair);
            beginAnswer("subscribed", pair, channel).sendMessage(stream);
            statuses.addSubscription(pair);
        } else {
            PublishedBook book = server.openBook(pair);
            server.subscriptionCount++;
            book.subscriberCount++;
            book.enableUpdateLog();
            subscriptions.add(new Subscription(
                    book, channel.equals("book"), request.afterSequence(), request.historyId(), output, stream));
            if (!readsLogs) {
                readsLogs = true;
                server.addLogReader(this);
            }
        }
    }

    private void sendFeedList() {
        try {
            input.requireOnlyFields(SYMBOL_FIELDS);
            DecimalPair pair = PairMessages.decodePair(input, server.pairs);
            output.beginMessage("feeds")
                    .writeString(Field.SYMBOL, pair.getSymbol())
                    .beginArray(Field.FEEDS);
            for (Member feed : server.listFeeds(pair.definition())) {
                Address address = feed.getWebSocketAddress();
                output.beginObject()
                        .writeString(Field.NAME, feed.getName())
                        .writeString(Field.HOST, address.host())
                        .writeInteger(Field.PORT, address.port())
                        .endObject();
            }
            output.endArray().sendMessage(stream);
        } catch (MessageException e) {
            refuseRequest(e);
        }
    }

    private void refuseRequest(MessageException error) {
        String symbol = input.findString(Field.SYMBOL);
        String channel = input.findString(Field.CHANNEL);
        String interval = input.findString(Field.INTERVAL);
        Consumer<Boolean> sendRefusal = confirmed -> {
            output.beginMessage("refused");
            echoField(Field.SYMBOL, symbol);
            echoField(Field.CHANNEL, channel);
            echoField(Field.INTERVAL, interval);
            output.writeError(PairMessages.qualifyError(error, confirmed)).sendMessage(stream);
        };
        if (error.code == ErrorCode.UNKNOWN_PAIR) {
            confirmPairs(sendRefusal);
        } else {
            sendRefusal.accept(true);
        }
    }

    private void confirmPairs(Consumer<Boolean> listener) {
        if (pendingResponseCount == MAX_PENDING_RESPONSE_COUNT) {
            listener.accept(false);
            return;
        }
        pendingResponseCount++;
        server.confirmPairs(confirmed -> {
            pendingResponseCount--;
            if (!closed) {
                listener.accept(confirmed);
            }
        });
    }

    private void sendPairList(boolean confirmed) {
        if (confirmed) {
            long queuedBytes = stream.getQueuedBytes();
            PairMessages.sendPairList(output, stream, server.pairs, server::isPairServed);
            pairListBytes = Math.max(pairListBytes, stream.getQueuedBytes() - queuedBytes);
        } else {
            onInvalidInput(ErrorCode.UNAVAILABLE, "the feed cannot confirm that its list of pairs is current");
        }
    }

    /** A connection's first subscription is exempt, so that a few connections cannot exclude all others. */
    private void requireSubscriptionCapacity() throws MessageException {
        int maxCount = server.settings.maxSubscriptionCount();
        if (server.subscriptionCount >= maxCount && hasSubscription()) {
            throw new MessageException(
                    ErrorCode.UNAVAILABLE, null, "the feed has max_subscription_count=" + maxCount + " subscriptions");
        }
    }

    private void releaseSubscription(Subscription subscription) {
        subscription.book.subscriberCount--;
        server.subscriptionCount--;
    }

    private void echoField(Field field, @Nullable String value) {
        if (value != null) {
            output.writeString(field, value);
        }
    }

    private JsonOutput beginAnswer(String type, DecimalPair pair, String channel) {
        return output.beginMessage(type)
                .writeString(Field.SYMBOL, pair.getSymbol())
                .writeString(Field.CHANNEL, channel);
    }

    private void removeSubscription(DecimalPair pair, String channel) {
        if (channel.equals(StatusSubscriptions.CHANNEL)) {
            statuses.removeSubscription(pair);
        }
        for (int index = 0; index < subscriptions.size(); index++) {
            Subscription subscription = subscriptions.get(index);
            if (subscription.book.pair.getPairId() == pair.getPairId()
                    && subscription.getChannel().equals(channel)) {
                releaseSubscription(subscriptions.remove(index));
                return;
            }
        }
    }

    private void removeSubscriptions() {
        subscriptions.forEach(this::releaseSubscription);
        subscriptions.clear();
        statuses.removeSubscriptions();
        topics.removeSubscriptions();
    }

    private void disconnect(MessageException cause) {
        if (!closed) {
            closed = true;
            removeSubscriptions();
            output.beginMessage("disconnect").writeError(cause).sendMessage(stream);
            stream.close();
        }
    }
}
