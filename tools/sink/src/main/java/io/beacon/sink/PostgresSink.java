package io.beacon.sink;

import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Copies the outcome streams into PostgreSQL exactly once (docs/postgres.md). */
public final class PostgresSink {
    /** The process copies the pairs whose identifier modulo shardCount is shardIndex, over connectionCount connections. */
    public record Settings(int shardIndex, int shardCount, int connectionCount, boolean keepsUnfilledOrders) {
        private static final int MAX_CONNECTION_COUNT = 64;

        public Settings {
            if (shardIndex < 0 || shardIndex >= shardCount) {
                throw new IllegalArgumentException("shardIndex must be from 0 to shardCount - 1: shardIndex="
                        + shardIndex + ", shardCount=" + shardCount);
            }
            if (connectionCount < 1 || connectionCount > MAX_CONNECTION_COUNT) {
                throw new IllegalArgumentException("connectionCount must be from 1 to " + MAX_CONNECTION_COUNT
                        + ": connectionCount=" + connectionCount);
            }
        }

        private IntPredicate createPairIdFilter(int workerIndex) {
            return pairId -> pairId % shardCount == shardIndex && pairId / shardCount % connectionCount == workerIndex;
        }
    }

    private static final long PAIR_LIST_INTERVAL_MILLIS = 1000;

    private PostgresSink() {}

    /** Ends only with an exception. It fails at once if the database is unreachable at the start, and retries later outages. */
    public static void copyOutcomes(Database database, Supplier<FeedClient> feedClientFactory, Settings settings)
            throws InterruptedException {
        try {
            database.migrateSchema();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot prepare the database: " + e.getMessage(), e);
        }
        CompletableFuture<Void> termination = new CompletableFuture<>();
        try (FeedClient client = feedClientFactory.get()) {
            List<SinkWorker> workers = new ArrayList<>();
            for (int index = 0; index < settings.connectionCount(); index++) {
                workers.add(new SinkWorker(
                        database,
                        feedClientFactory,
                        settings.createPairIdFilter(index),
                        settings.keepsUnfilledOrders(),
                        termination));
                new Thread(workers.get(index)::runWithRetries, "sink-" + index).start();
            }
            while (true) {
                CompletableFuture<List<Pair>> pairs = client.listPairs();
                CompletableFuture.anyOf(termination, pairs).join();
                workers.forEach(worker -> worker.setPairs(pairs.join()));
                Thread.sleep(PAIR_LIST_INTERVAL_MILLIS);
            }
        } finally {
            termination.complete(null);
        }
    }
}
