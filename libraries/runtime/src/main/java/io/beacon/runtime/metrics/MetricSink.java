package io.beacon.runtime.metrics;

/** Receives the current values of metrics. Values of one metric with equal labels are summed within a process. */
public interface MetricSink {
    /** labelValues are immutable, in the order of the metric's labelNames. Another thread converts them to text. */
    void addValue(Metric metric, double value, Object... labelValues);

    /** Takes ownership of counts, which has one count, not cumulative, for each of upperBounds. */
    void addHistogram(Metric metric, double[] upperBounds, long[] counts, double sum, Object... labelValues);
}
