package io.beacon.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.beacon.simulation.PreviousRelease;
import io.beacon.simulation.Simulation;
import io.beacon.simulation.SimulationRunner;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the deterministic simulation. */
@Command(
        name = "simulate",
        description = "Run whole clusters under seeded faults. Exits with 1 on a violation, and prints its seed.")
@SuppressWarnings("NullAway.Init") // Injected by picocli.
final class SimulateCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: ${DEFAULT-VALUE}).")
    long firstSeed = 1;

    @Option(
            names = "--count",
            paramLabel = "K",
            description = "The number of consecutive seeds (default: ${DEFAULT-VALUE}).")
    long seedCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds that run at once (default: one per core).")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-violations",
            paramLabel = "N",
            description = "Stop after this many violations (default: ${DEFAULT-VALUE}).")
    int maxViolationCount = 10;

    @Option(
            names = "--verbose",
            description = "Log one seed: every fault, and every node's log with the simulated time.")
    boolean verbose;

    @Option(names = "--frames", description = "Like --verbose, and also log the frames between nodes.")
    boolean framesLogged;

    @Option(
            names = "--previous-release",
            paramLabel = "DIR",
            description =
                    "The jars of the previous release. Nodes run either release, and each seed ends with the upgrade.")
    @Nullable
    Path previousLibraryDirectory;

    private @Nullable PreviousRelease previousRelease;

    @Override
    public Integer call() throws IOException {
        if (seedCount < 1 || threadCount < 1 || maxViolationCount < 1 || firstSeed > Long.MAX_VALUE / 2 - seedCount) {
            throw new IllegalArgumentException(
                    "--count, --threads and --max-violations must be positive, and the seeds below 2^62: seed="
                            + firstSeed + ", count=" + seedCount + ", threads=" + threadCount + ", maxViolations="
                            + maxViolationCount);
        }
        previousRelease = previousLibraryDirectory == null ? null : new PreviousRelease(previousLibraryDirectory);
        PrintWriter output = spec.commandLine().getOut();
        Logger logger = getBeaconLogger();
        Level previousLevel = logger.getLevel();
        try {
            boolean passed = (verbose || framesLogged) ? logSeed(output) : runSeeds(output);
            return passed ? ExitCode.OK : ExitCode.SOFTWARE;
        } finally {
            logger.detachAndStopAllAppenders();
            logger.setAdditive(true);
            logger.setLevel(previousLevel);
            output.flush();
        }
    }

    private boolean runSeeds(PrintWriter output) {
        getBeaconLogger().setLevel(Level.OFF);
        long startNanos = System.nanoTime();
        SimulationRunner.Summary summary = new SimulationRunner(
                        firstSeed, seedCount, maxViolationCount, result -> printViolation(output, result))
                .mixRelease(previousRelease)
                .runSeeds(threadCount);
        output.println(summary.coverage().formatText());
        output.printf(
                Locale.ROOT,
                "%s: %,d seeds from %d, %,d violations, %,.0f s simulated in %.1f s%n",
                summary.failedSeeds().isEmpty() ? "PASSED" : "FAILED",
                summary.seedCount(),
                firstSeed,
                summary.failedSeeds().size(),
                summary.simulatedNanos() / 1e9,
                (System.nanoTime() - startNanos) / 1e9);
        if (!summary.failedSeeds().isEmpty()) {
            output.println("Failed seeds: " + summary.failedSeeds());
            output.println("Reproduce with: beacon simulate --verbose --seed "
                    + summary.failedSeeds().get(0)
                    + (previousRelease == null ? "" : " --previous-release " + previousLibraryDirectory));
        }
        return summary.failedSeeds().isEmpty();
    }

    private boolean logSeed(PrintWriter output) {
        if (seedCount != 1) {
            throw new IllegalArgumentException("--verbose and --frames log one seed: count=" + seedCount);
        }
        Simulation simulation = Simulation.createRandom(firstSeed, previousRelease);
        if (framesLogged) {
            simulation.enableFrameLog();
        }
        redirectLogs(simulation, output);
        Simulation.Result result = simulation.runSeed();
        Throwable violation = result.violation();
        if (violation != null) {
            printViolation(output, result);
            violation.printStackTrace(output);
        }
        output.printf(
                Locale.ROOT,
                "%s: seed=%d, traceHash=%016x%n",
                violation == null ? "PASSED" : "FAILED",
                firstSeed,
                result.traceHash());
        return violation == null;
    }

    private static void printViolation(PrintWriter output, Simulation.Result result) {
        output.println("VIOLATION seed=" + result.seed() + ": "
                + Objects.requireNonNull(result.violation()).getMessage());
        output.flush();
    }

    /** The usual appender is asynchronous, may discard events, and shows the real time. */
    private static void redirectLogs(Simulation simulation, PrintWriter output) {
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                String loggerName = event.getLoggerName();
                output.println(simulation.formatLogPrefix() + " "
                        + loggerName.substring(loggerName.lastIndexOf('.') + 1) + ": " + event.getFormattedMessage());
            }
        };
        appender.start();
        Logger logger = getBeaconLogger();
        logger.setLevel(Level.DEBUG);
        logger.setAdditive(false);
        logger.addAppender(appender);
    }

    private static Logger getBeaconLogger() {
        return (Logger) LoggerFactory.getLogger("io.beacon");
    }
}
