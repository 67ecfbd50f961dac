package io.beacon.sink;

import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The readiness and metrics of one sink process. Thread safe. */
public final class SinkMetrics implements MetricSource {
    private static final Metric LAG = Metric.createGauge(
            "sink_lag_seconds",
            "The database has every older outcome of this process's pairs. It counts from the start until they are copied.");
    private static final Metric OUTCOMES =
            Metric.createCounter("sink_outcomes", "Outcomes whose effects have been committed.");
    private static final Metric FAILURES =
            Metric.createCounter("sink_database_failures", "Database failures that were retried.");

    final LongAdder outcomeCount = new LongAdder();
    final LongAdder failureCount = new LongAdder();

    private final int connectionCount;
    private final long startNanos = System.nanoTime();
    private final Map<Integer, Long> completeNanosByConnectionIndex = new ConcurrentHashMap<>();

    public SinkMetrics(PostgresSink.Settings settings) {
        connectionCount = settings.connectionCount();
    }

    void recordCompletion(int connectionIndex, long completeNanos) {
        completeNanosByConnectionIndex.put(connectionIndex, completeNanos);
    }

    @Override
    public @Nullable String getNotReadyReason() {
        if (completeNanosByConnectionIndex.size() < connectionCount) {
            return "the sink has not reached the end of each pair since its start";
        }
        long lagMillis = getLagMillis();
        return lagMillis > SinkHeartbeat.MAX_CURRENT_LAG_MILLIS ? "the sink is behind: lagMillis=" + lagMillis : null;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        sink.addValue(LAG, getLagMillis() / 1e3);
        sink.addValue(OUTCOMES, outcomeCount.doubleValue());
        sink.addValue(FAILURES, failureCount.doubleValue());
    }

    private long getLagMillis() {
        long nowNanos = System.nanoTime();
        long lagNanos = 0;
        for (int index = 0; index < connectionCount; index++) {
            lagNanos = Math.max(lagNanos, nowNanos - completeNanosByConnectionIndex.getOrDefault(index, startNanos));
        }
        return TimeUnit.NANOSECONDS.toMillis(lagNanos);
    }
}
