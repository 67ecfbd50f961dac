package io.beacon.simulation;

import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.history.VerificationResult;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.PairFailureDecoder;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a whole cluster on the calling thread. Everything that happens follows from the seed. */
public final class Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(Simulation.class);

    /** Shorter than the client's progress timeout, so that a stall which only that timeout ends is a violation. */
    private static final long LIVENESS_TIMEOUT_NANOS = 9 * Choices.SECOND;

    static final long POLL_INTERVAL_NANOS = 20 * Choices.MILLISECOND;

    /**
     * What one seed found.
     *
     * @param violation the first failed check, or null if the seed passed
     * @param traceHash covers the time and content of every frame
     */
    public record Result(
            long seed, @Nullable Throwable violation, long traceHash, long simulatedNanos, Coverage coverage) {}

    final SimulatedWorld world;
    final Choices choices;
    final Coverage coverage = new Coverage();
    final SafetyMonitor monitor;
    final ReportedLoads loads;
    final SimulatedCluster cluster;
    final Workload workload;
    final RevokedKeys revokedKeys = new RevokedKeys(this);
    final TradingRestrictions restrictions = new TradingRestrictions(this);
    final CatalogChanges catalogChanges = new CatalogChanges(this);
    final FaultInjector injector;
    final EntryTimes entryTimes;
    final List<FundsWorkload> fundsWorkloads = new ArrayList<>();

    private final long seed;
    private final long startNanos;
    private @Nullable MixedReleases releases;

    public Simulation(long seed) {
        this(seed, ClusterPlan::createRandom);
        cluster.enableWitnesses();
    }

    /** With previousRelease, the cluster runs both releases until the faults end. */
    public static Simulation createRandom(long seed, @Nullable PreviousRelease previousRelease) {
        if (previousRelease == null) {
            return new Simulation(seed);
        }
        Simulation simulation = new Simulation(
                seed,
                choices -> MixedReleases.startAtLevel(
                        ClusterPlan.createRandom(choices), previousRelease.getFeatureLevel()));
        simulation.releases = new MixedReleases(simulation, previousRelease);
        simulation.cluster.mixReleases(simulation.releases);
        return simulation;
    }

    Simulation(long seed, Function<Choices, ClusterPlan> planner) {
        this.seed = seed;
        world = new SimulatedWorld(seed);
        startNanos = world.getMonotonicNanos();
        choices = new Choices(world.getRandom());
        monitor = new SafetyMonitor(world, restrictions::checkOutcome);
        loads = new ReportedLoads(world);
        long sessionTimeoutNanos = choices.pickInt(300, 1500) * Choices.MILLISECOND;
        cluster = new SimulatedCluster(world, planner.apply(choices), sessionTimeoutNanos, monitor.durability);
        workload = new Workload(cluster, choices);
        injector = new FaultInjector(cluster, choices);
        entryTimes = new EntryTimes(cluster, monitor.durability);
        world.getNetwork().addSendObserver(monitor);
        world.getNetwork().addSendObserver(new CoverageObserver(coverage, injector));
        world.expectFailures(Simulation::isSyncFailure);
    }

    /** Every fourth seed has a pair with the funds check. */
    boolean hasFundsCheck() {
        return Math.floorMod(seed, 4) == 3;
    }

    /** Every fourth seed causes faults while deadlines run. */
    boolean hasDeadlineFaults() {
        return Math.floorMod(seed, 4) == 1;
    }

    /** Logs every frame when it is delivered, except heartbeats and load reports. */
    public void enableFrameLog() {
        world.getNetwork().addDeliveryObserver(new FrameLog());
    }

    /** Returns the simulated time and the host that is running, as the prefix of a log line. */
    public String formatLogPrefix() {
        SimulatedProcess process = world.getRunningProcess();
        return String.format(
                Locale.ROOT,
                "%10.6f %-14s",
                (world.getMonotonicNanos() - startNanos) / 1e9,
                process == null ? "-" : process.getHost().getName());
    }

    /** Runs the seed's load and faults, and then checks recovery and the history. Call it once. */
    public Result runSeed() {
        world.getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) -> requireNoPairFailure(buffer, offset));
        ClientRequests requests = new ClientRequests(world);
        world.getNetwork().addSendObserver(requests);
        entryTimes.observeNetwork();
        Throwable violation = null;
        try {
            LOG.info("seed={}, {}", seed, cluster.plan);
            workload.commands.usesTexts = releases == null && seed % 3 != 0;
            new RandomScenario(this).runScenario();
            if (releases != null) {
                releases.completeUpgrade();
            }
            VerificationResult.Counts counts = verifyRecovery().counts();
            new CheckpointCheck(this).verifyReplayBound();
            verifyDeadlines(requests);
            coverage.countEvents("total commands", counts.sentCommandCount());
            coverage.countEvents("total trades", counts.tradeCount());
            coverage.countEvents("total logins", counts.loginCount());
            coverage.countEvents("total epochs", counts.epochCount());
            coverage.countEvents("total resent entries filtered", counts.duplicateEntryCount());
        } catch (AssertionError | RuntimeException e) {
            violation = e.getCause() instanceof Violation ? e.getCause() : e;
        }
        coverage.countEvents("total simulated events", world.getEventCount());
        return new Result(seed, violation, monitor.getTraceHash(), world.getMonotonicNanos() - startNanos, coverage);
    }

    /** Requires that all faults have stopped. */
    VerificationResult verifyRecovery() {
        VerificationResult result = new RecoveryCheck(this).verifyRecovery();
        catalogChanges.verifyChanges();
        return result;
    }

    private void verifyDeadlines(ClientRequests requests) {
        for (int pairId : workload.getPairIds()) {
            DeadlineCheck check = new DeadlineCheck(pairId, requests, coverage);
            entryTimes.addTimes(pairId, monitor.listOutcomes(pairId)).forEach(check::checkOutcome);
        }
    }

    void waitUntilReady() {
        waitUntil("a ready cluster", this::findClusterProblem);
    }

    @Nullable
    String findClusterProblem() {
        ClusterStatus status = cluster.callAdmin(AdminService::getStatus);
        if (status == null) {
            return "there is no leader";
        }
        return status.ready() ? null : status.problems().toString();
    }

    /** Runs until findProblem returns null. */
    void waitUntil(String goal, Supplier<@Nullable String> findProblem) {
        waitUntil(goal, POLL_INTERVAL_NANOS, findProblem);
    }

    void waitUntil(String goal, long intervalNanos, Supplier<@Nullable String> findProblem) {
        LOG.info("waiting for {}", goal);
        String problem = pollUntilTimeout(intervalNanos, findProblem);
        if (problem != null) {
            throw new Violation("timeout while waiting for " + goal + ": " + problem);
        }
    }

    /** Returns null as soon as findProblem does, and otherwise its result at the timeout. */
    @Nullable
    String pollUntilTimeout(long intervalNanos, Supplier<@Nullable String> findProblem) {
        long deadlineNanos = world.getMonotonicNanos() + LIVENESS_TIMEOUT_NANOS;
        for (String problem = findProblem.get(); problem != null; problem = findProblem.get()) {
            if (world.getMonotonicNanos() > deadlineNanos) {
                return problem;
            }
            world.runFor(intervalNanos);
        }
        return null;
    }

    /** A partition survives an exception in one pair, but no seed's load or fault may cause one. */
    private static void requireNoPairFailure(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == PairFailureDecoder.TEMPLATE_ID) {
            throw new Violation("a partition dropped a pair: "
                    + Messages.wrapMessage(new PairFailureDecoder(), buffer, offset)
                            .cause());
        }
    }

    /** A journal replica stops after a failed sync. No other exception may escape a node. */
    private static boolean isSyncFailure(SimulatedWorld.Failure failure) {
        return failure.process().getHost().getName().startsWith(Role.JOURNAL.getLabel())
                && failure.cause() instanceof UncheckedIOException exception
                && String.valueOf(exception.getCause()).contains("sync failed");
    }
}
