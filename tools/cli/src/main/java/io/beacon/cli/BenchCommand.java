package io.beacon.cli;

import io.beacon.bench.report.Report;
import io.beacon.bench.report.ReportText;
import io.beacon.bench.run.BenchOptions;
import io.beacon.bench.run.BenchRun;
import io.beacon.bench.run.OutputDirectory;
import io.beacon.bench.scenario.Scenario;
import io.beacon.node.NodeRole;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs a scenario file. */
@Command(
        name = "bench",
        description = "Run a scenario, verify its history and write report.json and report.html."
                + " Exits with 1 on a violation, an unresolved command or a fault that was not injected.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class BenchCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The scenario file; see docs/scenarios.md.")
    Path scenarioFile;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Receives the reports, the history and the nodes' logs. Replaces an earlier run there.")
    Path outputDirectory;

    @Option(names = "--seed", paramLabel = "N", description = "Determines the load. Default: a new seed.")
    long seed = createSeed();

    @Option(names = "--no-migration", description = "Keep the policy off, and skip migrate and drain events.")
    boolean migrationDisabled;

    @Option(
            names = "--attach",
            paramLabel = "CLUSTER_FILE",
            description =
                    "Use this running cluster instead of starting the scenario's. The run's orders stay in its books.")
    @Nullable
    Path attachedClusterFile;

    @Option(names = "--keep-data", description = "Keep the started cluster's data, for example for beacon replay.")
    boolean keepClusterData;

    @Option(
            names = "--scale",
            paramLabel = "FACTOR",
            description = "Multiply the rates and preloads by a factor up to 10. Below 1, the run is labelled reduced.")
    double loadScale = 1;

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "Let N processes of 'beacon generate' on the gateways' machines send the load.")
    int generatorCount;

    @Option(
            names = "--barrier",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "The address of this machine to which those processes connect.")
    @Nullable
    Address barrierAddress;

    @Option(
            names = "--run",
            paramLabel = "COMMAND",
            description = "Start this shell command at time 0, for example an upgrade of the attached cluster."
                    + " Unless it exits with 0 before the load ends, it counts as a fault that was not injected.")
    @Nullable
    String operatorCommand;

    @Option(
            names = "--launcher",
            paramLabel = "FILE",
            description = "Start the nodes from the installation of this beacon script, to compare two versions"
                    + " under one load generator.")
    @Nullable
    Path launcher;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if ((generatorCount != 0 || barrierAddress != null)
                && (generatorCount <= 0 || barrierAddress == null || attachedClusterFile == null)) {
            throw new ParameterException(
                    spec.commandLine(), "a positive --generators, --barrier and --attach are required together");
        }
        BenchOptions options = new BenchOptions(
                scenarioFile.toString(),
                outputDirectory,
                seed,
                !migrationDisabled,
                attachedClusterFile,
                keepClusterData,
                barrierAddress == null ? null : new BenchOptions.RemoteGenerators(generatorCount, barrierAddress),
                operatorCommand,
                launcher);
        Scenario scenario = Scenario.readFile(scenarioFile);
        scenario.scaleLoad(loadScale);
        Report report = runScenario(scenario, options, spec.commandLine().getOut());
        return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    static long createSeed() {
        return ThreadLocalRandom.current().nextInt(1_000_000_000);
    }

    /** Prints the progress and the report. */
    static Report runScenario(Scenario scenario, BenchOptions options, PrintWriter output)
            throws IOException, InterruptedException {
        output.printf("%s, seed %d. %s%n", options.scenarioName(), options.seed(), scenario.description);
        Report report = new BenchRun(scenario, options, output::println)
                .runScenario(NodeRole::validateSettings, ScannedOutcomeReader::new);
        OutputDirectory directory = new OutputDirectory(options.outputDirectory());
        output.printf(
                "%n%sReport: %s%nCharts: %s%n",
                ReportText.formatReport(report), directory.getReportFile(), directory.getHtmlReportFile());
        return report;
    }
}
