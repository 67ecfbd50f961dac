package io.beacon.monitoring;

import io.beacon.runtime.metrics.Metric;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes samples and the JVM's metrics in the Prometheus text format. Its classes load at the first scrape. */
final class PrometheusFormatter {
    private static final String PREFIX = "beacon_";
    private static final PrometheusRegistry JVM_REGISTRY = createJvmRegistry();

    private PrometheusFormatter() {}

    static HttpResult formatSamples(List<MetricSample> samples) {
        Map<Metric, Map<Labels, Double>> values = new HashMap<>();
        Map<Metric, Map<Labels, List<MetricSample.Histogram>>> histograms = new HashMap<>();
        for (MetricSample sample : samples) {
            for (MetricSample.Value value : sample.values) {
                values.computeIfAbsent(value.metric(), metric -> new HashMap<>())
                        .merge(createLabels(value.metric(), value.labelValues()), value.value(), Double::sum);
            }
            for (MetricSample.Histogram histogram : sample.histograms) {
                histograms
                        .computeIfAbsent(histogram.metric(), metric -> new HashMap<>())
                        .computeIfAbsent(
                                createLabels(histogram.metric(), histogram.labelValues()), labels -> new ArrayList<>())
                        .add(histogram);
            }
        }
        List<MetricSnapshot> snapshots = new ArrayList<>();
        JVM_REGISTRY.scrape().forEach(snapshots::add);
        values.forEach((metric, series) -> snapshots.add(
                metric.type() == Metric.Type.COUNTER ? createCounter(metric, series) : createGauge(metric, series)));
        histograms.forEach((metric, series) -> snapshots.add(createHistogram(metric, series)));
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(body, new MetricSnapshots(snapshots));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new HttpResult(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
    }

    /** Omits the thread metrics, because their deadlock detection stops every thread at a safepoint. */
    private static PrometheusRegistry createJvmRegistry() {
        PrometheusRegistry registry = new PrometheusRegistry();
        JvmBufferPoolMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        return registry;
    }

    private static MetricSnapshot createCounter(Metric metric, Map<Labels, Double> series) {
        CounterSnapshot.Builder builder =
                CounterSnapshot.builder().name(PREFIX + metric.name()).help(metric.help());
        series.forEach((labels, value) -> builder.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        return builder.build();
    }

    private static MetricSnapshot createGauge(Metric metric, Map<Labels, Double> series) {
        GaugeSnapshot.Builder builder =
                GaugeSnapshot.builder().name(PREFIX + metric.name()).help(metric.help());
        series.forEach((labels, value) -> builder.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build()));
        return builder.build();
    }

    private static Labels createLabels(Metric metric, Object[] labelValues) {
        return Labels.of(
                metric.labelNames(),
                Arrays.stream(labelValues).map(String::valueOf).toList());
    }

    private static MetricSnapshot createHistogram(Metric metric, Map<Labels, List<MetricSample.Histogram>> series) {
        HistogramSnapshot.Builder builder =
                HistogramSnapshot.builder().name(PREFIX + metric.name()).help(metric.help());
        series.forEach((labels, parts) -> builder.dataPoint(sumHistograms(labels, parts)));
        return builder.build();
    }

    private static HistogramSnapshot.HistogramDataPointSnapshot sumHistograms(
            Labels labels, List<MetricSample.Histogram> parts) {
        int boundCount = parts.get(0).upperBounds().length;
        double[] upperBounds = Arrays.copyOf(parts.get(0).upperBounds(), boundCount + 1);
        upperBounds[boundCount] = Double.POSITIVE_INFINITY;
        long[] counts = new long[boundCount + 1];
        double sum = 0;
        for (MetricSample.Histogram part : parts) {
            sum += part.sum();
            for (int index = 0; index < boundCount; index++) {
                counts[index] += part.counts()[index];
            }
        }
        return HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                .labels(labels)
                .sum(sum)
                .build();
    }
}
