package io.beacon.bench.run;

import io.beacon.bench.load.LoadGenerator;
import io.beacon.bench.report.Report;
import io.beacon.bench.report.ReportBuilder;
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
import java.io.IOException;
import java.util.Locale;
import java.util.function.Consumer;

/** Runs a scenario from start to report: cluster, load, verification. */
public final class BenchRun {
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
     */
    public Report runScenario(Consumer<ClusterFile> validateCluster) throws IOException, InterruptedException {
        output.prepareDirectory(options.attachedClusterFile() != null);
        Catalog catalog;
        LoadPlan plan;
        RunRecord run;
        try (BenchCluster cluster = new BenchCluster(scenario, options, output)) {
            validateCluster.accept(cluster.getFile());
            catalog = cluster.getCatalog();
            plan = createPlan(catalog);
            run = generateLoad(plan, cluster, startCluster(cluster));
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
        OutputDirectory.deleteRecursively(output.getSampleDirectory());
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
        long startNanos = System.nanoTime();
        AdminClient admin = cluster.start();
        progress.accept(String.format(
                Locale.ROOT, "The cluster is ready after %.1f s", (System.nanoTime() - startNanos) / 1e9));
        return admin;
    }

    private RunRecord generateLoad(LoadPlan plan, BenchCluster cluster, AdminClient admin)
            throws IOException, InterruptedException {
        int threadCount =
                LoadGenerator.chooseThreadCount(plan, Runtime.getRuntime().availableProcessors());
        LoadGenerator.Placement placement = new LoadGenerator.Placement(0, 1, threadCount);
        try (LoadGenerator generator =
                new LoadGenerator(placement, output.getHistoryDirectory(), output.getSampleDirectory())) {
            generator.startClients(plan, cluster.createLoadTarget());
            return new LoadDriver(plan, cluster, admin, generator, progress)
                    .driveLoad(threadCount, options.migrationEnabled());
        }
    }
}
