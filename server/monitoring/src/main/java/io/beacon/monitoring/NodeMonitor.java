package io.beacon.monitoring;

import io.beacon.runtime.NettyEnvironment;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers /health, /ready, /metrics and /latencies for one process. Each event loop publishes a sample on its own timer, and a request
 * reads only the latest samples, so it neither waits for a loop nor gives it work. Thread safe.
 */
public final class NodeMonitor {
    private static final Metric HEALTHY = Metric.createGauge("node_healthy", "1 if every event loop runs.");
    private static final Metric READY = Metric.createGauge("node_ready", "1 if the node can do its job.");
    private static final Metric BUSY_TIME =
            Metric.createCounter("event_loop_busy_seconds", "Time that the event loop has spent working.", "thread");

    private final Duration sampleInterval;
    private final Duration stallTimeout;
    private final Map<String, MetricSample> samplesByThreadName = new ConcurrentSkipListMap<>();
    private final Map<String, LatencyHistory> latenciesByThreadName = new ConcurrentSkipListMap<>();
    private final List<MetricSource> probes = new CopyOnWriteArrayList<>();

    public NodeMonitor() {
        this(Duration.ofSeconds(1), Duration.ofSeconds(5));
    }

    NodeMonitor(Duration sampleInterval, Duration stallTimeout) {
        this.sampleInterval = sampleInterval;
        this.stallTimeout = stallTimeout;
    }

    /** Samples the environment's sources from now on. The node is not ready until the tasks submitted so far have run. */
    public void addEnvironment(String threadName, NettyEnvironment environment) {
        MetricSample initial = new MetricSample(System.nanoTime());
        initial.notReadyReason = "starting: thread=" + threadName;
        samplesByThreadName.put(threadName, initial);
        LatencyHistory latencies = new LatencyHistory(threadName, environment);
        latenciesByThreadName.put(threadName, latencies);
        environment.execute(() -> {
            publishSample(threadName, environment, latencies);
            environment.scheduleRepeating(
                    sampleInterval.toNanos(), () -> publishSample(threadName, environment, latencies));
        });
    }

    /** Adds a thread-safe source that is read on the thread of each request for /ready or /metrics. */
    public void addProbe(MetricSource probe) {
        probes.add(probe);
    }

    /** Answers a GET request, or returns null if path is none of the four. */
    public @Nullable HttpResult handleRequest(String path, BooleanSupplier readAllowed) {
        return switch (path) {
            case "/health" -> createResult(findStalledThread(), "running");
            case "/ready" -> createResult(findNotReadyReason(collectSamples()), "ready");
            case "/metrics" -> respondIfAllowed(readAllowed, this::formatMetrics);
            case "/latencies" -> respondIfAllowed(readAllowed, this::formatLatencies);
            default -> null;
        };
    }

    private static HttpResult respondIfAllowed(BooleanSupplier readAllowed, Supplier<HttpResult> response) {
        return readAllowed.getAsBoolean()
                ? response.get()
                : HttpResult.createText(401, "send the output of 'beacon key monitoring-token' as a bearer token");
    }

    private HttpResult formatLatencies() {
        Stream<String> rows = latenciesByThreadName.values().stream()
                .flatMap(LatencyHistory::getSummaries)
                .map(LatencySummary::formatRow);
        return HttpResult.createText(
                200, Stream.concat(Stream.of(LatencySummary.HEADER), rows).collect(Collectors.joining("\n")));
    }

    private void publishSample(String threadName, NettyEnvironment environment, LatencyHistory latencies) {
        MetricSample sample = new MetricSample(System.nanoTime());
        sample.addValue(BUSY_TIME, environment.getBusyNanos() / 1e9, threadName);
        latencies.recordSample(sample);
        sample.readSources(environment.getMetricSources());
        samplesByThreadName.put(threadName, sample);
    }

    private List<MetricSample> collectSamples() {
        List<MetricSample> samples = new ArrayList<>(samplesByThreadName.values());
        MetricSample probed = new MetricSample(System.nanoTime());
        probed.readSources(probes);
        samples.add(probed);
        return samples;
    }

    private HttpResult formatMetrics() {
        List<MetricSample> samples = collectSamples();
        MetricSample summary = new MetricSample(System.nanoTime());
        summary.addValue(HEALTHY, findStalledThread() == null ? 1 : 0);
        summary.addValue(READY, findNotReadyReason(samples) == null ? 1 : 0);
        samples.add(summary);
        return PrometheusFormatter.formatSamples(samples);
    }

    private @Nullable String findStalledThread() {
        for (Map.Entry<String, MetricSample> entry : samplesByThreadName.entrySet()) {
            long ageNanos = System.nanoTime() - entry.getValue().monotonicNanos;
            if (ageNanos > stallTimeout.toNanos()) {
                return "an event loop is stalled: thread=" + entry.getKey() + ", sampleAgeMillis="
                        + ageNanos / 1_000_000;
            }
        }
        return null;
    }

    private @Nullable String findNotReadyReason(List<MetricSample> samples) {
        String stall = findStalledThread();
        return stall != null
                ? stall
                : samples.stream()
                        .map(sample -> sample.notReadyReason)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private static HttpResult createResult(@Nullable String failure, String successText) {
        return failure == null ? HttpResult.createText(200, successText) : HttpResult.createText(503, failure);
    }
}
