package io.beacon.client;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.runtime.Address;
import io.beacon.runtime.ClientTls;
import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.NetworkSecurity;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads outcome streams and drop copies from feed nodes (docs/java-client.md). Thread safe. All listeners run on the client's
 * one I/O thread; a slow listener delays them, and loses nothing.
 */
public final class FeedClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeedClient.class);

    private static final Pattern API_KEY = Pattern.compile("[\\w.-]{1,256}");

    private final List<Address> feeds;
    private final String apiKey;

    /** A drop copy from "now" can start slightly early, but it repeats nothing that this client had delivered before the call. */
    private final Map<Integer, Report> lastReportsByPairId = new ConcurrentHashMap<>();

    private final NettyEnvironment environment;
    private final ClientContext context;
    private final KeyChecker keyChecker;

    /** Uses {@link ClientTls#createDefault}. */
    public FeedClient(List<Address> feeds, String apiKey) {
        this(feeds, apiKey, ClientTls.createDefault());
    }

    /**
     * @param feeds the client addresses of the cluster's feeds; one that does not store a pair is skipped
     * @param apiKey a privileged key, or a read-only key for a drop copy
     * @param tls the trusted CAs, or null for plaintext on a trusted network
     */
    public FeedClient(List<Address> feeds, String apiKey, @Nullable ClientTls tls) {
        if (feeds.isEmpty()) {
            throw new IllegalArgumentException("feeds is empty");
        }
        this.feeds = List.copyOf(feeds);
        this.apiKey = Objects.requireNonNull(apiKey, "apiKey");
        environment = NettyEnvironment.start("beacon-feed-client");
        environment.setSecurity(new NetworkSecurity(null, null, tls, false));
        context = new ClientContext(environment, ClientSettings.createDefault());
        keyChecker = new KeyChecker(context, this.feeds, apiKey);
    }

    /**
     * Delivers each outcome of a pair from firstSequence on, once and in order, across feed failures.
     *
     * @return the subscription; cancel it to unsubscribe. It completes after {@link #close}, and fails with
     *     ClientException if the key or pair is refused, or with the exception that listener threw.
     */
    public CompletableFuture<Void> subscribeToOutcomes(int pairId, long firstSequence, Consumer<Report> listener) {
        return subscribeToOutcomes(pairId, firstSequence, Cursors.NO_TIMESTAMP, listener);
    }

    /**
     * Continues from a stored position. previousTimestampNanos is that of the report before firstSequence. The subscription fails if a
     * restore or an accepted loss has discarded that report. Without the timestamp, it also fails if one may have.
     */
    public CompletableFuture<Void> subscribeToOutcomes(
            int pairId, long firstSequence, long previousTimestampNanos, Consumer<Report> listener) {
        return subscribe(pairId, firstSequence, previousTimestampNanos, false, listener, null);
    }

    /**
     * As {@link #subscribeToOutcomes(int, long, long, Consumer)}. About once a second, completionListener gets a System.nanoTime() such that
     * listener has every outcome from before it. A feed of release 0.5.0 causes no such call.
     */
    public CompletableFuture<Void> subscribeToOutcomes(
            int pairId,
            long firstSequence,
            long previousTimestampNanos,
            Consumer<Report> listener,
            LongConsumer completionListener) {
        return subscribe(pairId, firstSequence, previousTimestampNanos, false, listener, completionListener);
    }

    /** As {@link #subscribeToOutcomes}, for the acks and order reports of the key's account. firstSequence 0 starts now. */
    public CompletableFuture<Void> subscribeToDropCopy(int pairId, long firstSequence, Consumer<Report> listener) {
        return subscribeToDropCopy(pairId, firstSequence, Cursors.NO_TIMESTAMP, listener);
    }

    /** As {@link #subscribeToOutcomes(int, long, long, Consumer)}, for the acks and order reports of the key's account. */
    public CompletableFuture<Void> subscribeToDropCopy(
            int pairId, long firstSequence, long previousTimestampNanos, Consumer<Report> listener) {
        return subscribe(pairId, firstSequence, previousTimestampNanos, true, listener, null);
    }

    /**
     * Finds the account of checkedKey, or none if that key is invalid or revoked. The client's own key must be privileged. The future
     * waits for as long as no feed can tell, so give it a timeout.
     */
    public CompletableFuture<OptionalInt> checkKey(String checkedKey) {
        if (!API_KEY.matcher(checkedKey).matches()) {
            return CompletableFuture.completedFuture(OptionalInt.empty());
        }
        CompletableFuture<OptionalInt> accountId = new CompletableFuture<>();
        environment.execute(() -> keyChecker.checkKey(checkedKey, accountId));
        return accountId;
    }

    /** Checks that the outcome with sequence and timestampNanos is in the pair's current history. It needs a privileged key. */
    public PositionWatch watchPosition(int pairId, long sequence, long timestampNanos) {
        return new PositionWatch(environment::execute, context, feeds, apiKey, pairId, sequence, timestampNanos);
    }

    /** Reads all pairs of the cluster. The future fails with ClientException if the key is refused or the client closes. */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent actions cannot fail.
    public CompletableFuture<List<Pair>> listPairs() {
        PairListRequest request = new PairListRequest(context, feeds, apiKey);
        environment.execute(request::start);
        request.result.whenComplete((unused, failure) -> environment.execute(request::close));
        CompletableFuture.anyOf(request.result, environment.getTermination())
                .whenComplete((unused, failure) ->
                        request.result.completeExceptionally(new ClientException("the client is closed")));
        return request.result;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The dependent actions cannot fail.
    private CompletableFuture<Void> subscribe(
            int pairId,
            long firstSequence,
            long previousTimestampNanos,
            boolean dropCopy,
            Consumer<Report> listener,
            @Nullable LongConsumer completionListener) {
        CompletableFuture<Void> subscription = new CompletableFuture<>();
        Report earlier = firstSequence == 0 ? lastReportsByPairId.get(pairId) : null;
        Consumer<Report> filter = report -> {
            // The timestamp tells a sequence that the pair has reused after a loss of entries.
            if (earlier == null
                    || report.sequence() > earlier.sequence()
                    || report.timestampNanos() > earlier.timestampNanos()) {
                if (dropCopy) {
                    lastReportsByPairId.put(pairId, report);
                }
                listener.accept(report);
            }
        };
        OutcomeSubscriber subscriber = new OutcomeSubscriber(
                context,
                feeds,
                apiKey,
                pairId,
                firstSequence,
                dropCopy,
                new Events(pairId, filter, subscription, completionListener));
        if (completionListener != null) {
            subscriber.enableConfirmations();
        }
        subscriber.setPreviousTimestampNanos(previousTimestampNanos);
        environment.execute(subscriber::start);
        subscription.whenComplete((unused, failure) -> environment.execute(subscriber::close));
        environment.getTermination().whenComplete((unused, failure) -> {
            if (failure == null) {
                subscription.complete(null);
            } else {
                subscription.completeExceptionally(failure);
            }
        });
        return subscription;
    }

    @Override
    public void close() {
        environment.close();
    }

    private record Events(
            int subscribedPairId,
            Consumer<Report> listener,
            CompletableFuture<Void> subscription,
            @Nullable LongConsumer completionListener)
            implements OutcomeSubscriber.Listener {
        @Override
        public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
            try {
                if (!subscription.isDone()) {
                    listener.accept(Report.copyOutcome(pairId, partitionId, epoch, outcome));
                }
            } catch (Exception e) {
                subscription.completeExceptionally(e);
            }
        }

        @Override
        public void onComplete(long monotonicNanos) {
            if (completionListener != null && !subscription.isDone()) {
                completionListener.accept(monotonicNanos);
            }
        }

        @Override
        public void onUnserved(String cause) {
            LOG.warn("no feed of the client's list serves pairId={}, retrying: {}", subscribedPairId, cause);
        }

        @Override
        public void onProtocolViolation(String description) {
            LOG.error("the feed violated the protocol: {}", description);
        }

        @Override
        public void onTerminated(DisconnectReason reason, String text) {
            subscription.completeExceptionally(
                    new ClientException("the feed ended the subscription: reason=" + reason + ": " + text, reason));
        }
    }
}
