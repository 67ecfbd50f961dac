package io.beacon.api;

import io.beacon.client.Pair;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cluster's pairs, as a feed last listed them. Thread safe. */
final class PairDirectory {
    private static final long MAX_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A symbol gets another identifier only by a restore, which takes longer than this. */
    private static final long MAX_IDENTIFIER_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Public data waits this long for a list, which no feed confirms while journal group 0 is down. */
    private static final long PUBLIC_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Listing(Map<String, Pair> pairsBySymbol, long requestNanos) {}

    private record Request(CompletableFuture<List<Pair>> pairs, long startNanos) {}

    private final Supplier<CompletableFuture<List<Pair>>> pairSource;
    private final LongSupplier nanoClock;
    private volatile Listing listing = new Listing(Map.of(), 0);
    private Request lastRequest;

    PairDirectory(Supplier<CompletableFuture<List<Pair>>> pairSource, LongSupplier nanoClock) {
        this.pairSource = pairSource;
        this.nanoClock = nanoClock;
        lastRequest =
                new Request(CompletableFuture.completedFuture(List.of()), nanoClock.getAsLong() - MAX_AGE_NANOS - 1);
    }

    List<Pair> listPairs() {
        return readPairs(nanoClock.getAsLong() - MAX_AGE_NANOS);
    }

    /** Only a list that was requested after this call can show that symbol is unknown. */
    Pair getPair(String symbol) {
        if (isOutdated() && listing.pairsBySymbol.containsKey(symbol)) {
            listPairs();
        }
        return getListedPair(symbol);
    }

    /** As {@link #getPair}, but it uses the last list if no feed answers. */
    Pair getPublicPair(String symbol) {
        if (isOutdated() && listing.pairsBySymbol.containsKey(symbol)) {
            Request request = requestPairs(nanoClock.getAsLong() - MAX_AGE_NANOS);
            long remainingNanos = request.startNanos + PUBLIC_WAIT_NANOS - nanoClock.getAsLong();
            var unused = request.pairs
                    .exceptionally(failure -> List.of())
                    .completeOnTimeout(List.of(), Math.max(0, remainingNanos), TimeUnit.NANOSECONDS)
                    .join();
        }
        return getListedPair(symbol);
    }

    private boolean isOutdated() {
        return nanoClock.getAsLong() - listing.requestNanos > MAX_IDENTIFIER_AGE_NANOS;
    }

    private Pair getListedPair(String symbol) {
        if (!listing.pairsBySymbol.containsKey(symbol)) {
            readPairs(nanoClock.getAsLong());
        }
        Pair pair = listing.pairsBySymbol.get(symbol);
        if (pair == null) {
            throw new ApiException(404, "unknown_pair", "symbol is not a known pair");
        }
        return pair;
    }

    /** Returns the running request, which may be older than minRequestNanos, or a recent one. */
    private synchronized Request requestPairs(long minRequestNanos) {
        if (lastRequest.pairs.isDone() && lastRequest.startNanos - minRequestNanos < 0) {
            long requestNanos = nanoClock.getAsLong();
            lastRequest = new Request(
                    pairSource
                            .get()
                            .orTimeout(ApiException.TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .whenComplete((listed, failure) -> discardPairsIfRefused(failure))
                            .thenApply(listed -> storePairs(listed, requestNanos)),
                    requestNanos);
        }
        return lastRequest;
    }

    private List<Pair> readPairs(long minRequestNanos) {
        while (true) {
            Request request = requestPairs(minRequestNanos);
            List<Pair> pairs = ApiException.awaitFeedResponse(request.pairs.copy());
            if (request.startNanos - minRequestNanos >= 0) {
                return pairs;
            }
        }
    }

    /** A feed that refuses the key may belong to a restored copy. Its market data needs no key, so only this list prevents its use. */
    private void discardPairsIfRefused(@Nullable Throwable failure) {
        if (failure != null && !(failure instanceof TimeoutException)) {
            listing = new Listing(Map.of(), 0);
        }
    }

    private List<Pair> storePairs(List<Pair> pairs, long requestNanos) {
        listing = new Listing(pairs.stream().collect(Collectors.toMap(Pair::symbol, pair -> pair)), requestNanos);
        return pairs;
    }
}
