package io.beacon.cli;

import io.beacon.bench.report.Report;
import io.beacon.bench.run.BenchOptions;
import io.beacon.bench.run.OutputDirectory;
import io.beacon.bench.scenario.DemoScenario;
import io.beacon.node.Machine;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a surge with migrations at a load that suits this machine. */
@Command(
        name = "demo",
        description = "Start a cluster, move a hot pair mid-surge, check its history and the cutover bound, and stop."
                + " Takes about a minute.")
final class DemoCommand implements Callable<Integer> {
    @Spec
    @SuppressWarnings("NullAway.Init") // Injected by picocli.
    CommandSpec spec;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description =
                    "Receives the reports and the nodes' logs. Default: output/demo in the checkout, or for a release"
                            + " in the working directory.")
    Path outputDirectory = Path.of(System.getProperty("beacon.output", "output"), "demo");

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        Machine machine = Machine.detectMachine();
        DemoScenario demo = DemoScenario.createForMachine(machine.coreCount(), machine.memoryMebibytes());
        if (demo.reduced()) {
            output.printf(
                    "The load is scaled down for this machine's %d cores and %.0f GiB. The full load, with a surge to"
                            + " 200,000 commands/s, needs %d cores and %d GiB.%n",
                    machine.coreCount(),
                    machine.memoryMebibytes() / 1024.0,
                    DemoScenario.FULL_CORE_COUNT,
                    DemoScenario.FULL_MEMORY_GIBIBYTES);
        }
        BenchOptions options = new BenchOptions(
                "demo", outputDirectory, BenchCommand.createSeed(), true, null, false, null, null, null);
        Report report = BenchCommand.runScenario(demo.scenario(), options, output);
        if (!report.isPassed()) {
            return ExitCode.SOFTWARE;
        }
        new OutputDirectory(outputDirectory).deleteHistory();
        return ExitCode.OK;
    }
}
