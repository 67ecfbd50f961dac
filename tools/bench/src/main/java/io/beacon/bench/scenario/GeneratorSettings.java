package io.beacon.bench.scenario;

import static io.beacon.bench.scenario.Checks.requireRange;

import org.jspecify.annotations.Nullable;

/** How the load generator runs. */
public final class GeneratorSettings {
    /** Processes on the bench process's machine. 0 derives the count from the sessions and the limit of open files. */
    public int processCount;

    /** Per process. 0 derives the count from the peak rate and the machine's cores. */
    public int threadCount;

    /**
     * The shortest interval between two rounds of sending and reading. 0 spins, which uses one core per thread. Without a
     * value it is the default batch interval of a gateway on this machine, and no thread spins.
     */
    public @Nullable Integer pacingMicros;

    /** How often a command is sent, counting the first time, before it counts as never accepted. */
    public int maxAttemptCount = 8;

    /** The delay before the first retry of a refused command. It doubles with each retry. */
    public int retryDelayMillis = 5;

    void validateValues(String key) {
        requireRange(key + "process_count", processCount, 0, 256);
        requireRange(key + "thread_count", threadCount, 0, 1024);
        if (pacingMicros != null) {
            requireRange(key + "pacing_micros", pacingMicros, 0, 100_000);
        }
        requireRange(key + "max_attempt_count", maxAttemptCount, 1, 16);
        requireRange(key + "retry_delay_millis", retryDelayMillis, 1, 10_000);
    }
}
