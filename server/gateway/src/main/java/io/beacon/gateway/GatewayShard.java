package io.beacon.gateway;

import io.beacon.cluster.AccessLists;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogAnnouncements;
import io.beacon.cluster.GatewayIds;
import io.beacon.cluster.Member;
import io.beacon.cluster.MemberChanges;
import io.beacon.cluster.PairIndex;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.DisconnectReason;
import io.beacon.routing.AccessConfirmation;
import io.beacon.routing.OwnerConfirmations;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    private final Gateway gateway;
    private final Member self;
    private final int shardIndex;

    private final ShardResources resources;
    private final Router router;
    private final SessionManager sessionManager;
    private final BinaryAdapter binaryAdapter;
    private final PeerGateways peerGateways;
    private final SessionHandover handover;
    private final AccessConfirmation accessConfirmation;
    private volatile Catalog newestCatalog;

    /** Creates the only shard of a gateway, which then serves its links on the same environment. */
    public GatewayShard(
            Environment environment, Catalog catalog, Member self, ApiKeys apiKeys, GatewaySettings settings) {
        this(environment, catalog, new Gateway(environment, catalog, self, settings), apiKeys, 0);
    }

    public GatewayShard(Environment environment, Catalog catalog, Gateway gateway, ApiKeys apiKeys, int shardIndex) {
        GatewaySettings settings = gateway.getSettings();

        this.gateway = gateway;
        newestCatalog = catalog;
        self = gateway.getMember();
        this.shardIndex = shardIndex;

        RoundClock clock = new RoundClock(environment);
        resources = new ShardResources(
                environment,
                settings,
                GatewayIds.createGatewayId(environment.getRandom(), self.index(), shardIndex),
                clock,
                new SlotPool(),
                new SessionTable(),
                new FeedLinks(environment, catalog, settings),
                new TrafficReporter(clock));
        router = new Router(resources, gateway.createPartitionConnector(environment), catalog, shardIndex == 0);
        resources.feedLinks().attachPartitionLinks(router.getPartitionLinks());
        sessionManager = new SessionManager(resources, router, apiKeys, catalog);
        handover = new SessionHandover(resources.sessionTable(), router.getRegistryChannel());
        binaryAdapter =
                new BinaryAdapter(sessionManager, router.getPartitionLinks().getOpenedAuctions());
        accessConfirmation = new AccessConfirmation(environment, router.getPartitionLinks(), this::getCatalog);
        peerGateways = new PeerGateways(environment, router, resources.sessionTable(), self, catalog);
    }

    public void start() {
        startWithoutBinaryPort();
        resources.environment().listen(self.getClientAddress(), ConnectionKind.CLIENT, binaryAdapter::createHandler);
        LOG.info("{} accepts clients at {}: gatewayId={}", self.getName(), self.getClientAddress(), getGatewayId());
    }

    /** Starts a shard whose sessions all come from {@link #openSession}. */
    public void startWithoutBinaryPort() {
        Environment environment = resources.environment();
        ShardPipe pipe = gateway.addShard(environment, new GatewayRequests());
        environment.addPoller(this::poll);
        environment.scheduleRepeating(TimeUnit.MILLISECONDS.toNanos(SessionManager.TICK_MILLIS), () -> {
            sessionManager.onTick();
            peerGateways.onTick();
            handover.onTick();
            pipe.publishReadiness();
        });
        environment.addMetricSource(new MetricSource() {
            @Override
            public void collectMetrics(MetricSink sink) {
                sink.addValue(CONNECTIONS, getConnectionCount());
                sink.addValue(BUFFERED_RECORDS, getBufferedRecordCount());
                resources.traffic().collectMetrics(sink);
            }
        });
        if (shardIndex == 0) {
            new PartitionMonitor(resources, router, this::getCatalog, pipe).start();
            peerGateways.startServer();
        }
    }

    /** Opens a session for the adapter of another client protocol, which runs on this shard's thread. */
    public Session openSession(SessionTransport transport) {
        return sessionManager.openSession(transport);
    }

    /** Creates an index for use on this shard's thread. */
    public PairIndex createPairIndex() {
        return new PairIndex(this::getCatalog, router.getPartitionLinks().getOpenedAuctions());
    }

    /** Returns the newest catalog that this shard has received. Any thread may call it. */
    public Catalog getCatalog() {
        return newestCatalog;
    }

    /** Returns the newest lists, or null until a partition has had its turn to send newer ones. Any thread may call it. */
    public @Nullable AccessLists findConfirmedAccessLists() {
        return router.getPartitionLinks().findConfirmedAccessLists();
    }

    /** Returns the session registry's last outcome before a recent pause of this shard, or 0 without one. Thread safe. */
    public long findRegistryCursorBeforePause() {
        return sessionManager.getRegistryPositions().findCursorBeforePause();
    }

    /** Returns a sequence that the session registry had reached ageNanos ago, or 0. Thread safe. */
    public long findRegistryCursor(long ageNanos) {
        return sessionManager.getRegistryPositions().findCursor(ageNanos);
    }

    public OwnerConfirmations getRegistryConfirmations() {
        return router.getRegistryConfirmations();
    }

    /** Returns lists that were current at sinceNanos or later, or null while they await their confirmation. */
    public @Nullable AccessLists pollCurrentAccessLists(long sinceNanos) {
        return accessConfirmation.pollConfirmation(sinceNanos)
                ? router.getPartitionLinks().getAccessLists()
                : null;
    }

    public int getGatewayId() {
        return resources.gatewayId();
    }

    /** Returns the first pair without a reachable owner, or null. Clients are served on all other pairs meanwhile. */
    public @Nullable String getNotReadyReason() {
        return router.getNotReadyReason();
    }

    /** Returns why a client should not move a working session to this gateway, or null. A null pairIds stands for every pair. */
    public @Nullable String findResumeObstacle(@Nullable List<Integer> pairIds) {
        return binaryAdapter.findResumeObstacle(pairIds);
    }

    /** Returns whether this shard ends every session, because it reaches no partition that could serve one. Any thread may call it. */
    public boolean isIsolated() {
        return sessionManager.isIsolated();
    }

    /** Returns whether this shard ends the sessions that need some pair, which another gateway may serve. Any thread may call it. */
    public boolean isCutOffFromOwner() {
        return peerGateways.hasCutOffChannel();
    }

    /** Returns whether this shard is ending its sessions because the gateway drains. */
    public boolean isHandingOverSessions() {
        return handover.isRunning();
    }

    public int getConnectionCount() {
        return resources.sessionTable().getSessionCount();
    }

    /** Returns the number of unresolved entries and held reports; it is 0 when all clients are idle. */
    public int getBufferedRecordCount() {
        return resources.slotPool().getUsedCount();
    }

    private boolean poll() {
        boolean workRemains = sessionManager.getLoginScheduler().pollLogins();
        sessionManager.getBudget().checkHeapUsage();
        router.pollChannels();
        while (sessionManager.getPairRecorder().submitRequests()) {
            router.pollChannels();
        }
        resources.clock().endRound();
        return workRemains;
    }

    private final class GatewayRequests implements ShardPipe.Shard {
        @Override
        public void updateCatalog(Catalog catalog) {
            if (catalog.invalidatesLogins(newestCatalog)) {
                for (Session session : resources.sessionTable().copySessions()) {
                    session.disconnect(DisconnectReason.UNAVAILABLE, "a restore or an upgrade has changed the catalog");
                }
            }
            newestCatalog = catalog;
            resources.feedLinks().updateCatalog(catalog);
            router.updateCatalog(catalog);
            sessionManager.updateCatalog(catalog);
            binaryAdapter.updateCatalog(catalog);
            handover.setDraining(MemberChanges.isGatewayDraining(catalog, self));
            peerGateways.updateCatalog(catalog);
            List.copyOf(sessionManager.getCatalogWaiters()).forEach(EveryPairTasks::runReadyTasks);
        }

        @Override
        public CatalogAnnouncements getAnnouncements() {
            return router.getPartitionLinks().getAnnouncements();
        }

        @Override
        public @Nullable String getNotReadyReason() {
            return router.getNotReadyReason();
        }

        @Override
        public MessageBuffer drainTraffic() {
            return resources.traffic().drainTraffic(router.listOutstandingChannels());
        }
    }
}
