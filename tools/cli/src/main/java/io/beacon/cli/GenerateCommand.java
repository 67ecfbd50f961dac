package io.beacon.cli;

import io.beacon.bench.distributed.GeneratorProcess;
import io.beacon.bench.run.OutputDirectory;
import io.beacon.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one generator process of a bench run. */
@Command(
        name = "generate",
        description = "Send one gateway's share of a scenario's load, for a run of 'beacon bench --generators'.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class GenerateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "A copy of the bench process's scenario file.")
    Path scenarioFile;

    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(
            names = "--barrier",
            paramLabel = "HOST:PORT",
            required = true,
            converter = AddressConverter.class,
            description = "The --barrier address of the bench process.")
    Address barrierAddress;

    @Option(names = "--index", paramLabel = "N", required = true, description = "The index of this machine's gateway.")
    int processIndex;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            required = true,
            description = "Holds the records until the bench process has them. Replaces an earlier run there.")
    Path outputDirectory;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OutputDirectory output = new OutputDirectory(outputDirectory);
        try (GeneratorProcess generator =
                new GeneratorProcess(scenarioFile, cluster.readFile(), barrierAddress, processIndex)) {
            if (generator.sendsRecords()) {
                output.prepareDirectory(true);
            }
            generator.generateLoad(output.getHistoryDirectory(), output.getSampleDirectory());
            if (generator.sendsRecords()) {
                output.deleteHistory();
                output.deleteSamples();
            }
        }
        return ExitCode.OK;
    }
}
