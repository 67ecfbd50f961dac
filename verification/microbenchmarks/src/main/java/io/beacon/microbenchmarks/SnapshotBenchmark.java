package io.beacon.microbenchmarks;

import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.matching.SnapshotException;
import io.beacon.matching.SnapshotLoader;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The costs of a snapshot of a book that has churned. The setup prints its bytes per order, in memory and encoded. */
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3)
@Measurement(iterations = 5)
@SuppressWarnings("NullAway.Init") // JMH assigns the parameters and calls the setup methods.
public class SnapshotBenchmark extends SingleShotBenchmark {
    private static final int CHURN_COMMAND_COUNT = 4_000_000;
    private static final int BURST_COMMAND_COUNT = 20_000;
    private static final int MAX_ITERATION_COUNT = 50;

    @Param({"DEEP", "DEEP_10M"})
    public BookShape book;

    private BeaconDriver driver;
    private UnsafeBuffer chunks;
    private int[] chunkOffsets;
    private @Nullable Snapshot openSnapshot;

    @Setup
    public void createBook() {
        driver = new BeaconDriver(
                new CommandStream(book, CHURN_COMMAND_COUNT + MAX_ITERATION_COUNT * BURST_COMMAND_COUNT), 256);
        driver.applyEntries(CHURN_COMMAND_COUNT);
        PairState state = driver.getState();
        driver.getAllocator().reserveBytes(state.getSizeBytes());
        chunks = new UnsafeBuffer(ByteBuffer.allocateDirect(Math.toIntExact(2 * state.getSizeBytes())));
        double orderCount = (double) state.getRestingOrderCount();
        System.out.printf(
                "memory_bytes_per_order=%.1f encoded_bytes_per_order=%.1f%n",
                state.getSizeBytes() / orderCount, encodeSnapshot() / orderCount);
    }

    /** The whole pause of the matcher. */
    @Benchmark
    @Warmup(iterations = 30)
    @Measurement(iterations = 20)
    public void freezeState() {
        openSnapshot = driver.getState().freeze();
    }

    /** The worst case of copy-on-write: the first 20,000 commands after a freeze, with no page encoded yet. */
    @Benchmark
    @Warmup(iterations = 30)
    @Measurement(iterations = 20)
    public void applyBurstAfterFreeze() {
        freezeState();
        driver.applyEntries(BURST_COMMAND_COUNT);
    }

    @Benchmark
    @Warmup(iterations = 30)
    @Measurement(iterations = 20)
    public void applyBurstWithoutFreeze() {
        driver.applyEntries(BURST_COMMAND_COUNT);
    }

    /** Returns the encoded length. */
    @Benchmark
    public int encodeSnapshot() {
        try (Snapshot snapshot = driver.getState().freeze()) {
            chunkOffsets = new int[snapshot.getChunkCount() + 1];
            for (int index = 0; index < snapshot.getChunkCount(); index++) {
                chunkOffsets[index + 1] =
                        chunkOffsets[index] + snapshot.encodeChunk(index, chunks, chunkOffsets[index]);
            }
            return chunkOffsets[snapshot.getChunkCount()];
        }
    }

    @Benchmark
    public void loadSnapshot() throws SnapshotException {
        try (SnapshotLoader loader = new SnapshotLoader(CommandStream.PAIR_ID, driver.getAllocator())) {
            for (int index = 0; !loader.isComplete(); index++) {
                loader.loadChunk(chunks, chunkOffsets[index], chunkOffsets[index + 1] - chunkOffsets[index]);
            }
        }
    }

    @TearDown(Level.Iteration)
    public void closeSnapshot() {
        driver.verifyTrades();
        if (openSnapshot != null) {
            openSnapshot.close();
        }
    }
}
