package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.Environment;
import io.beacon.runtime.MetricSink;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator. Each one builds a {@link ClusterView} from the nodes' reports; the one that the store elects also runs
 * a {@link Leader}. No order passes through it, and no safety property depends on it.
 */
public final class CoordinatorNode {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);
    private static final long TICK_NANOS = MILLISECONDS.toNanos(20);
    /** Lets the events of one cause, such as the loss of all connections, arrive before the leader acts. */
    private static final long EVENT_DELAY_NANOS = MILLISECONDS.toNanos(2);

    private final Environment environment;
    private final CoordinatorStore store;
    private final CoordinatorContext context;
    private final NodeConnections connections;
    private final AdminService admin;
    private final LeaderIsolation isolation;
    private final ActingLeader actingLeader;
    private @Nullable CoordinatorClient coordinators;
    private @Nullable Leader leader;
    private boolean roundScheduled;

    public CoordinatorNode(
            Environment environment,
            Catalog catalog,
            Member member,
            ApiKeys apiKeys,
            CoordinatorStore store,
            CoordinatorSettings settings) {
        this.environment = environment;
        this.store = store;
        context = new CoordinatorContext(environment, catalog, member, settings);
        connections = new NodeConnections(context, () -> leader != null, this::scheduleRound);
        admin = new AdminService(context, apiKeys, () -> leader);
        isolation = new LeaderIsolation(context);
        actingLeader = new ActingLeader(context, store);
    }

    /** Adds the store's failed members to the status. */
    void setStoreProblemSource(Supplier<List<String>> source) {
        context.storeProblemSource = source;
    }

    public void start() {
        environment.listen(context.member.getInternalAddress(), ConnectionKind.INTERNAL, connections::createHandler);
        environment.scheduleRepeating(TICK_NANOS, this::runRound);
        environment.scheduleRepeating(TrafficLog.SAMPLE_INTERVAL_NANOS, context.traffic::closeSecond);
        // The coordinators report to each other like any other node.
        coordinators = new CoordinatorClient(
                environment, context.fileCatalog, context.member, 0, new CoordinatorClient.Listener() {
                    @Override
                    public void onCatalog(Catalog catalog) {
                        context.adoptCatalog(catalog);
                    }

                    @Override
                    public void onHeartbeat() {
                        actingLeader.broadcastStatus(Objects.requireNonNull(coordinators), leader != null);
                        context.losses.broadcastAcceptance(coordinators);
                    }

                    @Override
                    public void collectMetrics(MetricSink sink) {
                        CoordinatorMetrics.collectLeadership(leader != null, sink);
                        if (leader != null) {
                            CoordinatorMetrics.collectCluster(context, admin.getStatus(), sink);
                        }
                    }
                });
        store.start(new LeadershipEvents());
    }

    /** Returns the operations of the admin API, for use on the environment's thread. */
    public AdminService getAdmin() {
        return admin;
    }

    private void scheduleRound() {
        if (leader != null && !roundScheduled) {
            roundScheduled = true;
            environment.schedule(EVENT_DELAY_NANOS, () -> {
                roundScheduled = false;
                runRound();
            });
        }
    }

    private void runRound() {
        context.failures.updateTimeouts();
        context.reachability.updatePartitions();
        PartitionLosses.updateLosses(context.view, context.failures);
        if (isolation.checkIsolation(leader != null)) {
            LOG.warn("resigning because no partition is heard: coordinator={}", context.member.getName());
            store.resignLeadership();
            isolation.startTerm();
        }
        if (leader != null) {
            leader.reconcileCluster();
        }
        actingLeader.reconcileOwners(leader != null);
    }

    private final class LeadershipEvents implements CoordinatorStore.Listener {
        @Override
        public void onLeadershipAcquired(Map<String, String> records) {
            LOG.info("became the leader: coordinator={}", context.member.getName());
            isolation.startTerm();
            leader = new Leader(context, store, records, connections::distributeCatalog);
            runRound();
        }

        @Override
        public void onLeadershipLost() {
            LOG.warn("no longer the leader: coordinator={}", context.member.getName());
            Leader previous = leader;
            leader = null;
            if (previous != null) {
                previous.requests.failAllRequests();
            }
        }
    }
}
