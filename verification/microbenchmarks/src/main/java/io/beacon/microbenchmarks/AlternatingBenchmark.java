package io.beacon.microbenchmarks;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Compares the engines on a shared machine, whose speed varies between forks. Both apply the same stream in alternating
 * intervals. A fork prints the medians of their CPU time per command and of its ratio, and fails if their trades differ.
 */
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = MatchingBenchmark.ITERATION_COUNT)
@Measurement(iterations = MatchingBenchmark.ITERATION_COUNT)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters and calls the setup methods.
public class AlternatingBenchmark extends SingleShotBenchmark {
    private static final int INTERVAL_COMMAND_COUNT = 100_000;
    private static final int INTERVALS_PER_ITERATION = MatchingBenchmark.COMMAND_COUNT / INTERVAL_COMMAND_COUNT;
    private static final int MEASURED_INTERVAL_COUNT = MatchingBenchmark.ITERATION_COUNT * INTERVALS_PER_ITERATION;

    @Param({"SMALL", "SMALL_MANY_ACCOUNTS", "LOGNORMAL", "DEEP", "DEEP_LOGNORMAL", "SPARSE", "SINGLE_PRICE"})
    public BookShape book;

    /** The measured intervals overwrite those of the warm-up. */
    private final double[] beaconNanos = new double[MEASURED_INTERVAL_COUNT];

    private final double[] exchangeCoreNanos = new double[MEASURED_INTERVAL_COUNT];
    private final double[] speedRatios = new double[MEASURED_INTERVAL_COUNT];
    private int intervalCount;
    private BookDriver beacon;
    private BookDriver exchangeCore;

    @Setup
    public void createBooks() {
        CommandStream stream = new CommandStream(book, 2 * MEASURED_INTERVAL_COUNT * INTERVAL_COMMAND_COUNT);
        beacon = new BeaconDriver(stream, 256);
        exchangeCore = new ExchangeCoreDriver(stream);
    }

    @Benchmark
    public void alternateEngines() {
        for (int count = 0; count < INTERVALS_PER_ITERATION; count++) {
            int index = intervalCount++ % MEASURED_INTERVAL_COUNT;
            // The second engine finds the entries in the cache, so the order alternates too.
            if (index % 2 == 0) {
                beaconNanos[index] = measureInterval(beacon);
                exchangeCoreNanos[index] = measureInterval(exchangeCore);
            } else {
                exchangeCoreNanos[index] = measureInterval(exchangeCore);
                beaconNanos[index] = measureInterval(beacon);
            }
            speedRatios[index] = exchangeCoreNanos[index] / beaconNanos[index];
        }
    }

    @TearDown(Level.Trial)
    public void printMedians() {
        System.out.printf(
                "%nbook=%s beacon_ns=%.0f exchange_core_ns=%.0f speed_ratio=%.2f%n",
                book, computeMedian(beaconNanos), computeMedian(exchangeCoreNanos), computeMedian(speedRatios));
    }

    private static double measureInterval(BookDriver driver) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        driver.applyEntries(INTERVAL_COMMAND_COUNT);
        long elapsedNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        driver.verifyTrades();
        return (double) elapsedNanos / INTERVAL_COMMAND_COUNT;
    }

    private static double computeMedian(double[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }
}
