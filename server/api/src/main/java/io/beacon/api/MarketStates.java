package io.beacon.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.ClientTls;
import io.beacon.sink.FeedAccess;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Subscribes to a ticker or book at its first request, and serves the following ones from memory. Thread safe. */
final class MarketStates {
    static final int MAX_DEPTH = 100;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long ALL_TICKERS_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private record Topic(URI feed, String request) {}

    private final List<URI> feeds;
    private final HttpClient client;
    private final Map<Topic, FeedSubscription> subscriptions = new ConcurrentHashMap<>();

    MarketStates(FeedAccess access) {
        ClientTls tls = access.tls();
        feeds = access.addresses().stream()
                .map(address -> URI.create((tls != null && tls.appliesTo(address) ? "wss://" : "ws://")
                        + new Member(Role.FEED, 0, address.host(), address.port() - 1, false).getWebSocketAddress()))
                .toList();
        client = ClientTls.createHttpClient(tls, Duration.ofSeconds(1));
    }

    JsonNode getTicker(String symbol) {
        return getState(symbol, createRequest("ticker").put("symbol", symbol).toString());
    }

    JsonNode getBook(String symbol) {
        return getState(
                symbol,
                createRequest("book")
                        .put("symbol", symbol)
                        .put("depth", MAX_DEPTH)
                        .toString());
    }

    /** Omits a symbol for which no feed has current statistics. It waits for one only while a subscription is new. */
    Map<String, JsonNode> getTickers(List<String> symbols) {
        String request = createRequest("ticker").toString();
        List<FeedSubscription> sources = feeds.stream()
                .map(feed -> getSubscription(new Topic(feed, request)))
                .toList();
        Map<String, JsonNode> tickersBySymbol = new HashMap<>();
        waitUntil(System.nanoTime() + ALL_TICKERS_TIMEOUT_NANOS, () -> {
            sources.forEach(
                    source -> symbols.forEach(symbol -> tickersBySymbol.computeIfAbsent(symbol, source::findState)));
            return tickersBySymbol.size() == symbols.size()
                    || sources.stream()
                            .allMatch(
                                    source -> source.pollClosed() || source.getAgeNanos() > ALL_TICKERS_TIMEOUT_NANOS);
        });
        return tickersBySymbol;
    }

    void removeClosedSubscriptions() {
        subscriptions.values().removeIf(FeedSubscription::pollClosed);
    }

    void closeSubscriptions() {
        subscriptions.values().forEach(FeedSubscription::close);
    }

    /** A feed that does not serve the pair refuses at once, so trying each needs no knowledge of the placement. */
    private JsonNode getState(String symbol, String request) {
        Set<Topic> topics = new LinkedHashSet<>();
        feeds.stream()
                .map(feed -> new Topic(feed, request))
                .filter(this::isSubscribed)
                .forEach(topics::add);
        feeds.forEach(feed -> topics.add(new Topic(feed, request)));
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(ApiException.TIMEOUT_SECONDS);
        for (Topic topic : topics) {
            FeedSubscription subscription = getSubscription(topic);
            waitUntil(deadlineNanos, () -> subscription.findState(symbol) != null || subscription.pollClosed());
            JsonNode state = subscription.findState(symbol);
            if (state != null) {
                return state;
            }
        }
        throw ApiException.createUnavailable("no feed has current data for the pair");
    }

    private boolean isSubscribed(Topic topic) {
        FeedSubscription subscription = subscriptions.get(topic);
        return subscription != null && !subscription.pollClosed();
    }

    private FeedSubscription getSubscription(Topic topic) {
        return subscriptions.compute(
                topic,
                (key, previous) -> previous == null || previous.pollClosed()
                        ? FeedSubscription.openSubscription(client, topic.feed, topic.request)
                        : previous);
    }

    private static ObjectNode createRequest(String channel) {
        return JsonNodeFactory.instance.objectNode().put("type", "subscribe").put("channel", channel);
    }

    private static void waitUntil(long deadlineNanos, BooleanSupplier condition) {
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }
}
