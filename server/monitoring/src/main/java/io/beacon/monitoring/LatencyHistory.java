package io.beacon.monitoring;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.metrics.LatencyBuckets;
import io.beacon.runtime.metrics.LatencyHistogram;
import io.beacon.runtime.metrics.LatencyStage;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stage latencies of one event loop: totals for the metrics, and a summary of each recent sample interval, because a
 * scrape interval hides a single slow second. Only {@link #getSummaries} may be called from another thread.
 */
final class LatencyHistory {
    private static final Metric STAGE_LATENCY =
            Metric.createHistogram("stage_latency_seconds", "Time in each stage of the order path.", "stage");

    private static final int RETAINED_SAMPLE_COUNT = 600;

    /** The metric has two buckets for each doubling. */
    private static final int BUCKET_STEP = LatencyBuckets.BUCKETS_PER_DOUBLING / 2;

    private static final double[] UPPER_BOUNDS_SECONDS = IntStream.rangeClosed(
                    0, LatencyBuckets.BUCKET_COUNT / BUCKET_STEP)
            .mapToDouble(index -> LatencyBuckets.getUpperBoundNanos(index * BUCKET_STEP) / 1e9)
            .toArray();

    private final String threadName;
    private final NettyEnvironment environment;
    private final Map<LatencyStage, LatencyHistogram> totals = new EnumMap<>(LatencyStage.class);
    private final Queue<List<LatencySummary>> samples = new ConcurrentLinkedQueue<>();
    private long sampleCount;

    LatencyHistory(String threadName, NettyEnvironment environment) {
        this.threadName = threadName;
        this.environment = environment;
    }

    /** Ends the current interval, and adds the totals to sink. */
    void recordSample(MetricSink sink) {
        List<LatencySummary> summaries = new ArrayList<>();
        for (LatencyStage stage : LatencyStage.values()) {
            LatencyHistogram interval = environment.takeLatencies(stage);
            if (interval.getTotalCount() > 0) {
                totals.computeIfAbsent(stage, unused -> new LatencyHistogram()).addHistogram(interval);
                summaries.add(new LatencySummary(
                        NANOSECONDS.toMillis(environment.getEpochNanos()),
                        threadName,
                        stage.getLabel(),
                        interval.getTotalCount(),
                        NANOSECONDS.toMicros(interval.getPercentileNanos(50)),
                        NANOSECONDS.toMicros(interval.getPercentileNanos(99)),
                        NANOSECONDS.toMicros(interval.getMaxNanos())));
            }
        }
        samples.add(summaries);
        if (++sampleCount > RETAINED_SAMPLE_COUNT) {
            samples.remove();
        }
        totals.forEach((stage, total) -> addMetric(stage, total, sink));
    }

    Stream<LatencySummary> getSummaries() {
        return samples.stream().flatMap(List::stream);
    }

    private static void addMetric(LatencyStage stage, LatencyHistogram total, MetricSink sink) {
        long[] counts = new long[UPPER_BOUNDS_SECONDS.length];
        for (int index = 0; index < LatencyBuckets.BUCKET_COUNT; index++) {
            counts[(index + BUCKET_STEP - 1) / BUCKET_STEP] += total.getCountInBucket(index);
        }
        sink.addHistogram(STAGE_LATENCY, UPPER_BOUNDS_SECONDS, counts, total.getSumNanos() / 1e9, stage.getLabel());
    }
}
