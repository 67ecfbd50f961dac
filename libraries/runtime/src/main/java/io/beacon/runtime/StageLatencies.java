package io.beacon.runtime;

import java.util.Arrays;

/** The latencies that one thread has recorded. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index an array in memory.
final class StageLatencies implements LatencyRecorder {
    private final LatencyHistogram[] histograms = new LatencyHistogram[LatencyStage.values().length];

    StageLatencies() {
        Arrays.setAll(histograms, index -> new LatencyHistogram());
    }

    @Override
    public void recordLatency(LatencyStage stage, long latencyNanos, long count) {
        histograms[stage.ordinal()].recordLatency(latencyNanos, count);
    }

    LatencyHistogram takeHistogram(LatencyStage stage) {
        LatencyHistogram histogram = histograms[stage.ordinal()];
        histograms[stage.ordinal()] = new LatencyHistogram();
        return histogram;
    }
}
