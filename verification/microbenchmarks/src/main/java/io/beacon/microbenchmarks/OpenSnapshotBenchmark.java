package io.beacon.microbenchmarks;

import io.beacon.matching.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The matcher's time per command while another thread encodes a snapshot, paced to end with the last command. */
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = OpenSnapshotBenchmark.ITERATION_COUNT)
@Measurement(iterations = OpenSnapshotBenchmark.ITERATION_COUNT)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters and calls the setup methods.
public class OpenSnapshotBenchmark extends SingleShotBenchmark {
    static final int ITERATION_COUNT = 5;

    private static final int COMMAND_COUNT = 1_000_000;
    private static final int STEP_COMMAND_COUNT = 2_000;
    private static final long ENCODER_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    @Param({"DEEP", "DEEP_10M"})
    public BookShape book;

    private BeaconDriver driver;
    private volatile long appliedCount;

    @Setup
    public void createBook() {
        driver = new BeaconDriver(new CommandStream(book, 2 * ITERATION_COUNT * COMMAND_COUNT), 256);
        driver.getAllocator().reserveBytes(driver.getState().getSizeBytes());
    }

    @Benchmark
    @OperationsPerInvocation(COMMAND_COUNT)
    public void applyWithoutSnapshot() {
        for (int count = STEP_COMMAND_COUNT; count <= COMMAND_COUNT; count += STEP_COMMAND_COUNT) {
            driver.applyEntries(STEP_COMMAND_COUNT);
            appliedCount = count;
        }
    }

    @Benchmark
    @OperationsPerInvocation(COMMAND_COUNT)
    public void applyDuringSnapshot() {
        appliedCount = 0;
        try (Snapshot snapshot = driver.getState().freeze()) {
            CompletableFuture<Void> encoding = CompletableFuture.runAsync(() -> encodeChunks(snapshot));
            applyWithoutSnapshot();
            encoding.join();
        }
    }

    @TearDown(Level.Iteration)
    public void verifyTrades() {
        driver.verifyTrades();
    }

    private void encodeChunks(Snapshot snapshot) {
        UnsafeBuffer chunk = new UnsafeBuffer(new byte[Snapshot.MAX_CHUNK_LENGTH]);
        for (int index = 0; index < snapshot.getChunkCount(); index++) {
            while (appliedCount * snapshot.getChunkCount() < (long) index * COMMAND_COUNT) {
                LockSupport.parkNanos(ENCODER_WAIT_NANOS);
            }
            snapshot.encodeChunk(index, chunk, 0);
        }
    }
}
