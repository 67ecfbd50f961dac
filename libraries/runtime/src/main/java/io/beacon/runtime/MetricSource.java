package io.beacon.runtime;

import org.jspecify.annotations.Nullable;

/** A part of a node whose readiness and metrics are sampled. Sampling must not change its behavior. */
public interface MetricSource {
    /** Returns why the node cannot do its job, or null if it can. */
    default @Nullable String getNotReadyReason() {
        return null;
    }

    default void collectMetrics(MetricSink sink) {}
}
