package io.beacon.runtime.metrics;

import java.util.Arrays;

/** The latencies that one thread has recorded. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array in memory.
public final class StageLatencies implements LatencyRecorder {
    private final LatencyHistogram[] histograms = new LatencyHistogram[LatencyStage.values().length];

    public StageLatencies() {
        Arrays.setAll(histograms, index -> new LatencyHistogram());
    }

    @Override
    public void recordLatency(LatencyStage stage, long latencyNanos, long count) {
        histograms[stage.ordinal()].recordLatency(latencyNanos, count);
    }

    public LatencyHistogram takeHistogram(LatencyStage stage) {
        LatencyHistogram histogram = histograms[stage.ordinal()];
        histograms[stage.ordinal()] = new LatencyHistogram();
        return histogram;
    }
}
