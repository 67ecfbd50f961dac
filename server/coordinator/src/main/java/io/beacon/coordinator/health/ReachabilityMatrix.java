package io.beacon.coordinator.health;

import io.beacon.protocol.codec.PeerStatus;
import java.util.Collections;
import java.util.List;

/** What all nodes observe of each partition at one time. The verdicts are a pure function of it. */
public record ReachabilityMatrix(List<Column> columns) {
    /** The coordinator's own observation. */
    public enum Heartbeats {
        REGULAR,
        OVERDUE,
        TIMED_OUT,
        DISCONNECTED
    }

    /** What the probes and the {@link HealthMatrix} show. */
    public enum Execution {
        /** The process gets CPU time, so its own work causes any delay. */
        RUNNING,
        THROTTLED,
        PAUSED
    }

    /**
     * The observations of one partition.
     *
     * @param probeAccepted whether its port has accepted a connection during its current silence
     * @param gatewayStatuses one for each running gateway that has reported
     * @param pingStatuses its own observation of each further gateway, which only partitions hear
     * @param hearsGateway false if neither this coordinator nor the partition hears a gateway
     * @param ready false also during its grace period, in which its reachability is assumed and not observed
     */
    public record Column(
            Heartbeats heartbeats,
            boolean probeAccepted,
            List<PeerStatus> gatewayStatuses,
            List<PeerStatus> pingStatuses,
            boolean hearsGateway,
            boolean ready,
            Execution execution) {

        public boolean isRunning() {
            return heartbeats == Heartbeats.REGULAR || heartbeats == Heartbeats.OVERDUE;
        }

        private int countGateways(PeerStatus minStatus) {
            int gatewayCount = 0;
            for (PeerStatus status : gatewayStatuses) {
                gatewayCount += status.value() >= minStatus.value() ? 1 : 0;
            }
            return gatewayCount;
        }

        private boolean hasGatewayMajority(PeerStatus minStatus) {
            return 2 * countGateways(minStatus) > gatewayStatuses.size();
        }

        public boolean isUnreachable() {
            int unreachableCount =
                    countGateways(PeerStatus.UNREACHABLE) + Collections.frequency(pingStatuses, PeerStatus.UNREACHABLE);
            return !hearsGateway || 2 * unreachableCount > gatewayStatuses.size() + pingStatuses.size();
        }

        /** Returns whether most gateways get no response, whatever this coordinator observes. */
        public boolean isUnresponsive() {
            return hasGatewayMajority(PeerStatus.UNRESPONSIVE);
        }

        /** One gateway suffices if this coordinator misses a heartbeat too. */
        public boolean isStalled() {
            return isUnresponsive() || (heartbeats == Heartbeats.OVERDUE && countGateways(PeerStatus.UNRESPONSIVE) > 0);
        }

        public boolean isDelayed() {
            return heartbeats == Heartbeats.OVERDUE || isLate();
        }

        public boolean isLate() {
            return hasGatewayMajority(PeerStatus.LATE);
        }
    }

    /** A running partition is at fault only beside one that does better, because a takeover would not help otherwise. */
    public Verdict decideVerdict(int columnIndex) {
        Column column = columns.get(columnIndex);
        if (column.heartbeats() == Heartbeats.DISCONNECTED) {
            return Verdict.CRASHED;
        }
        if (column.heartbeats() == Heartbeats.TIMED_OUT) {
            if (2 * column.countGateways(PeerStatus.LATE)
                    < column.gatewayStatuses().size()) {
                return Verdict.CUT_OFF_FROM_COORDINATOR;
            }
            boolean heardByGateway = column.countGateways(PeerStatus.UNRESPONSIVE)
                    < column.gatewayStatuses().size();
            return heardByGateway || !column.probeAccepted() ? Verdict.CUT_OFF : Verdict.SILENT;
        }
        if (column.isUnreachable() && !hasReachablePartition()) {
            return Verdict.HEALTHY;
        }
        // A pause explains the gateways' reports, but not the partition's own report that it hears none.
        if (!column.hearsGateway() || (column.isUnreachable() && column.heartbeats() == Heartbeats.REGULAR)) {
            return Verdict.CUT_OFF_FROM_GATEWAYS;
        }
        if (column.isStalled() && column.execution() == Execution.PAUSED) {
            return Verdict.PAUSED;
        }
        return column.isLate() && column.execution() == Execution.THROTTLED ? Verdict.STARVED : Verdict.HEALTHY;
    }

    private boolean hasReachablePartition() {
        return columns.stream().anyMatch(other -> other.isRunning() && other.ready() && !other.isUnreachable());
    }
}
