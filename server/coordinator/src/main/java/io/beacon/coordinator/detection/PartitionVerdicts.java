package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.detection.ReachabilityMatrix.Column;
import io.beacon.coordinator.detection.ReachabilityMatrix.Heartbeats;
import io.beacon.coordinator.detection.ReachabilityMatrix.Load;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the {@link ReachabilityMatrix} from the view, and gives each partition its verdict once that has lasted. */
public final class PartitionVerdicts {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionVerdicts.class);
    private static final long OVERDUE_NANOS = 2 * CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS;
    /** A load is low if a partition replays this multiple of it. */
    private static final int LOW_LOAD_DIVISOR = 8;
    /** A new owner may need this long for the commands that have waited for it. */
    private static final long BACKLOG_MILLIS = 1_000;
    /** A partition that is slow this soon after another one shares its cause, which no takeover would remove. */
    private static final long SHARED_SLOWNESS_MILLIS = 3_000;

    /** A longer silence was a fault, and not the scheduler's delay. */
    private static final long MAX_STALL_MILLIS = 1_000;
    /** Stalls of two partitions within this time show contention, in which a successor would stall too. */
    private static final long CONTENTION_MILLIS = 15_000;

    private final Environment environment;
    private final CoordinatorContext context;
    private final RunClock clock;
    /** The only partition that has been slow since {@link #SHARED_SLOWNESS_MILLIS} without any, or null. */
    private @Nullable PartitionView slowPartition;

    private long slowNanos = RunClock.NEVER;
    private @Nullable PartitionView lastStalledPartition;
    private long lastStallNanos = RunClock.NEVER;
    private long contentionNanos = RunClock.NEVER;
    private long sharedUnreachabilityNanos = RunClock.NEVER;
    private ReachabilityMatrix matrix = new ReachabilityMatrix(List.of());

    public PartitionVerdicts(Environment environment, CoordinatorContext context) {
        this.environment = environment;
        this.context = context;
        clock = context.clock;
    }

    /** Call before each round of decisions. */
    public void updateVerdicts() {
        List<NodeView> gateways = context.view.nodes.stream()
                .filter(node -> node.member.role() == Role.GATEWAY && context.failures.isRunning(node))
                .toList();
        List<NodeView> connectedGateways = gateways.stream()
                .filter(gateway -> gateway.hasReportedPeers && hadTimeToConnect(gateway))
                .toList();
        List<PartitionView> partitions = context.view.partitions;
        List<NodeView> indirectGateways = updateIndirectGateways(connectedGateways);
        partitions.forEach(this::updateProbe);
        matrix = new ReachabilityMatrix(partitions.stream()
                .map(partition -> createColumn(
                        partition,
                        hadTimeToConnect(partition) ? connectedGateways : List.of(),
                        hadTimeToConnect(partition) ? indirectGateways : List.of(),
                        !gateways.isEmpty() || !hadTimeToConnect(partition) || partition.hearsGateway()))
                .toList());
        if (matrix.isUnreachabilityShared()) {
            sharedUnreachabilityNanos = clock.getNanos();
        }
        for (int index = 0; index < partitions.size(); index++) {
            confirmVerdict(partitions.get(index), matrix.decideVerdict(index));
        }
    }

    public boolean hasUnresponsivePartition() {
        return matrix.columns().stream().anyMatch(Column::isUnresponsive);
    }

    /** Returns the gateways outside connectedGateways whose pings have reached a running partition for the grace period. */
    private List<NodeView> updateIndirectGateways(List<NodeView> connectedGateways) {
        List<NodeView> indirectGateways = new ArrayList<>();
        for (NodeView node : context.view.nodes) {
            if (node.member.role() != Role.GATEWAY) {
                continue;
            }
            if (context.view.partitions.stream().noneMatch(partition -> receivesPings(partition, node))) {
                node.unobservedNanos = clock.getNanos();
            } else if (clock.hasElapsed(node.unobservedNanos, context.settings.reconnectGraceMillis())
                    && !connectedGateways.contains(node)) {
                indirectGateways.add(node);
            }
        }
        return indirectGateways;
    }

    private boolean receivesPings(PartitionView partition, NodeView gateway) {
        return partition.hasReportedPeers
                && partition.peers.getStatus(Role.GATEWAY, gateway.member.index()) == PeerStatus.RESPONSIVE
                && context.failures.isRunning(partition);
    }

    /** The probe tells a hang from a network cut. It starts early, so that its result precedes the takeover. */
    private void updateProbe(PartitionView partition) {
        if (2 * partition.heartbeats.getSilenceNanos()
                < MILLISECONDS.toNanos(context.settings.heartbeatTimeoutMillis())) {
            partition.probeSent = false;
            partition.probeAccepted = false;
        } else if (!partition.probeSent && partition.connection != null) {
            partition.probeSent = true;
            environment.probePort(
                    partition.member.getInternalAddress(), () -> partition.probeAccepted = partition.probeSent);
        }
    }

    private void confirmVerdict(PartitionView partition, Verdict candidate) {
        if (candidate != partition.candidateVerdict) {
            if (partition.candidateVerdict == Verdict.UNRESPONSIVE
                    && candidate.isResponsive()
                    && !clock.hasElapsed(partition.candidateNanos, MAX_STALL_MILLIS)) {
                recordEndedStall(partition);
            }
            partition.candidateVerdict = candidate;
            partition.candidateNanos = clock.getNanos();
        }
        boolean contended = (candidate == Verdict.UNRESPONSIVE && !clock.hasElapsed(contentionNanos, CONTENTION_MILLIS))
                || ((candidate == Verdict.UNRESPONSIVE || candidate == Verdict.SLOW)
                        && haveMostOthersStalled(partition));
        long confirmationMillis = contended ? context.settings.heartbeatTimeoutMillis() : candidate.confirmationMillis;
        if (!clock.hasElapsed(partition.candidateNanos, confirmationMillis)) {
            return;
        }
        // The gateways' links recover from a shared cut or delay at different times.
        if (candidate == Verdict.CUT_OFF_FROM_GATEWAYS
                && !clock.hasElapsed(sharedUnreachabilityNanos, context.settings.reconnectGraceMillis())) {
            return;
        }
        Verdict verdict = candidate == Verdict.SLOW && !recordSlowness(partition) ? Verdict.HEALTHY : candidate;
        if (verdict != partition.verdict) {
            LOG.info("new verdict: partitionId={}, verdict={}", partition.getId(), verdict);
            partition.verdict = verdict;
            partition.verdictNanos = clock.getNanos();
        }
    }

    /** The gateways do not report a stall that is shorter than their learned timeout, or that delays no command. */
    private boolean haveMostOthersStalled(PartitionView partition) {
        List<PartitionView> others = context.view.partitions.stream()
                .filter(other -> other != partition && context.failures.isRunning(other))
                .toList();
        long stalledCount = others.stream()
                .filter(other -> !clock.hasElapsed(other.skippedReportNanos, CONTENTION_MILLIS))
                .count();
        return stalledCount > Math.max(1, others.size() / 2);
    }

    private void recordEndedStall(PartitionView partition) {
        if (partition != lastStalledPartition && !clock.hasElapsed(lastStallNanos, CONTENTION_MILLIS)) {
            contentionNanos = clock.getNanos();
        }
        lastStalledPartition = partition;
        lastStallNanos = clock.getNanos();
    }

    /** Returns false if other partitions share it. */
    private boolean recordSlowness(PartitionView partition) {
        boolean alone = partition == slowPartition || clock.hasElapsed(slowNanos, SHARED_SLOWNESS_MILLIS);
        slowPartition = alone ? partition : null;
        slowNanos = clock.getNanos();
        return alone;
    }

    /** The links of a node that has just started open at different times. */
    private boolean hadTimeToConnect(NodeView node) {
        return clock.hasElapsed(node.connectedNanos, context.settings.reconnectGraceMillis());
    }

    private Column createColumn(
            PartitionView partition, List<NodeView> gateways, List<NodeView> indirectGateways, boolean hearsGateway) {
        return new Column(
                classifyHeartbeats(partition),
                partition.probeAccepted,
                gateways.stream()
                        .map(gateway -> gateway.peers.getStatus(Role.PARTITION, partition.getId()))
                        .toList(),
                indirectGateways.stream()
                        .map(gateway -> partition.peers.getStatus(Role.GATEWAY, gateway.member.index()))
                        .toList(),
                hearsGateway,
                partition.notReadyReason == null && hadTimeToConnect(partition),
                classifyLoad(partition));
    }

    private Heartbeats classifyHeartbeats(PartitionView partition) {
        if (context.failures.isRunning(partition)) {
            return partition.heartbeats.getSilenceNanos() < OVERDUE_NANOS ? Heartbeats.REGULAR : Heartbeats.OVERDUE;
        }
        return partition.connection == null && !partition.closedAfterTimeout
                ? Heartbeats.DISCONNECTED
                : Heartbeats.TIMED_OUT;
    }

    private Load classifyLoad(PartitionView partition) {
        if (partition.overload.getServedWorkPerSecond() * partition.ownedWorkFraction * LOW_LOAD_DIVISOR
                > context.settings.replayEntriesPerSecond()) {
            return Load.HIGH;
        }
        for (PairCopy copy : partition.copies) {
            if (copy.role == PairRole.OWNER && !clock.hasElapsed(copy.roleNanos, BACKLOG_MILLIS)) {
                return Load.HIGH;
            }
        }
        return partition.overload.isSaturated() ? Load.LOW_BUT_SATURATED : Load.LOW;
    }
}
