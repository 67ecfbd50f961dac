package io.beacon.api;

import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The cluster's pairs, as a feed last listed them. Thread safe. */
final class PairDirectory {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final FeedClient client;
    private volatile Map<String, Pair> pairsBySymbol = Map.of();
    private CompletableFuture<List<Pair>> lastRequest = CompletableFuture.completedFuture(List.of());
    private long lastRequestNanos = System.nanoTime() - MAX_AGE_NANOS - 1;

    PairDirectory(FeedClient client) {
        this.client = client;
    }

    List<Pair> listPairs() {
        return readPairs(System.nanoTime() - MAX_AGE_NANOS);
    }

    /** Only a list that was requested after this call can show that symbol is unknown. */
    Pair getPair(String symbol) {
        if (!pairsBySymbol.containsKey(symbol)) {
            readPairs(System.nanoTime());
        }
        Pair pair = pairsBySymbol.get(symbol);
        if (pair == null) {
            throw new ApiException(404, "unknown_pair", "symbol is not a known pair");
        }
        return pair;
    }

    private List<Pair> readPairs(long minRequestNanos) {
        while (true) {
            CompletableFuture<List<Pair>> request;
            boolean isRecent;
            synchronized (this) {
                if (lastRequest.isDone() && lastRequestNanos - minRequestNanos < 0) {
                    lastRequestNanos = System.nanoTime();
                    lastRequest = client.listPairs()
                            .orTimeout(ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .thenApply(this::storePairs);
                }
                request = lastRequest;
                isRecent = lastRequestNanos - minRequestNanos >= 0;
            }
            List<Pair> pairs = ApiException.awaitFeedResponse(request.copy());
            if (isRecent) {
                return pairs;
            }
        }
    }

    private List<Pair> storePairs(List<Pair> pairs) {
        pairsBySymbol = pairs.stream().collect(Collectors.toMap(Pair::symbol, pair -> pair));
        return pairs;
    }
}
