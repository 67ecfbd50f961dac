package io.beacon.coordinator.detection;

import io.beacon.cluster.Role;
import io.beacon.cluster.StallSummary;
import io.beacon.coordinator.health.HealthMatrix;
import io.beacon.coordinator.health.HealthMatrix.Finding;
import io.beacon.coordinator.health.HealthMatrix.Row;
import io.beacon.coordinator.health.MemberHealth.State;
import io.beacon.coordinator.health.ObservedDelays;
import io.beacon.coordinator.view.ClusterView;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds each role's {@link HealthMatrix} from the view, and applies its findings to the members. */
final class HealthMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
    private static final List<Role> ROLES = List.of(Role.PARTITION, Role.GATEWAY, Role.JOURNAL, Role.FEED);

    private HealthMonitor() {}

    /** With ownLinksSuspected, a late probe shows nothing about a member. */
    static void updateHealth(ClusterView view, FailureDetector failures, boolean ownLinksSuspected, long nowNanos) {
        for (Role role : ROLES) {
            List<NodeView> members = new ArrayList<>();
            List<Row> rows = new ArrayList<>();
            for (NodeView node : view.nodes) {
                if (node.member.role() == role && failures.isRunning(node)) {
                    members.add(node);
                    rows.add(createRow(node, ownLinksSuspected));
                } else if (node.member.role() == role) {
                    node.stalls = StallSummary.NONE;
                    applyFinding(view, node, Finding.NONE, nowNanos);
                }
            }
            HealthMatrix matrix = new HealthMatrix(rows);
            for (int index = 0; index < members.size(); index++) {
                NodeView node = members.get(index);
                applyFinding(view, node, matrix.classifyMember(rows.get(index), node.health.isSlow()), nowNanos);
                if (node instanceof PartitionView partition) {
                    partition.pauseTimeoutNanos = matrix.computePauseTimeoutNanos(rows.get(index));
                }
            }
        }
    }

    private static Row createRow(NodeView node, boolean ownLinksSuspected) {
        return node instanceof PartitionView partition
                ? new Row(
                        node.stalls,
                        ownLinksSuspected ? 0 : partition.process.getLinkDelayNanos(),
                        partition.pingResponses.getMeanResponseTimeNanos(),
                        partition.process.getPauseTimeoutNanos())
                : new Row(node.stalls, 0, 0, 0);
    }

    private static void applyFinding(ClusterView view, NodeView node, Finding finding, long nowNanos) {
        State previous = node.health.getState();
        node.health.applyFinding(finding, () -> isDelayObserved(view, node, finding, nowNanos), nowNanos);
        if (node.health.getState() != previous) {
            LOG.info(
                    "new health: member={}, state={}, finding={}, stalledPercent={}",
                    node.member.getName(),
                    node.health.getState(),
                    finding,
                    Math.round(100 * node.stalls.getStalledFraction()));
        }
    }

    private static boolean isDelayObserved(ClusterView view, NodeView node, Finding finding, long nowNanos) {
        if (node instanceof PartitionView partition && partition.late) {
            return true;
        }
        // A coordinator with a slow link of its own may hear only the observers that share it.
        return finding != Finding.SLOW_LINK
                && ObservedDelays.isDelayedForMajority(
                        view.nodes.stream()
                                .map(observer -> observer.observedDelays)
                                .toList(),
                        node.member.role().getCode(),
                        node.member.index(),
                        nowNanos);
    }
}
