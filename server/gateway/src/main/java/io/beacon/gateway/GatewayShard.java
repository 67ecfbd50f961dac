package io.beacon.gateway;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Metric;
import io.beacon.runtime.MetricSink;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard of a gateway: client sessions, and the routing of their commands to the owners of pairs. A gateway process
 * runs {@link GatewaySettings#shardCount} shards, each on its own environment; they share the client port and a {@link Gateway}. Every
 * method is called on the environment's thread.
 */
public final class GatewayShard {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayShard.class);
    private static final Metric CONNECTIONS = Metric.createGauge("gateway_sessions", "Open client sessions.");
    private static final Metric BUFFERED_RECORDS =
            Metric.createGauge("gateway_buffered_records", "Unresolved commands and held reports.");
    private static final int RANDOM_ID_BITS = 17;

    /** The indexes from {@link GatewaySettings#MAX_SHARD_COUNT} on are for shards that serve only another protocol. */
    private static final int SHARD_INDEX_COUNT = 32;

    private static final int MAX_MEMBER_COUNT = (1 << (Integer.SIZE - 1 - RANDOM_ID_BITS)) / SHARD_INDEX_COUNT;

    private final Catalog initialCatalog;
    private final Member self;
    private final int shardIndex;
    private final long incarnation;
    private final ShardResources resources;
    private final Router router;
    private final SessionManager sessionManager;
    private final BinaryAdapter binaryAdapter;
    private volatile Catalog newestCatalog;
    private Consumer<Catalog> catalogListener = catalog -> {};

    /** Creates the only shard of a gateway, which then serves its links on the same environment. */
    public GatewayShard(
            Environment environment, Catalog catalog, Member self, ApiKeys apiKeys, GatewaySettings settings) {
        this(environment, catalog, new Gateway(environment, self, settings), apiKeys, 0);
    }

    public GatewayShard(Environment environment, Catalog catalog, Gateway gateway, ApiKeys apiKeys, int shardIndex) {
        GatewaySettings settings = gateway.getSettings();
        initialCatalog = catalog;
        newestCatalog = catalog;
        self = gateway.getMember();
        this.shardIndex = shardIndex;
        incarnation = gateway.getIncarnation();
        RoundClock clock = new RoundClock(environment);
        resources = new ShardResources(
                environment,
                settings,
                createGatewayId(environment, self.index(), shardIndex),
                clock,
                new SlotPool(),
                new SessionTable(),
                new FeedLinks(environment, catalog, settings),
                new TrafficReporter(clock));
        router = new Router(resources, gateway.createPartitionConnector(environment), catalog);
        sessionManager = new SessionManager(
                resources, router, apiKeys, catalog.getMembers(Role.GATEWAY).size() > 1);
        binaryAdapter = new BinaryAdapter(sessionManager);
    }

    public void start() {
        startWithoutBinaryPort();
        resources.environment().listen(self.getClientAddress(), ConnectionKind.CLIENT, binaryAdapter::createHandler);
        LOG.info("{} accepts clients at {}: gatewayId={}", self.getName(), self.getClientAddress(), getGatewayId());
    }

    /** Starts a shard whose sessions all come from {@link #openSession}. */
    public void startWithoutBinaryPort() {
        Environment environment = resources.environment();
        updateCatalog(initialCatalog);
        environment.addPoller(this::poll);
        environment.scheduleRepeating(
                TimeUnit.MILLISECONDS.toNanos(SessionManager.TICK_MILLIS), sessionManager::onTick);
        CoordinatorClient.Listener listener = new CoordinatorClient.Listener() {
            @Override
            public void onCatalog(Catalog catalog) {
                updateCatalog(catalog);
                catalogListener.accept(catalog);
            }

            @Override
            public @Nullable String getNotReadyReason() {
                return GatewayShard.this.getNotReadyReason();
            }

            @Override
            public void collectMetrics(MetricSink sink) {
                sink.addValue(CONNECTIONS, getConnectionCount());
                sink.addValue(BUFFERED_RECORDS, getBufferedRecordCount());
                resources.traffic().collectMetrics(sink);
            }
        };
        CoordinatorClient coordinators =
                new CoordinatorClient(environment, initialCatalog, self, incarnation, listener);
        environment.scheduleRepeating(
                TrafficReporter.INTERVAL_NANOS,
                () -> resources.traffic().broadcastTraffic(router.getTradingChannels(), coordinators));
        if (shardIndex == 0) {
            new PartitionMonitor(resources, router, coordinators).start();
        }
    }

    /** Opens a session for the adapter of another client protocol, which runs on this shard's thread. */
    public Session openSession(SessionTransport transport) {
        return sessionManager.openSession(transport);
    }

    /** Returns the newest catalog that this shard has received. Any thread may call it. */
    public Catalog getCatalog() {
        return newestCatalog;
    }

    /** Returns the newest lists, or null until a partition has had its turn to send newer ones. Any thread may call it. */
    public @Nullable AccessLists findConfirmedAccessLists() {
        return router.getPartitionLinks().findConfirmedAccessLists();
    }

    /** Sets the receiver of each catalog that a coordinator sends. */
    public void setCatalogListener(Consumer<Catalog> listener) {
        catalogListener = listener;
    }

    public int getGatewayId() {
        return resources.gatewayId();
    }

    /** Returns the first pair without a reachable owner, or null. Clients are served on all other pairs meanwhile. */
    public @Nullable String getNotReadyReason() {
        return router.getNotReadyReason();
    }

    public int getConnectionCount() {
        return resources.sessionTable().getSessionCount();
    }

    /** Returns the number of unresolved entries and held reports; it is 0 when all clients are idle. */
    public int getBufferedRecordCount() {
        return resources.slotPool().getUsedCount();
    }

    void updateCatalog(Catalog catalog) {
        newestCatalog = catalog;
        resources.feedLinks().updateCatalog(catalog);
        router.updateCatalog(catalog);
        sessionManager.applyAccessLists();
        binaryAdapter.updateCatalog(catalog);
    }

    private boolean poll() {
        boolean workRemains = sessionManager.getLoginScheduler().pollLogins();
        sessionManager.getBudget().checkHeapUsage();
        router.pollChannels();
        resources.clock().endRound();
        return workRemains;
    }

    /**
     * Member and shard index make the identifier unique among live shards. The random bits distinguish a restarted
     * shard from its predecessor, so that owners notice the predecessor's loss and cancel its sessions' orders. If they
     * repeat, an owner admits this shard only after that cancellation.
     */
    private static int createGatewayId(Environment environment, int memberIndex, int shardIndex) {
        if (memberIndex >= MAX_MEMBER_COUNT || shardIndex < 0 || shardIndex >= SHARD_INDEX_COUNT) {
            throw new IllegalArgumentException("memberIndex=" + memberIndex + " must be below " + MAX_MEMBER_COUNT
                    + " and shardIndex=" + shardIndex + " below " + SHARD_INDEX_COUNT);
        }
        int shardNumber = memberIndex * SHARD_INDEX_COUNT + shardIndex;
        return shardNumber << RANDOM_ID_BITS | environment.getRandom().nextInt(1, 1 << RANDOM_ID_BITS);
    }
}
