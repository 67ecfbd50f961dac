package io.beacon.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads, and sums their results. */
public final class SimulationRunner {
    /** failedSeeds is in ascending order. */
    public record Summary(long seedCount, List<Long> failedSeeds, long simulatedNanos, Coverage coverage) {}

    private final AtomicLong nextSeed;
    private final long endSeed;
    private final int maxViolationCount;
    private final Consumer<Simulation.Result> onViolation;
    private final Coverage coverage = new Coverage();
    private final List<Long> failedSeeds = new ArrayList<>();
    private @Nullable PreviousRelease previousRelease;
    private long finishedCount;
    private long simulatedNanos;

    /** No further seed starts after maxViolationCount violations. onViolation runs on one thread at a time. */
    public SimulationRunner(
            long firstSeed, long seedCount, int maxViolationCount, Consumer<Simulation.Result> onViolation) {
        nextSeed = new AtomicLong(firstSeed);
        endSeed = Math.addExact(firstSeed, seedCount);
        this.maxViolationCount = maxViolationCount;
        this.onViolation = onViolation;
    }

    /** Call it before {@link #runSeeds}. */
    public SimulationRunner mixRelease(@Nullable PreviousRelease release) {
        previousRelease = release;
        return this;
    }

    public Summary runSeeds(int threadCount) {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            CompletableFuture.allOf(IntStream.range(0, threadCount)
                            .mapToObj(index -> CompletableFuture.runAsync(this::runRemainingSeeds, executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } finally {
            executor.shutdown();
        }
        return createSummary();
    }

    private void runRemainingSeeds() {
        for (long seed = nextSeed.getAndIncrement(); seed < endSeed; seed = nextSeed.getAndIncrement()) {
            recordResult(Simulation.createRandom(seed, previousRelease).runSeed());
        }
    }

    private synchronized void recordResult(Simulation.Result result) {
        finishedCount++;
        simulatedNanos += result.simulatedNanos();
        coverage.addCoverage(result.coverage());
        if (result.violation() != null) {
            failedSeeds.add(result.seed());
            onViolation.accept(result);
            if (failedSeeds.size() >= maxViolationCount) {
                nextSeed.set(endSeed);
            }
        }
    }

    private synchronized Summary createSummary() {
        return new Summary(finishedCount, failedSeeds.stream().sorted().toList(), simulatedNanos, coverage);
    }
}
