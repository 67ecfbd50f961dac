package io.beacon.bench.run;

import io.beacon.bench.fault.FaultControlFile;
import io.beacon.bench.fault.FaultControlFile.Suspension;
import io.beacon.bench.report.RunRecord.InjectedFault;
import io.beacon.bench.scenario.Fault;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.coordinator.admin.ClusterStatus;
import io.beacon.launcher.SignalSender;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects a scenario's faults into the processes of a local cluster. Faults with the same time form a step. Steps that
 * wait for the cluster or request a migration run one at a time, in order.
 */
final class FaultInjector implements AutoCloseable {
    private static final long STATUS_POLL_MILLIS = 100;
    /** Keeps a late step from following its predecessor so closely that their recoveries cannot be told apart. */
    private static final long MIN_STEP_INTERVAL_MILLIS = 1500;

    private final LoadPlan plan;
    private final BenchCluster cluster;
    private final AdminClient admin;
    private final RunClock clock;
    private final Timeline timeline;
    private final Consumer<String> progress;
    private final @Nullable SignalSender signals;

    /** Each is released MIN_STEP_INTERVAL_MILLIS after its step. */
    private final List<CountDownLatch> stepCompletions = new ArrayList<>();

    private final AtomicInteger activeFaultCount = new AtomicInteger();
    private final List<InjectedFault> injected = new ArrayList<>();
    private int scheduledFaultCount;
    private @Nullable Breakpoints breakpoints;
    /** Refreshed while a step waits, so that a suspended source never waits for a request to a coordinator. */
    private volatile @Nullable ClusterStatus lastStatus;

    FaultInjector(
            LoadPlan plan,
            BenchCluster cluster,
            AdminClient admin,
            RunClock clock,
            Timeline timeline,
            Consumer<String> progress) {
        this.plan = plan;
        this.cluster = cluster;
        this.admin = admin;
        this.clock = clock;
        this.timeline = timeline;
        this.progress = progress;
        signals = plan.getScenario().faults.isEmpty() ? null : new SignalSender();
    }

    /** Without migrationEnabled, omits the faults that need a migration or a drain. */
    void scheduleFaults(boolean migrationEnabled) {
        List<Fault> faults = plan.getScenario().faults.stream()
                .filter(fault ->
                        migrationEnabled || (!fault.migrate && !fault.drain && fault.phase == Fault.Phase.NONE))
                .toList();
        scheduledFaultCount = faults.size();
        if (faults.stream().anyMatch(fault -> fault.phase != Fault.Phase.NONE)) {
            breakpoints = new Breakpoints(cluster.getFaultControl());
            timeline.startBackgroundTask(breakpoints::watchBreakpoints);
        }
        Map<Double, List<Fault>> steps = faults.stream()
                .collect(Collectors.groupingBy(fault -> fault.atSeconds, TreeMap::new, Collectors.toList()));
        CountDownLatch predecessor = new CountDownLatch(0);
        for (List<Fault> step : steps.values()) {
            CountDownLatch completion = scheduleStep(step, predecessor);
            stepCompletions.add(completion);
            if (isSequential(step)) {
                predecessor = completion;
            }
        }
    }

    /** Returns whether every step has run, every fault has ended and the cluster is ready. */
    boolean isRecoveryComplete() {
        if (stepCompletions.stream().anyMatch(completion -> completion.getCount() > 0) || activeFaultCount.get() > 0) {
            return false;
        }
        ClusterStatus status = refreshStatus();
        return status != null && status.leader() && status.ready();
    }

    synchronized List<InjectedFault> listFaults() {
        return injected.stream()
                .sorted(Comparator.comparingDouble(InjectedFault::atSeconds))
                .toList();
    }

    /** Returns the number of scheduled faults that were not injected. Call after closing the timeline. */
    synchronized int countSkippedFaults() {
        return scheduledFaultCount - injected.size();
    }

    /** Call after closing the timeline, which ends the faults. */
    @Override
    public void close() {
        if (signals != null) {
            signals.close();
        }
    }

    private CountDownLatch scheduleStep(List<Fault> step, CountDownLatch predecessor) {
        CountDownLatch completion = new CountDownLatch(1);
        String subject = step.stream().map(FaultInjector::describeFault).collect(Collectors.joining(", "));
        timeline.scheduleAction(step.get(0).atSeconds, "fault", subject, () -> {
            try {
                runStep(step, predecessor);
            } finally {
                CompletableFuture.delayedExecutor(MIN_STEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
                        .execute(completion::countDown);
            }
        });
        return completion;
    }

    private static boolean isSequential(List<Fault> step) {
        return step.stream().anyMatch(fault -> fault.migrate || fault.waitUntilReady || fault.drain);
    }

    private void runStep(List<Fault> step, CountDownLatch predecessor) throws InterruptedException {
        if (!isSequential(step)) {
            refreshStatus();
            injectFaults(step);
            return;
        }
        predecessor.await();
        if (step.stream().anyMatch(fault -> fault.waitUntilReady)) {
            waitUntilReady();
        }
        List<Integer> drainedIds = step.stream()
                .filter(fault -> fault.drain)
                .map(fault -> FaultVictims.getIndexedMember(fault, cluster.getCatalog())
                        .index())
                .toList();
        drainedIds.forEach(partitionId -> admin.setDraining(partitionId, true));
        waitForStatus(status -> drainedIds.stream().allMatch(status::isDrained));
        injectFaults(step);
        if (!drainedIds.isEmpty()) {
            waitUntilReady();
            drainedIds.forEach(partitionId -> admin.setDraining(partitionId, false));
        }
    }

    /** Returns once each fault has started, or has failed to. */
    private void injectFaults(List<Fault> step) throws InterruptedException {
        List<CountDownLatch> latches = new ArrayList<>();
        for (Fault fault : step) {
            CountDownLatch started = new CountDownLatch(1);
            latches.add(started);
            if (fault.phase == Fault.Phase.NONE) {
                startFault(fault, null, started);
            } else {
                Objects.requireNonNull(breakpoints)
                        .addBreakpoint(
                                listPairIds(fault), getPoint(fault), suspension -> onPhase(fault, suspension, started));
            }
        }
        for (int index = 0; index < step.size(); index++) {
            while (latches.get(index).getCount() > 0) {
                ClusterStatus status = refreshStatus();
                if (step.get(index).migrate
                        && status != null
                        && latches.get(index).getCount() > 0) {
                    requestMigration(status, listPairIds(step.get(index)).get(0));
                }
                var unused = latches.get(index).await(STATUS_POLL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    private void onPhase(Fault fault, Suspension migration, CountDownLatch started) {
        if (fault.delayMillis == 0) {
            startFault(fault, migration, started);
            return;
        }
        double dueSeconds = clock.getSeconds() + fault.delayMillis / 1000;
        timeline.startBackgroundTask(() -> {
            clock.sleepUntil(dueSeconds);
            startFault(fault, migration, started);
        });
    }

    private void startFault(Fault fault, @Nullable Suspension migration, CountDownLatch started) {
        double atSeconds = clock.getSeconds();
        try {
            ClusterStatus status = lastStatus;
            Member victim = FaultVictims.findVictim(
                    fault, cluster.getFile(), listPairIds(fault).get(0), status, migration);
            Catalog catalog = cluster.getCatalog();
            List<ActiveFault> nodeFaults = FaultVictims.listVictims(fault, victim, catalog).stream()
                    .map(member -> new ActiveFault(fault, member, cluster, Objects.requireNonNull(signals)))
                    .toList();
            int point = migration == null ? 0 : cluster.getFaultControl().getLastPoint(migration.pairId());
            nodeFaults.forEach(ActiveFault::startFault);
            activeFaultCount.addAndGet(nodeFaults.size());
            BooleanSupplier isOver = createEndCondition(fault, atSeconds, migration);
            String victimName = FaultVictims.formatVictimName(fault, victim, catalog);
            timeline.runCleanup(
                    fault.action.getLabel(),
                    victimName,
                    () -> recordFault(new InjectedFault(
                            fault,
                            victimName,
                            getPhaseLabel(point),
                            point == FaultControlFile.AFTER_SEAL_POINT,
                            atSeconds,
                            FaultVictims.listAffectedPairs(fault, victim, catalog, status, migration))));
            for (ActiveFault nodeFault : nodeFaults) {
                timeline.runCleanup(fault.action.getLabel(), victimName, () -> {
                    nodeFault.finishFault(isOver);
                    activeFaultCount.decrementAndGet();
                });
            }
            Double replayPerSecond = fault.replayPerSecond;
            if (replayPerSecond != null && migration != null) {
                timeline.startBackgroundTask(() ->
                        controlReplayRate(nodeFaults.get(0).cpuShare, migration.pairId(), replayPerSecond, isOver));
            }
        } catch (RuntimeException e) {
            timeline.recordResult(
                    atSeconds, "fault", describeFault(fault), e.getMessage() == null ? e.toString() : e.getMessage());
        } finally {
            started.countDown();
        }
    }

    private void controlReplayRate(CpuShare share, int pairId, double replayPerSecond, BooleanSupplier isOver)
            throws InterruptedException {
        while (!isOver.getAsBoolean()) {
            TimeUnit.MILLISECONDS.sleep(STATUS_POLL_MILLIS);
            ClusterStatus status = refreshStatus();
            if (status != null) {
                status.activeMigrations().stream()
                        .filter(migration -> migration.pairId() == pairId)
                        .forEach(migration -> share.adjustFraction(migration.progress(), replayPerSecond));
            }
        }
    }

    private BooleanSupplier createEndCondition(Fault fault, double atSeconds, @Nullable Suspension migration) {
        Double durationSeconds = fault.durationSeconds;
        if (durationSeconds != null) {
            return () -> clock.getSeconds() >= atSeconds + durationSeconds;
        }
        if (fault.action == Fault.Action.RESTRICT_CPU && migration != null) {
            return () -> cluster.getFaultControl().getLastPoint(migration.pairId()) != migration.point();
        }
        return () -> false;
    }

    private void recordFault(InjectedFault fault) {
        synchronized (this) {
            injected.add(fault);
        }
        progress.accept(String.format(
                Locale.ROOT,
                "Fault at %.2f s (%s): %s %s (%s), phase %s%s",
                fault.atSeconds(),
                clock.convertToInstant(fault.atSeconds()),
                fault.fault().action.getLabel(),
                fault.node(),
                fault.fault().role.getLabel(),
                fault.phase(),
                fault.afterSeal() ? " after the seal" : ""));
    }

    private void requestMigration(ClusterStatus status, int pairId) {
        ClusterStatus.PairStatus pair = status.findPair(pairId);
        if (status.leader() && pair != null && pair.available() && pair.migrationId() == 0) {
            try {
                admin.migratePair(pairId, null);
            } catch (AdminException e) {
                // The step tries again until a migration has reached its phase.
            }
        }
    }

    /** The coordinator's view lags a fault, so it counts only after an interval without one. */
    private void waitUntilReady() throws InterruptedException {
        do {
            TimeUnit.MILLISECONDS.sleep(STATUS_POLL_MILLIS);
        } while (activeFaultCount.get() > 0);
        TimeUnit.MILLISECONDS.sleep(STATUS_POLL_MILLIS);
        waitForStatus(ClusterStatus::ready);
    }

    private void waitForStatus(Predicate<ClusterStatus> condition) throws InterruptedException {
        ClusterStatus status = refreshStatus();
        while (status == null || !status.leader() || !condition.test(status)) {
            TimeUnit.MILLISECONDS.sleep(STATUS_POLL_MILLIS);
            status = refreshStatus();
        }
    }

    private @Nullable ClusterStatus refreshStatus() {
        ClusterStatus status;
        try {
            status = admin.getStatus();
        } catch (AdminException unavailable) {
            status = null;
        }
        lastStatus = status;
        return status;
    }

    private List<Integer> listPairIds(Fault fault) {
        return plan.selectPairs(fault.pairs).stream().map(PairPlan::getPairId).toList();
    }

    private static int getPoint(Fault fault) {
        return fault.afterSeal
                ? FaultControlFile.AFTER_SEAL_POINT
                : MigrationPhase.valueOf(fault.phase.name()).value();
    }

    private static String getPhaseLabel(int point) {
        MigrationPhase phase =
                point == FaultControlFile.AFTER_SEAL_POINT ? MigrationPhase.CUTOVER : MigrationPhase.get((short) point);
        return (phase == MigrationPhase.ABORTED ? MigrationPhase.NONE : phase)
                .name()
                .toLowerCase(Locale.ROOT);
    }

    private static String describeFault(Fault fault) {
        return fault.action.getLabel() + " " + fault.role.getLabel()
                + (fault.phase == Fault.Phase.NONE ? "" : " in " + fault.phase.getLabel());
    }
}
