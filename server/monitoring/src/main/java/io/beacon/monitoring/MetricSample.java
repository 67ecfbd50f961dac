package io.beacon.monitoring;

import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The readiness and metrics of some sources at one time. One thread fills it, and nothing changes it afterwards. */
@SuppressWarnings("ArrayRecordComponent") // The records are neither compared nor changed.
final class MetricSample implements MetricSink {
    record Value(Metric metric, double value, Object[] labelValues) {}

    record Histogram(Metric metric, double[] upperBounds, long[] counts, double sum, Object[] labelValues) {}

    final long monotonicNanos;
    final List<Value> values = new ArrayList<>();
    final List<Histogram> histograms = new ArrayList<>();

    @Nullable
    String notReadyReason;

    MetricSample(long monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    void readSources(List<MetricSource> sources) {
        for (MetricSource source : sources) {
            notReadyReason = notReadyReason == null ? source.getNotReadyReason() : notReadyReason;
            notReadyReason = notReadyReason == null ? source.getDegradedReason() : notReadyReason;
            source.collectMetrics(this);
        }
    }

    @Override
    public void addValue(Metric metric, double value, Object... labelValues) {
        values.add(new Value(metric, value, labelValues));
    }

    @Override
    public void addHistogram(Metric metric, double[] upperBounds, long[] counts, double sum, Object... labelValues) {
        histograms.add(new Histogram(metric, upperBounds, counts, sum, labelValues));
    }
}
