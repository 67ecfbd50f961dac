package io.beacon.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.coordinator.api.AdminService;
import io.beacon.coordinator.detection.PartitionVerdicts;
import io.beacon.coordinator.election.ActingLeader;
import io.beacon.coordinator.election.LeaderElection;
import io.beacon.coordinator.election.LeaderIsolation;
import io.beacon.coordinator.status.CoordinatorMetrics;
import io.beacon.coordinator.status.PairPage;
import io.beacon.coordinator.status.TrafficLog;
import io.beacon.coordinator.takeover.PartitionLosses;
import io.beacon.coordinator.view.NodeConnections;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.CoordinatorStore;
import io.beacon.runtime.Environment;
import io.beacon.runtime.metrics.MetricSink;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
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
    private final PartitionVerdicts verdicts;
    private final LeaderIsolation isolation;
    private final ActingLeader actingLeader;
    private final LeaderElection election;
    private @Nullable CoordinatorClient coordinators;
    private Consumer<Catalog> catalogListener = catalog -> {};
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
        context = new CoordinatorContext(environment, catalog, member, apiKeys, settings);
        connections = new NodeConnections(context, this::isLeading, this::isCatalogConfirmed, this::scheduleRound);
        election = new LeaderElection(
                environment, context, store, apiKeys, connections::distributeCatalog, this::runRound);
        admin = new AdminService(context, election::getLeader, election::resignLeadership);
        verdicts = new PartitionVerdicts(environment, context, this::runRound);
        isolation = new LeaderIsolation(context, store);
        actingLeader = new ActingLeader(context, verdicts, store);
    }

    /** Adds the store's failed members to the status. */
    void setStoreProblemSource(Supplier<List<String>> source) {
        context.storeProblemSource = source;
    }

    /** Replaces the environment's generator, which is predictable. */
    void setKeyNonceSource(RandomGenerator source) {
        context.keyNonceSource = source;
    }

    /** Sets the catalog from this node's disk, and the receiver of each later one. Call it before start. */
    public void setStoredCatalog(Catalog stored, Consumer<Catalog> listener) {
        context.adoptCatalog(stored);
        context.traffic.setStoredCatalog(stored);
        catalogListener = listener;
    }

    public void start() {
        environment.listen(context.member.getInternalAddress(), ConnectionKind.INTERNAL, connections::createHandler);
        environment.scheduleRepeating(TICK_NANOS, () -> {
            context.clock.startTick();
            context.failures.recordTick(context.elapsedClock.getNanos());
            runRound();
        });
        environment.scheduleRepeating(TrafficLog.SAMPLE_INTERVAL_NANOS, context.traffic::closeSecond);
        // The coordinators report to each other like any other node.
        coordinators = new CoordinatorClient(
                environment, context.fileCatalog, context.member, 0, new CoordinatorClient.Listener() {
                    @Override
                    public void onCatalog(Catalog catalog) {
                        context.adoptCatalog(catalog);
                        catalogListener.accept(catalog);
                    }

                    @Override
                    public void onHeartbeat() {
                        actingLeader.broadcastStatus(Objects.requireNonNull(coordinators), isLeading());
                        context.coordinatorReports.broadcastReport(coordinators);
                        isolation.publishHeardCounts();
                        context.losses.broadcastAcceptance(coordinators);
                    }

                    @Override
                    public void collectMetrics(MetricSink sink) {
                        CoordinatorMetrics.collectLeadership(isLeading(), sink);
                        if (isLeading()) {
                            CoordinatorMetrics.collectCluster(context, admin.getStatusPage(PairPage.METRICS), sink);
                        }
                    }
                });
        coordinators.setStoredCatalog(context.view.getCatalog());
        store.start(election);
    }

    /** Returns the operations of the admin API, for use on the environment's thread. */
    public AdminService getAdmin() {
        return admin;
    }

    private void scheduleRound() {
        if (!roundScheduled) {
            roundScheduled = true;
            environment.schedule(EVENT_DELAY_NANOS, () -> {
                roundScheduled = false;
                runRound();
            });
        }
    }

    private void runRound() {
        context.failures.updateTimeouts();
        context.coordinatorReports.updateReports(Objects.requireNonNull(coordinators));
        verdicts.updateVerdicts();
        context.stalls.updateQuorums();
        PartitionLosses.updateLosses(context.view, context.failures);
        // Without the catalog, an elected coordinator can still order takeovers as the acting leader.
        boolean blocksElection = election.isStartStalled()
                && (context.coordinatorReports.isOwnZoneImpaired()
                        || context.view.firstPairsByGroup.values().stream()
                                .noneMatch(context.failures::hasPossibleOwner));
        String isolationCause = isolation.checkIsolation(isLeading() || blocksElection);
        if (isolationCause != null) {
            LOG.warn("resigning because {}: coordinator={}", isolationCause, context.member.getName());
            election.resignLeadership();
            isolation.startTerm();
        }
        election.checkJournalContact();
        Leader leader = election.getLeader();
        if (leader != null) {
            leader.reconcileCluster();
        }
        actingLeader.reconcileOwners(Objects.requireNonNull(coordinators), isLeading());
    }

    private boolean isCatalogConfirmed() {
        Leader leader = election.getLeader();
        return leader != null && leader.catalogs.isSynchronized() && !leader.catalogs.isRestorePending();
    }

    private boolean isLeading() {
        return election.isLeading();
    }
}
