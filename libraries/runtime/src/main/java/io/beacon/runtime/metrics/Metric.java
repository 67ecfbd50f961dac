package io.beacon.runtime.metrics;

import java.util.List;

/** The definition of a metric. name has no prefix and no _total suffix; the exporter adds both. */
public record Metric(String name, Type type, String help, List<String> labelNames) {
    public enum Type {
        COUNTER,
        GAUGE,
        HISTOGRAM
    }

    public static Metric createCounter(String name, String help, String... labelNames) {
        return new Metric(name, Type.COUNTER, help, List.of(labelNames));
    }

    public static Metric createGauge(String name, String help, String... labelNames) {
        return new Metric(name, Type.GAUGE, help, List.of(labelNames));
    }

    public static Metric createHistogram(String name, String help, String... labelNames) {
        return new Metric(name, Type.HISTOGRAM, help, List.of(labelNames));
    }
}
