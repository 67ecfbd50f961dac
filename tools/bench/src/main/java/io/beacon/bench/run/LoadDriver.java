package io.beacon.bench.run;

import io.beacon.bench.load.LoadCounters;
import io.beacon.bench.load.LoadSource;
import io.beacon.bench.report.RunRecord;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.PairPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.coordinator.admin.AdminException;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.runtime.CpuTimes;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Takes a generator whose clients have started through login, preload, warm-up, load and drain. */
final class LoadDriver {
    private static final long POLL_MILLIS = 50;
    private static final long STALL_TIMEOUT_SECONDS = 60;
    private static final double MONITOR_INTERVAL_SECONDS = 0.5;

    /** Time for the load threads to learn the origin. */
    private static final double START_DELAY_SECONDS = 0.1;

    /** The policy comes on this long before the baseline, when the preload has left its rate estimates. */
    private static final double POLICY_LEAD_SECONDS = 0.5;

    private final LoadPlan plan;
    private final Scenario scenario;
    private final BenchCluster cluster;
    private final AdminClient admin;
    private final LoadSource generator;
    private final Consumer<String> progress;

    LoadDriver(
            LoadPlan plan, BenchCluster cluster, AdminClient admin, LoadSource generator, Consumer<String> progress) {
        this.plan = plan;
        this.scenario = plan.getScenario();
        this.cluster = cluster;
        this.admin = admin;
        this.generator = generator;
        this.progress = progress;
    }

    /** generatorProcessIds are the generator processes on this machine. */
    RunRecord driveLoad(BenchOptions options, List<Long> generatorProcessIds) throws InterruptedException {
        boolean migrationEnabled = options.migrationEnabled();
        OperatorCommand command = new OperatorCommand(options.operatorCommand());
        MigrationMonitor monitor = new MigrationMonitor(admin, progress);
        monitor.excludeEarlierMigrations(); // There may be no leader after the preload.
        int sessionCount = plan.getSessions().size();
        double loginSeconds = waitUntilZero("logins", counters -> sessionCount - counters.loggedInCount);
        reportProgress("Logged in %,d sessions in %.1f s", sessionCount, loginSeconds);
        preloadBooks();
        DiskImages.copyOldDisks(scenario.faults, cluster.getProcesses());
        monitor.excludeEarlierMigrations();
        generator.prepareLoad();
        RunClock clock = new RunClock(START_DELAY_SECONDS + scenario.warmupSeconds);
        generator.startLoad(clock.getOriginEpochNanos());
        reportProgress("Warming up for %.0f s", scenario.warmupSeconds);
        Timeline timeline = new Timeline(clock, progress);
        FaultInjector faults = new FaultInjector(plan, cluster, admin, clock, timeline, progress);
        ResourceMonitor resources = new ResourceMonitor(cluster.getProcesses());
        ThreadMonitor threads = new ThreadMonitor(Path.of("/proc"), () -> {
            Map<Long, String> roles = cluster.listRolesByProcessId();
            generatorProcessIds.forEach(processId -> roles.put(processId, "generator"));
            return roles;
        });
        LoadCounters first;
        RunRecord.GeneratorUsage usage;
        Double stealFraction;
        try (faults;
                timeline) {
            new OperatorEvents(plan, cluster, admin, timeline, migrationEnabled).scheduleEvents();
            faults.scheduleFaults(migrationEnabled);
            command.scheduleCommand(timeline, clock, progress);
            clock.sleepUntil(-POLICY_LEAD_SECONDS);
            try {
                admin.setPolicyEnabled(migrationEnabled);
            } catch (AdminException e) {
                timeline.recordResult(clock.getSeconds(), "set", "policy", e.getMessage());
            }
            monitor.pollMigrations();
            timeline.startBackgroundTask(() -> monitorMigrations(monitor, clock));
            timeline.startBackgroundTask(() -> threads.monitorThreads(clock, scenario.durationSeconds));
            clock.sleepUntil(0);
            first = generator.sumCounters();
            CpuTimes startTimes = CpuTimes.readTimes();
            usage = runLoad(clock, first, resources, () -> command.isFinished() && faults.isRecoveryComplete());
            stealFraction = CpuTimes.readTimes().computeStealFraction(startTimes);
        }
        new LoadDrain(generator, monitor, cluster.isAttached(), scenario.drainTimeoutSeconds)
                .drainLoad()
                .ifPresent(timeout ->
                        timeline.recordResult(clock.getSeconds(), "check", RunRecord.DRAIN_EVENT_SUBJECT, timeout));
        try {
            cluster.getProcesses().requireAllRunning();
        } catch (IllegalStateException e) {
            timeline.recordResult(clock.getSeconds(), "check", "processes", e.getMessage());
        }
        LoadCounters last = generator.sumCounters();
        generator.stopClients();
        return new RunRecord(
                clock.getOriginEpochNanos(),
                first.loggedInCount,
                last.connectionLossCount - first.connectionLossCount,
                last.disconnectCancelCount,
                last.sessionMoveCount - first.sessionMoveCount,
                usage,
                monitor.listMigrations(),
                generator.listEpochChanges(),
                last.longestUncross,
                faults.listFaults(),
                faults.countSkippedFaults() + (command.hasSucceeded() ? 0 : 1),
                timeline.listResults(),
                resources.listSamples(),
                threads.listIntervals(),
                StageLatencyReader.readLatencies(
                        cluster.getFile(), clock.getOriginEpochNanos(), scenario.durationSeconds),
                stealFraction);
    }

    private void preloadBooks() throws InterruptedException {
        if (plan.getPreloadOrderCount() == 0) {
            return;
        }
        reportProgress("Preloading %,d orders", plan.getPreloadOrderCount());
        plan.getPairs().stream()
                .filter(PairPlan::preloadCrossed)
                .forEach(pair -> admin.setTradingStatus(pair.getPairId(), TradingStatus.AUCTION));
        generator.startPreload();
        double seconds =
                waitUntilZero("preload orders", counters -> counters.remainingPreloadCount + counters.pendingCount);
        LoadCounters counters = generator.sumCounters();
        long restingCount = counters.ackCount - counters.rejectedCount;
        if (restingCount < plan.getPreloadOrderCount()) {
            throw new IllegalStateException("the preload failed: expectedOrderCount=" + plan.getPreloadOrderCount()
                    + ", acceptedCount=" + restingCount + ", rejectedCount=" + counters.rejectedCount
                    + ", rejectionReason=" + counters.lastRejection + ", refusalCount="
                    + counters.refusalCount
                    + "; check that the pairs are open, and their limits against the preload and the flow");
        }
        reportProgress("Preloaded in %.1f s, at %,.0f orders/s", seconds, restingCount / seconds);
    }

    /** Returns the seconds that it took. Fails if a node exits, a session is terminated or the count stops falling. */
    private double waitUntilZero(String subject, ToLongFunction<LoadCounters> getRemainingCount)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        long progressNanos = startNanos;
        long lowestCount = Long.MAX_VALUE;
        while (true) {
            LoadCounters counters = generator.sumCounters();
            long remainingCount = getRemainingCount.applyAsLong(counters);
            if (remainingCount == 0) {
                return (System.nanoTime() - startNanos) / 1e9;
            }
            cluster.getProcesses().requireAllRunning();
            if (counters.termination != null) {
                throw new IllegalStateException("a gateway ended a session: " + counters.termination);
            }
            if (remainingCount < lowestCount) {
                lowestCount = remainingCount;
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > TimeUnit.SECONDS.toNanos(STALL_TIMEOUT_SECONDS)) {
                throw new IllegalStateException(remainingCount + " " + subject + " made no progress for "
                        + STALL_TIMEOUT_SECONDS + " s: lastConnectionLoss=" + counters.lastConnectionLoss + ", logs="
                        + cluster.getProcesses().getLogDirectory());
            }
            TimeUnit.MILLISECONDS.sleep(POLL_MILLIS);
        }
    }

    private static void monitorMigrations(MigrationMonitor monitor, RunClock clock) throws InterruptedException {
        while (!Thread.currentThread().isInterrupted()) {
            clock.sleepUntil(clock.getSeconds() + MONITOR_INTERVAL_SECONDS);
            monitor.pollMigrations();
        }
    }

    private RunRecord.GeneratorUsage runLoad(
            RunClock clock, LoadCounters first, ResourceMonitor resources, BooleanSupplier haveFaultsEnded)
            throws InterruptedException {
        LoadSource.Usage firstUsage = generator.getUsage();
        resources.recordSample(0);
        double stepSeconds = Math.ceil(scenario.durationSeconds / 20);
        LoadCounters previous = first;
        for (double seconds = stepSeconds; seconds <= scenario.durationSeconds; seconds += stepSeconds) {
            clock.sleepUntil(seconds);
            LoadCounters counters = generator.sumCounters();
            reportProgress(
                    "%4.0f s of %.0f: %,9.0f results/s, %,d pending, %,d refusals%s",
                    seconds,
                    scenario.durationSeconds,
                    (counters.ackCount - previous.ackCount) / stepSeconds,
                    counters.pendingCount,
                    counters.refusalCount - previous.refusalCount,
                    counters.connectionLossCount == previous.connectionLossCount
                            ? ""
                            : ", " + (counters.connectionLossCount - previous.connectionLossCount)
                                    + " connections lost (" + counters.lastConnectionLoss + ")");
            previous = counters;
            resources.recordSample(seconds);
        }
        clock.sleepUntil(scenario.durationSeconds);
        if (scenario.maxExtensionSeconds > 0) {
            extendLoad(clock, haveFaultsEnded);
        }
        LoadSource.Usage lastUsage = generator.getUsage();
        int threadCount = lastUsage.busyNanos().size();
        long maxBusyNanos = IntStream.range(0, threadCount)
                .mapToLong(index -> lastUsage.busyNanos().get(index)
                        - firstUsage.busyNanos().get(index))
                .max()
                .orElseThrow();
        return new RunRecord.GeneratorUsage(
                threadCount,
                maxBusyNanos / 1e9 / clock.getSeconds(),
                lastUsage.collectionCount() - firstUsage.collectionCount(),
                lastUsage.collectionMillis() - firstUsage.collectionMillis(),
                IntStream.range(0, lastUsage.stealSeconds().size())
                        .mapToObj(index -> (lastUsage.stealSeconds().get(index)
                                        - firstUsage.stealSeconds().get(index))
                                / clock.getSeconds())
                        .toList());
    }

    /** Continues the load until the faults have ended, and sets scenario.durationSeconds to its length for the report. */
    private void extendLoad(RunClock clock, BooleanSupplier haveFaultsEnded) throws InterruptedException {
        double maxSeconds = scenario.durationSeconds + scenario.maxExtensionSeconds;
        while (clock.getSeconds() < maxSeconds && !haveFaultsEnded.getAsBoolean()) {
            TimeUnit.MILLISECONDS.sleep(POLL_MILLIS);
        }
        generator.endLoad();
        scenario.durationSeconds = Math.min(maxSeconds, clock.getSeconds());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
    private void reportProgress(String format, Object... arguments) {
        progress.accept(String.format(Locale.ROOT, format, arguments));
    }
}
