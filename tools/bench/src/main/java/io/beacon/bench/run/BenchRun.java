package io.beacon.bench.run;

import io.beacon.bench.distributed.BarrierServer;
import io.beacon.bench.distributed.RunParameters;
import io.beacon.bench.load.Allowances;
import io.beacon.bench.load.LoadGenerator;
import io.beacon.bench.load.LoadTarget;
import io.beacon.bench.load.Placement;
import io.beacon.bench.report.Report;
import io.beacon.bench.report.ReportBuilder;
import io.beacon.bench.report.ReportHtml;
import io.beacon.bench.report.RunRecord;
import io.beacon.bench.report.SampleFile;
import io.beacon.bench.scenario.LoadPlan;
import io.beacon.bench.scenario.Scenario;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.ConfigurationException;
import io.beacon.coordinator.admin.AdminClient;
import io.beacon.history.HistoryVerifier;
import io.beacon.history.VerificationResult;
import io.beacon.runtime.Address;
import io.beacon.runtime.network.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Runs a scenario from start to report: cluster, load, verification. */
public final class BenchRun {
    private static final Duration GENERATOR_TIMEOUT = Duration.ofMinutes(5);

    private final Scenario scenario;
    private final BenchOptions options;
    private final OutputDirectory output;
    private final Consumer<String> progress;

    /** progress receives lines for the user, from several threads. */
    public BenchRun(Scenario scenario, BenchOptions options, Consumer<String> progress) {
        this.scenario = scenario;
        this.options = options;
        this.output = new OutputDirectory(options.outputDirectory());
        this.progress = progress;
    }

    /**
     * Writes the report file and returns the report, whatever the verdict.
     *
     * @param validateCluster checks the nodes' settings before any node starts
     * @param journalReaders completes the recording after a drain timeout
     */
    public Report runScenario(Consumer<ClusterFile> validateCluster, JournalOutcomeReader.Factory journalReaders)
            throws IOException, InterruptedException {
        output.prepareDirectory(options.attachedClusterFile() != null);
        Catalog catalog;
        LoadPlan plan;
        RunRecord run;
        try (BenchCluster cluster = new BenchCluster(scenario, options, output, progress)) {
            validateCluster.accept(cluster.getFile());
            catalog = cluster.getCatalog();
            plan = createPlan(catalog);
            run = generateLoad(plan, cluster, startCluster(cluster));
            OptionalLong timeoutEpochNanos = run.findDrainTimeoutEpochNanos();
            if (timeoutEpochNanos.isPresent()) {
                progress.accept("The drain timed out; reading the streams from the journal");
                new JournalRecorder(cluster, journalReaders, timeoutEpochNanos.getAsLong(), progress)
                        .recordStreams(output.getHistoryDirectory());
            }
        }
        progress.accept("Verifying the history");
        VerificationResult verification = HistoryVerifier.verifyDirectory(output.getHistoryDirectory());
        ReportBuilder builder = new ReportBuilder(plan, run);
        SampleFile.readSamples(output.getSampleDirectory(), builder::recordSample);
        Report report = builder.buildReport(
                options.scenarioName(),
                options.migrationEnabled(),
                options.attachedClusterFile() != null,
                catalog,
                verification);
        report.writeFile(output.getReportFile());
        ReportHtml.convertFile(output.getReportFile(), output.getHtmlReportFile());
        output.deleteSamples();
        return report;
    }

    private LoadPlan createPlan(Catalog catalog) {
        try {
            FaultVictims.validateFaults(scenario.faults, catalog);
            return new LoadPlan(scenario, catalog.getTradingPairs(), options.seed());
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException(options.scenarioName(), "", String.valueOf(e.getMessage()));
        }
    }

    private AdminClient startCluster(BenchCluster cluster) {
        progress.accept(
                cluster.isAttached()
                        ? "Attaching to " + cluster.getFile().getPath()
                        : "Starting " + cluster.getCatalog().members().size() + " processes; logs: "
                                + cluster.getProcesses().getLogDirectory());
        progress.accept("Console: " + cluster.getFile().formatConsoleUrl());
        long startNanos = System.nanoTime();
        AdminClient admin = cluster.start();
        progress.accept(String.format(
                Locale.ROOT, "The cluster is ready after %.1f s", (System.nanoTime() - startNanos) / 1e9));
        return admin;
    }

    private RunRecord generateLoad(LoadPlan plan, BenchCluster cluster, AdminClient admin)
            throws IOException, InterruptedException {
        LoadTarget target = cluster.createLoadTarget();
        Allowances allowances = new Allowances(plan);
        if (allowances.getGrantCount() > 0) {
            progress.accept("Granting " + allowances.getGrantCount() + " allowances");
            allowances.sendGrants(target);
        }
        BenchOptions.RemoteGenerators remote = options.remoteGenerators();
        int processCount = remote == null ? GeneratorLauncher.chooseProcessCount(plan) : remote.processCount();
        if (remote == null && processCount == 1) {
            try (LoadGenerator generator = new LoadGenerator(
                    Placement.SINGLE_PROCESS, output.getHistoryDirectory(), output.getSampleDirectory())) {
                generator.startClients(plan, target);
                return new LoadDriver(plan, cluster, admin, generator, progress)
                        .driveLoad(options, List.of(ProcessHandle.current().pid()));
            }
        }
        RunParameters parameters = new RunParameters(
                plan.getSeed(), scenario.getLoadScale(), target.firstSessionId(), processCount, remote != null);
        Address address = remote == null ? new Address(FreePorts.LOOPBACK_HOST, 0) : remote.barrierAddress();
        Path scenarioFile = Path.of(options.scenarioName());
        try (BarrierServer barrier = new BarrierServer(address, parameters);
                GeneratorLauncher launcher =
                        new GeneratorLauncher(cluster.getProcesses().getLogDirectory())) {
            progress.accept("Waiting for " + processCount + " generator processes");
            if (remote == null) {
                launcher.startProcesses(
                        processCount,
                        scenarioFile,
                        cluster.getFile().getPath(),
                        new Address(address.host(), barrier.getPort()),
                        output.root());
            }
            barrier.acceptGenerators(
                    cluster.getFile().readSecret(),
                    scenarioFile,
                    GENERATOR_TIMEOUT,
                    launcher::requireAllRunning,
                    progress);
            RunRecord run = new LoadDriver(plan, cluster, admin, barrier, progress)
                    .driveLoad(options, launcher.listProcessIds());
            if (remote != null) {
                progress.accept("Collecting the generators' records");
                barrier.receiveRecords(output.getHistoryDirectory(), output.getSampleDirectory());
            }
            return run;
        }
    }
}
