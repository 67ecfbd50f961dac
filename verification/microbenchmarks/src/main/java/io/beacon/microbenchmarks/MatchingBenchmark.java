package io.beacon.microbenchmarks;

import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The time per command of both engines on the same command stream. A fork fails if their trades differ. */
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = MatchingBenchmark.ITERATION_COUNT)
@Measurement(iterations = MatchingBenchmark.ITERATION_COUNT)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters and calls the setup methods.
public class MatchingBenchmark extends SingleShotBenchmark {
    static final int ITERATION_COUNT = 5;
    static final int COMMAND_COUNT = 1_000_000;

    public enum Engine {
        BEACON,
        EXCHANGE_CORE
    }

    @Param({"SMALL", "SMALL_MANY_ACCOUNTS", "LOGNORMAL", "DEEP", "SPARSE", "SINGLE_PRICE"})
    public BookShape book;

    @Param
    public Engine engine;

    /** The entries per call of applyEntries; exchange-core has no batches. */
    @Param("256")
    public int batchSize;

    private BookDriver driver;

    @Setup
    public void createBook() {
        CommandStream stream = new CommandStream(book, 2 * ITERATION_COUNT * COMMAND_COUNT);
        driver = engine == Engine.BEACON ? new BeaconDriver(stream, batchSize) : new ExchangeCoreDriver(stream);
    }

    @Benchmark
    @OperationsPerInvocation(COMMAND_COUNT)
    public void applyCommands() {
        driver.applyEntries(COMMAND_COUNT);
    }

    @TearDown(Level.Iteration)
    public void verifyTrades() {
        driver.verifyTrades();
    }
}
