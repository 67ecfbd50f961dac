package io.beacon.coordinator;

import io.beacon.cluster.Role;
import io.beacon.protocol.codec.UnreachablePartitionsDecoder;
import io.beacon.runtime.RunClock;

/**
 * Finds the partitions that run but that most gateways cannot reach. Such a partition is not ready, and loses its pairs.
 * None is marked unless the gateways reach another one, because a takeover would not help.
 */
final class GatewayReachability {
    /** Lets the gateways reconnect to a partition that has restarted or was paused, and report that. */
    private static final long CONFIRMATION_MILLIS = 600;

    /** A partition with an older heartbeat may be paused, which {@link FailureDetector} judges. */
    private static final long HEARTBEAT_GAP_MILLIS = 200;

    private final ClusterView view;
    private final FailureDetector failures;
    private final RunClock clock;

    GatewayReachability(ClusterView view, FailureDetector failures, RunClock clock) {
        this.view = view;
        this.failures = failures;
        this.clock = clock;
    }

    static void applyReport(NodeView gateway, UnreachablePartitionsDecoder report) {
        gateway.unreachablePartitionIds.clear();
        for (UnreachablePartitionsDecoder.PartitionsDecoder row : report.partitions()) {
            gateway.unreachablePartitionIds.add(row.partitionId());
        }
    }

    /** Call before each round of decisions. */
    void updatePartitions() {
        boolean hasAlternative = view.partitions.stream()
                .anyMatch(partition ->
                        partition.notReadyReason == null && failures.isRunning(partition) && !isUnreachable(partition));
        for (PartitionView partition : view.partitions) {
            boolean unreachable = hasAlternative && isUnreachable(partition);
            if (!unreachable || clock.hasElapsed(partition.heartbeatNanos, HEARTBEAT_GAP_MILLIS)) {
                partition.gatewayCutStartNanos = clock.getNanos();
            }
            partition.cutOffFromGateways = unreachable
                    && (partition.cutOffFromGateways
                            || clock.hasElapsed(partition.gatewayCutStartNanos, CONFIRMATION_MILLIS));
        }
    }

    private boolean isUnreachable(PartitionView partition) {
        int gatewayCount = 0;
        int cutCount = 0;
        for (NodeView node : view.nodes) {
            if (node.member.role() == Role.GATEWAY && failures.isRunning(node)) {
                gatewayCount++;
                cutCount += node.unreachablePartitionIds.contains(partition.getId()) ? 1 : 0;
            }
        }
        return gatewayCount == 0 ? !partition.gatewayReachable : 2 * cutCount > gatewayCount;
    }
}
