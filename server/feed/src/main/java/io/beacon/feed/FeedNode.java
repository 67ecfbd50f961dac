package io.beacon.feed;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.feed.statistics.SharedStatistics;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the outcome streams of its pairs, and serves them to subscribers and to recovering gateways. It is off the ack
 * path, and everything that it stores can be regenerated from checkpoints and the journal.
 */
public final class FeedNode {
    private static final Metric SUBSCRIBERS =
            Metric.createGauge("feed_subscribers", "Open connections to the outcome stream.");

    private static final Metric RECOVERY_READS =
            Metric.createGauge("feed_recovery_reads", "Open reads of missed outcomes for gateways.");

    private static final Metric LAG =
            Metric.createGauge("feed_lag_seconds", "How far the slowest stream trails its pair.");

    private final Environment environment;
    private final Catalog initialCatalog;
    private final Member member;
    private final ApiKeys apiKeys;
    private final FeedSettings settings;

    private Consumer<Catalog> catalogListener = catalog -> {};
    private final CatalogFreshness catalogFreshness = new CatalogFreshness();
    private Supplier<@Nullable String> marketDataProblem = () -> null;
    private SharedStatistics sharedStatistics = new SharedStatistics();
    private @Nullable Services services;

    public FeedNode(Environment environment, Catalog catalog, Member member, ApiKeys apiKeys, FeedSettings settings) {
        this.environment = environment;
        this.initialCatalog = catalog;
        this.member = member;
        this.apiKeys = apiKeys;
        this.settings = settings;
    }

    /** Reads the index of the stored outcomes, then subscribes and accepts connections. */
    public void start() {
        long incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
        CoordinatorEvents events = new CoordinatorEvents();
        CoordinatorClient coordinators =
                new CoordinatorClient(environment, initialCatalog, member, incarnation, events);
        events.coordinators = coordinators;
        OutcomeStore store = new OutcomeStore(environment, settings);
        store.getLog().openSegments(initialCatalog.clusterId(), () -> {
            services = new Services(store, coordinators::getCatalog);
            coordinators.sendHeartbeat();
        });
    }

    /** Sets the receiver of each catalog that a coordinator sends. */
    public void setCatalogListener(Consumer<Catalog> listener) {
        catalogListener = listener;
    }

    /** Sets the source of the degraded reason of this process's market data, which has no link to the coordinators. */
    public void setMarketDataProblemSource(Supplier<@Nullable String> source) {
        marketDataProblem = source;
    }

    /** Sets where the trade statistics are published. Call it before {@link #start}. */
    public void setStatistics(SharedStatistics statistics) {
        sharedStatistics = statistics;
    }

    /** Returns the highest outcome sequence that this feed can serve for a pair, or 0. */
    public long getLastSequence(int pairId) {
        PairStream stream = services == null ? null : services.streams.findStream(pairId);
        return stream == null ? 0 : stream.getLastSequence();
    }

    /** Returns false if the catalog may lack a pair, or have an old trading status. Any thread may call it. */
    public boolean isCatalogCurrent() {
        return catalogFreshness.isCurrent();
    }

    /** Returns whether the leading coordinator has lately confirmed the catalog. Any thread may call it. */
    public boolean hasLeader() {
        return catalogFreshness.hasLeader();
    }

    public int getRecoveryReadCount() {
        return services == null ? 0 : services.gateways.getReadCount();
    }

    private final class Services {
        private final OutcomeStore store;
        private final FeedResources resources;
        private final Regenerator regenerator;
        private final Predicate<Block> isPinned;
        private final StatisticsService statistics;
        private final PairStreams streams;
        private final SubscriberServer subscribers;
        private final ChainRegenerator chainRegenerator;
        private final RecoveryServer gateways;

        private Services(OutcomeStore store, Supplier<Catalog> catalogSource) {
            this.store = store;
            resources = new FeedResources(environment, catalogSource, member);
            regenerator = new Regenerator(environment, resources.replays, settings, store);
            isPinned = regenerator::isPinned;
            chainRegenerator = new ChainRegenerator(environment, resources.replays, settings, store);
            RelaySender relay = new RelaySender(environment);
            RunClock clock = new RunClock(environment, 2 * RelaySender.HEARTBEAT_NANOS);
            environment.scheduleRepeating(RelaySender.HEARTBEAT_NANOS, clock::getNanos);
            PeerCopier copier = new PeerCopier(environment, clock, store, resources);
            StreamServices shared = new StreamServices(
                    environment,
                    clock,
                    store,
                    resources,
                    regenerator,
                    chainRegenerator,
                    copier,
                    new Backfiller(environment, store, copier, regenerator),
                    new StreamMonitor(environment, clock, this::onPause),
                    relay,
                    this::disconnectReaders);
            statistics = new StatisticsService(shared, settings, sharedStatistics);
            streams = new PairStreams(environment, catalogSource.get(), member, shared, statistics::onStreamChange);
            gateways = new RecoveryServer(environment, streams);
            subscribers = new SubscriberServer(environment, streams, apiKeys, settings.maxSubscriberCount());
            environment.addPoller(this::poll);
            environment.listen(
                    member.getInternalAddress(),
                    ConnectionKind.INTERNAL,
                    () -> new RecoveryConnection(gateways, relay));
            environment.listen(member.getClientAddress(), ConnectionKind.CLIENT, subscribers::createHandler);
        }

        private void onPause() {
            streams.onPause();
        }

        private void disconnectReaders(int pairId) {
            subscribers.disconnectAfterLoss(pairId);
            gateways.closeConnections();
            statistics.discardStatistics(pairId);
        }

        /** Readers run between the producers and the eviction, so that they see each new block at least once. */
        private boolean poll() {
            boolean hasMore = regenerator.poll();
            hasMore |= gateways.poll();
            hasMore |= chainRegenerator.poll();
            hasMore |= subscribers.poll();
            hasMore |= statistics.poll();
            store.getLog().submitBatches();
            store.trimCache(isPinned);
            return hasMore || regenerator.hasNewRequest();
        }
    }

    private final class CoordinatorEvents implements CoordinatorClient.Listener {
        private @Nullable CoordinatorClient coordinators;

        @Override
        public void onHeartbeat() {
            if (services != null && coordinators != null) {
                services.streams.broadcastUnverifiedEntries(coordinators);
                catalogFreshness.onHeartbeat(services.streams.getLinks(), coordinators.getCatalog());
            }
        }

        @Override
        public void onLeaderHeartbeat() {
            catalogFreshness.recordAnnouncement();
            if (services != null) {
                services.subscribers.access.recordLeaderHeartbeat();
            }
        }

        @Override
        public List<Address> listNewerCatalogHolders(long version) {
            return services == null
                    ? List.of()
                    : services.streams.getLinks().getAnnouncements().listNewerHolders(version);
        }

        @Override
        public void onCatalog(Catalog catalog) {
            catalogListener.accept(catalog);
            if (services != null) {
                Catalog previous = services.streams.getCatalog();
                services.streams.updateCatalog(catalog);
                services.subscribers.disconnectRevokedKeys();
                if (catalog.invalidatesLogins(previous)) {
                    services.subscribers.disconnectAfterCatalogChange();
                }
            }
        }

        @Override
        public void collectMetrics(MetricSink sink) {
            sink.addValue(LAG, services == null ? 0 : services.streams.computeMaxDelayNanos() / 1e9);
            sink.addValue(RECOVERY_READS, getRecoveryReadCount());
            sink.addValue(SUBSCRIBERS, services == null ? 0 : services.subscribers.getConnectionCount());
        }

        @Override
        public @Nullable String getDegradedReason() {
            if (services == null) {
                return null;
            }
            return Stream.of(
                            services.resources.getDegradedReason(),
                            services.streams.getDegradedReason(),
                            marketDataProblem.get())
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }

        @Override
        public @Nullable String getNotReadyReason() {
            return services == null
                    ? "reading the index of the stored outcomes"
                    : services.streams.findNotReadyReason(pair -> true);
        }
    }
}
