package io.beacon.runtime.metrics;

import org.jspecify.annotations.Nullable;

/** A part of a node whose readiness and metrics are sampled. Sampling must not change its behavior. */
public interface MetricSource {
    /** Returns why the node cannot do its job, or null if it can. */
    default @Nullable String getNotReadyReason() {
        return null;
    }

    /** Returns why a node that does its job leaves the cluster with less redundancy than it should have, or null. */
    default @Nullable String getDegradedReason() {
        return null;
    }

    default void collectMetrics(MetricSink sink) {}
}
