package io.beacon.runtime.metrics;

public interface LatencyRecorder {
    /** Records that count commands, or other units of the stage, each took latencyNanos. */
    void recordLatency(LatencyStage stage, long latencyNanos, long count);
}
