package io.beacon.sink;

import io.beacon.client.FeedClient;
import io.beacon.client.Pair;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

        IntPredicate createPairIdFilter(int workerIndex) {
            return pairId -> pairId % shardCount == shardIndex && pairId / shardCount % connectionCount == workerIndex;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(PostgresSink.class);
    private static final long PAIR_LIST_INTERVAL_MILLIS = 1000;
    private static final int PAIR_LIST_TIMEOUT_SECONDS = 10;

    private PostgresSink() {}

    /** Ends only with an exception. It fails at once if the database is unreachable at the start, and retries later outages. */
    public static void copyOutcomes(Database database, FeedAccessMonitor feeds, Settings settings, SinkMetrics metrics)
            throws InterruptedException {
        try {
            database.migrateSchema();
        } catch (SQLException e) {
            throw new IllegalStateException("cannot prepare the database: " + e.getMessage(), e);
        }
        while (true) {
            FeedAccess access = feeds.getAccess();
            try {
                copyUntilAccessChanges(database, feeds, access, settings, metrics);
            } catch (CompletionException e) {
                // The feeds refuse the key of a rotated secret at once.
                feeds.refreshAccess();
                if (feeds.getAccess().equals(access)) {
                    throw e;
                }
            }
        }
    }

    private static void copyUntilAccessChanges(
            Database database, FeedAccessMonitor feeds, FeedAccess access, Settings settings, SinkMetrics metrics)
            throws InterruptedException {
        CompletableFuture<Void> termination = new CompletableFuture<>();
        try (FeedClient client = access.createClient()) {
            List<SinkWorker> workers = new ArrayList<>();
            for (int index = 0; index < settings.connectionCount(); index++) {
                workers.add(new SinkWorker(database, access::createClient, settings, index, metrics, termination));
                new Thread(workers.get(index)::runWithRetries, "sink-" + index).start();
            }
            long requestNanos = System.nanoTime();
            CompletableFuture<List<Pair>> pairs = client.listPairs();
            while (feeds.getAccess().equals(access)) {
                CompletableFuture.anyOf(termination, pairs)
                        .completeOnTimeout(null, PAIR_LIST_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join();
                if (!pairs.isDone()) {
                    LOG.warn("no feed lists the pairs, retrying: feeds={}", access);
                    continue;
                }
                for (SinkWorker worker : workers) {
                    worker.setPairs(pairs.join(), requestNanos);
                }
                Thread.sleep(PAIR_LIST_INTERVAL_MILLIS);
                requestNanos = System.nanoTime();
                pairs = client.listPairs();
            }
        } finally {
            termination.complete(null);
        }
    }
}
