package io.beacon.api;

import io.beacon.client.Pair;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The cluster's pairs, as a feed last listed them. Thread safe. */
final class PairDirectory {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A symbol gets another identifier only by a restore, which takes longer than this. */
    private static final long MAX_IDENTIFIER_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    private record Listing(Map<String, Pair> pairsBySymbol, long requestNanos) {}

    private final Supplier<CompletableFuture<List<Pair>>> pairSource;
    private final LongSupplier nanoClock;
    private volatile Listing listing = new Listing(Map.of(), 0);
    private CompletableFuture<List<Pair>> lastRequest = CompletableFuture.completedFuture(List.of());
    private long lastRequestNanos;

    PairDirectory(Supplier<CompletableFuture<List<Pair>>> pairSource, LongSupplier nanoClock) {
        this.pairSource = pairSource;
        this.nanoClock = nanoClock;
        lastRequestNanos = nanoClock.getAsLong() - MAX_AGE_NANOS - 1;
    }

    List<Pair> listPairs() {
        return readPairs(nanoClock.getAsLong() - MAX_AGE_NANOS);
    }

    /** Only a list that was requested after this call can show that symbol is unknown. */
    Pair getPair(String symbol) {
        if (!listing.pairsBySymbol.containsKey(symbol)) {
            readPairs(nanoClock.getAsLong());
        } else if (nanoClock.getAsLong() - listing.requestNanos > MAX_IDENTIFIER_AGE_NANOS) {
            listPairs();
        }
        Pair pair = listing.pairsBySymbol.get(symbol);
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
                    long requestNanos = nanoClock.getAsLong();
                    lastRequestNanos = requestNanos;
                    lastRequest = pairSource
                            .get()
                            .orTimeout(ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .thenApply(listed -> storePairs(listed, requestNanos));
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

    private List<Pair> storePairs(List<Pair> pairs, long requestNanos) {
        listing = new Listing(pairs.stream().collect(Collectors.toMap(Pair::symbol, pair -> pair)), requestNanos);
        return pairs;
    }
}
