package io.beacon.coordinator.status;

import static io.beacon.runtime.metrics.Metric.createGauge;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.health.HealthMatrix.Finding;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Tells operators which members are slow, since when, and what the cluster has done. */
final class SlowMembers {
    private static final Metric STALLED = createGauge(
            "cluster_member_stalled_fraction",
            "The part of the last second in which the member could not run.",
            "member");
    private static final Metric SLOW = createGauge(
            "cluster_member_slow_seconds", "For how long the member has been slower than its peers, or 0.", "member");

    private SlowMembers() {}

    static List<String> listWarnings(CoordinatorContext context) {
        return context.view.nodes.stream()
                .filter(node -> node.health.isSlow())
                .map(node -> describeMember(context, node))
                .toList();
    }

    static void collectMetrics(CoordinatorContext context, MetricSink sink) {
        for (NodeView node : context.view.nodes) {
            sink.addValue(STALLED, node.stalls.longWindow().fraction(), node.member.getName());
            sink.addValue(
                    SLOW, node.health.isSlow() ? computeSlowNanos(context, node) / 1e9 : 0, node.member.getName());
        }
    }

    private static String describeMember(CoordinatorContext context, NodeView node) {
        Instant start = Instant.ofEpochSecond(0, context.clock.getEpochNanos() - computeSlowNanos(context, node));
        String cause = node.health.getFinding() == Finding.SLOW_LINK
                ? "its link delays every probe"
                : "its process could not run for "
                        + Math.round(100 * node.stalls.longWindow().fraction()) + "% of the last second";
        String action = node instanceof PartitionView partition
                ? "; it receives no pair, and has lost " + context.evacuations.countMovedPairs(partition.getId())
                : "";
        return node.member.getName() + " has been slow since " + start.truncatedTo(ChronoUnit.SECONDS) + ": " + cause
                + action;
    }

    private static long computeSlowNanos(CoordinatorContext context, NodeView node) {
        return context.clock.getNanos() - node.health.getStartNanos();
    }
}
