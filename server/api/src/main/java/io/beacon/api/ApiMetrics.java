package io.beacon.api;

import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.RequestLog;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** The readiness and metrics of one API process. A scrape reads the last check, so it causes no query. Thread safe. */
final class ApiMetrics implements MetricSource, RequestLog {
    private static final Metric SINK_LAG = Metric.createGauge(
            "api_sink_lag_seconds", "The database has every older outcome of every pair. +Inf if that is unknown.");
    private static final Metric RESPONSES = Metric.createCounter("api_responses", "HTTP responses.", "status");

    private final Map<Integer, LongAdder> responseCountsByStatus = new ConcurrentHashMap<>();
    private volatile @Nullable String notReadyReason = "starting";
    private volatile OptionalLong lagMillis = OptionalLong.empty();

    /** Blocks. A lagging sink leaves the server ready, because market data needs no sink, and every server has the same lag. */
    void checkDependencies(HistoryDatabase database, PairDirectory pairs) {
        OptionalLong currentLagMillis = OptionalLong.empty();
        try {
            currentLagMillis = database.readLagMillis();
            pairs.listPairs();
            notReadyReason = null;
        } catch (RuntimeException e) {
            notReadyReason = String.valueOf(e.getMessage());
        }
        lagMillis = currentLagMillis;
    }

    @Override
    public void log(Request request, Response response) {
        responseCountsByStatus
                .computeIfAbsent(response.getStatus(), status -> new LongAdder())
                .increment();
    }

    @Override
    public @Nullable String getNotReadyReason() {
        return notReadyReason;
    }

    @Override
    public void collectMetrics(MetricSink sink) {
        OptionalLong lag = lagMillis;
        sink.addValue(SINK_LAG, lag.isPresent() ? lag.getAsLong() / 1e3 : Double.POSITIVE_INFINITY);
        responseCountsByStatus.forEach((status, count) -> sink.addValue(RESPONSES, count.doubleValue(), status));
    }
}
