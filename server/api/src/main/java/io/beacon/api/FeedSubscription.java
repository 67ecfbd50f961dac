package io.beacon.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.beacon.runtime.network.HttpUris;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One market data subscription on its own connection, with the last state of each symbol. Thread safe. */
final class FeedSubscription implements WebSocket.Listener {
    private static final ObjectMapper JSON = new ObjectMapper();
    /** A feed sends a heartbeat after each second without other messages. */
    private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);

    private static final long MAX_UNUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<String, JsonNode> statesBySymbol = new HashMap<>();
    private final StringBuilder text = new StringBuilder();
    private @Nullable WebSocket socket;
    private boolean closed;
    private final long createdNanos = System.nanoTime();
    private long receivedNanos = createdNanos;
    private long usedNanos = receivedNanos;

    static FeedSubscription openSubscription(HttpClient client, URI feed, String request) {
        FeedSubscription subscription = new FeedSubscription();
        URI resolvedFeed;
        try {
            resolvedFeed = HttpUris.createUri(feed.toString());
        } catch (IOException e) {
            subscription.close();
            return subscription;
        }
        var unused = client.newWebSocketBuilder()
                .connectTimeout(Duration.ofNanos(MAX_SILENCE_NANOS))
                .buildAsync(resolvedFeed, subscription)
                .thenCompose(opened -> opened.sendText(request, true))
                .whenComplete((opened, failure) -> {
                    if (failure != null) {
                        subscription.close();
                    }
                });
        return subscription;
    }

    long getAgeNanos() {
        return System.nanoTime() - createdNanos;
    }

    synchronized @Nullable JsonNode findState(String symbol) {
        usedNanos = System.nanoTime();
        return pollClosed() ? null : statesBySymbol.get(symbol);
    }

    /** Closes the subscription if its feed is silent or nobody reads it, and returns whether it is closed. */
    synchronized boolean pollClosed() {
        long nowNanos = System.nanoTime();
        if (nowNanos - receivedNanos > MAX_SILENCE_NANOS || nowNanos - usedNanos > MAX_UNUSED_NANOS) {
            close();
        }
        return closed;
    }

    @Override
    public synchronized void onOpen(WebSocket opened) {
        socket = opened;
        opened.request(Long.MAX_VALUE);
        if (closed) {
            opened.abort();
        }
    }

    @Override
    public synchronized @Nullable CompletionStage<?> onText(WebSocket source, CharSequence part, boolean last) {
        receivedNanos = System.nanoTime();
        text.append(part);
        if (last) {
            try {
                applyMessage(JSON.readTree(text.toString()));
            } catch (JsonProcessingException e) {
                close();
            }
            text.setLength(0);
        }
        return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket source, int statusCode, String reason) {
        close();
        return null;
    }

    @Override
    public void onError(WebSocket source, Throwable error) {
        close();
    }

    private void applyMessage(JsonNode message) {
        switch (message.path("type").asText()) {
            case "ticker", "depth" -> storeState(message);
            case "tickers" -> message.path("tickers").forEach(this::storeState);
            case "refused", "disconnect" -> close();
            default -> {}
        }
    }

    private void storeState(JsonNode state) {
        if (state.path("unavailable").asBoolean()) {
            statesBySymbol.remove(state.path("symbol").asText());
        } else {
            statesBySymbol.put(state.path("symbol").asText(), state);
        }
    }

    synchronized void close() {
        closed = true;
        if (socket != null) {
            socket.abort();
        }
    }
}
