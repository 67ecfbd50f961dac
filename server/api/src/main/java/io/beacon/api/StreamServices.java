package io.beacon.api;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.Pair;
import io.beacon.cluster.DecimalPair;
import io.beacon.cluster.PairDefinition;
import io.beacon.runtime.Address;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import io.beacon.sink.FeedAccess;
import io.beacon.sink.SinkHeartbeat;
import io.beacon.websocket.ReportEncoder;
import io.beacon.websocketprotocol.JsonInput;
import io.beacon.websocketprotocol.JsonOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the account streams share. They run on the environment's thread, and make their blocking calls on the workers. */
final class StreamServices implements AutoCloseable {
    /** The outcome after which a stream continues on a pair. */
    record Position(DecimalPair pair, long sequence, long timestampNanos) {}

    private static final int WORKER_COUNT = 8;
    private static final long SINK_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    final NettyEnvironment environment = NettyEnvironment.start("account-streams");
    final ClientContext context = new ClientContext(environment, ClientSettings.createDefault());
    final JsonInput input = new JsonInput();
    final JsonOutput output = new JsonOutput();
    final ReportEncoder encoder = new ReportEncoder(output);
    final AccessControl access;
    private final FeedConnections feeds;
    private final ExecutorService workers = Executors.newFixedThreadPool(WORKER_COUNT);
    private final PairDirectory pairs;
    private final HistoryDatabase database;
    private final List<Consumer<Boolean>> sinkResultHandlers = new ArrayList<>();
    private @Nullable Boolean recentSinkCurrent;

    StreamServices(FeedConnections feeds, AccessControl access, PairDirectory pairs, HistoryDatabase database) {
        this.feeds = feeds;
        this.access = access;
        this.pairs = pairs;
        this.database = database;
    }

    /** Returns the current feeds, and makes the environment trust them. */
    List<Address> prepareFeedAddresses() {
        FeedAccess current = feeds.getAccess();
        environment.setSecurity(new NetworkSecurity(null, null, current.tls(), false));
        return current.addresses();
    }

    /** Passes resultHandler whether the sink is current. All streams share a check of its heartbeats for SINK_CHECK_INTERVAL_NANOS. */
    void checkSink(Consumer<Boolean> resultHandler) {
        if (recentSinkCurrent != null) {
            resultHandler.accept(recentSinkCurrent);
            return;
        }
        sinkResultHandlers.add(resultHandler);
        if (sinkResultHandlers.size() == 1) {
            runBlocking(
                    () -> CompletableFuture.completedFuture(SinkHeartbeat.isCurrent(database.readLagMillis())),
                    this::recordSinkCheck,
                    failure -> recordSinkCheck(false));
        }
    }

    private void recordSinkCheck(boolean current) {
        recentSinkCurrent = current;
        environment.schedule(SINK_CHECK_INTERVAL_NANOS, () -> recentSinkCurrent = null);
        List<Consumer<Boolean>> handlers = List.copyOf(sinkResultHandlers);
        sinkResultHandlers.clear();
        handlers.forEach(handler -> handler.accept(current));
    }

    /**
     * Runs task on a worker, and one of the handlers on the environment's thread once its result has completed. The wait for that result
     * holds no worker, so an unavailable pair delays only the streams that use it.
     */
    <T> void runBlocking(
            Supplier<CompletableFuture<T>> task, Consumer<T> resultHandler, Consumer<ApiException> errorHandler) {
        var unused = CompletableFuture.completedFuture(task)
                .thenComposeAsync(Supplier::get, workers)
                .whenComplete((result, failure) -> environment.execute(() -> {
                    if (failure == null) {
                        resultHandler.accept(result);
                    } else {
                        errorHandler.accept(ApiException.convertFeedFailure(failure));
                    }
                }));
    }

    /**
     * Lists the pairs that the account has used, except knownPairIds. Each position is the database's own, or with fromFirstReport
     * precedes the account's first report. Blocks for the database.
     */
    CompletableFuture<List<Position>> listPositions(int accountId, int[] knownPairIds, boolean fromFirstReport) {
        record Row(String symbol, long sequence, long timestampNanos) {}
        List<Row> rows = new ArrayList<>();
        Query query = new Query()
                .append(
                        fromFirstReport
                                ? "SELECT symbol, start_sequence, start_timestamp_nanos"
                                : "SELECT symbol, last_sequence, last_timestamp_nanos")
                .append(
                        "FROM beacon.account_pairs JOIN beacon.pairs USING (pair_id) WHERE account_id = ? AND pair_id <> ALL (?)",
                        accountId,
                        knownPairIds);
        return database.startRead(
                        query,
                        null,
                        accountId,
                        row -> rows.add(new Row(row.getString(1), row.getLong(2), row.getLong(3))))
                .thenApplyAsync(
                        unused -> rows.stream()
                                .map(row -> createPosition(row.symbol, row.sequence, row.timestampNanos))
                                .toList(),
                        workers);
    }

    /** Blocks. A report needs only the pair's symbol and units. */
    Position createPosition(String symbol, long sequence, long timestampNanos) {
        Pair pair = pairs.getPair(symbol);
        var definition = new PairDefinition(
                pair.pairId(),
                symbol,
                0,
                0,
                pair.tickSize(),
                pair.lotSize(),
                pair.maxPrice(),
                pair.minQuantity(),
                pair.maxQuantity(),
                1,
                1);
        return new Position(new DecimalPair(definition), sequence, timestampNanos);
    }

    @Override
    public void close() {
        workers.shutdownNow();
        environment.close();
    }
}
