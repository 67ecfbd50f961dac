package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.health.MemberHealth;
import io.beacon.coordinator.health.ReachabilityMatrix;
import io.beacon.coordinator.health.ReachabilityMatrix.Column;
import io.beacon.coordinator.health.ReachabilityMatrix.Execution;
import io.beacon.coordinator.health.ReachabilityMatrix.Heartbeats;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Environment;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the {@link ReachabilityMatrix} from the view, and gives each partition its verdict once that has lasted. */
public final class PartitionVerdicts {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionVerdicts.class);
    static final long OVERDUE_NANOS = 2 * CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS;

    /** A slow partition that needs longer for a handoff counts as starved. See journal/slow-members.md. */
    private static final long MAX_HANDOFF_NANOS = MILLISECONDS.toNanos(80);

    private final Environment environment;
    private final CoordinatorContext context;
    private final RunClock clock;

    private final Runnable onChange;
    private boolean tickScheduled;

    private ReachabilityMatrix matrix = new ReachabilityMatrix(List.of());

    /** onChange runs when a probe has new evidence between two rounds. */
    public PartitionVerdicts(Environment environment, CoordinatorContext context, Runnable onChange) {
        this.onChange = onChange;
        this.environment = environment;
        this.context = context;
        clock = context.clock;
    }

    /** Call before each round of decisions. */
    public void updateVerdicts() {
        ZoneSilences.updateSilences(
                context.view,
                context.view.partitions.stream()
                        .mapToLong(partition -> partition.process.getPauseTimeoutNanos())
                        .max()
                        .orElse(0));
        HealthMonitor.updateHealth(
                context.view, context.failures, context.coordinatorReports.areOwnLinksSuspected(), clock.getNanos());
        List<NodeView> gateways = context.view.nodes.stream()
                .filter(node -> node.member.role() == Role.GATEWAY && context.failures.isRunning(node))
                .toList();
        List<NodeView> connectedGateways = gateways.stream()
                .filter(gateway -> gateway.hasReportedPeers && hadTimeToConnect(gateway))
                .toList();
        List<PartitionView> partitions = context.view.partitions;
        List<NodeView> indirectGateways = updateIndirectGateways(connectedGateways);
        partitions.forEach(this::probePort);
        matrix = new ReachabilityMatrix(partitions.stream()
                .map(partition -> createColumn(
                        partition,
                        hadTimeToConnect(partition) ? connectedGateways : List.of(),
                        hadTimeToConnect(partition) ? indirectGateways : List.of(),
                        !gateways.isEmpty() || !hadTimeToConnect(partition) || partition.hearsGateway()))
                .toList());

        for (int index = 0; index < partitions.size(); index++) {
            PartitionView partition = partitions.get(index);
            Column column = matrix.columns().get(index);
            partition.delayed = column.isDelayed();
            partition.stalled = column.isStalled();
            partition.late = column.isLate();
            if (column.isLate()) {
                partition.lateNanos = clock.getNanos();
            }
            if (column.isRunning() && column.isUnreachable()) {
                partition.unreachableNanos = clock.getNanos();
            }
        }
        for (int index = 0; index < partitions.size(); index++) {
            confirmVerdict(partitions.get(index), matrix.decideVerdict(index));
        }
        if (!tickScheduled) {
            probeProcesses();
        }
    }

    /** Ticks run only while some partition is probed. Returns whether the execution of one has changed. */
    private boolean probeProcesses() {
        long roundTripNanos = context.view.partitions.stream()
                .filter(context.failures::isRunning)
                .mapToLong(partition -> partition.pingResponses.getMeanResponseTimeNanos())
                .min()
                .orElse(0);
        boolean changed = false;
        for (PartitionView partition : context.view.partitions) {
            if (context.failures.isRunning(partition) && (partition.delayed || partition.process.isMeasuringDelay())) {
                Execution previous = classifyExecution(partition);
                partition.process.advanceTick(
                        context.view.respondersByIncarnation.get(partition.incarnation),
                        partition.stalled,
                        roundTripNanos);

                changed |= classifyExecution(partition) != previous;
                tickScheduled = true;
            } else {
                partition.process.stopMeasuring();
            }
        }
        if (tickScheduled) {
            environment.schedule(ProcessProbe.TICK_NANOS, () -> {
                tickScheduled = false;
                if (probeProcesses()) {
                    onChange.run();
                }
            });
        }
        return changed;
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
    private void probePort(PartitionView partition) {
        if (!partition.zoneSilent
                && 2 * partition.heartbeats.getSilenceNanos()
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
            partition.candidateVerdict = candidate;
            partition.candidateNanos = clock.getNanos();
        }
        if (!clock.hasElapsed(partition.candidateNanos, candidate.confirmationMillis)) {
            return;
        }
        // A shared cut or delay makes the partitions unreachable at different times.
        if (candidate == Verdict.CUT_OFF_FROM_GATEWAYS && !hasContinuouslyReachablePartition()) {
            return;
        }
        if (candidate != partition.verdict) {
            LOG.info("new verdict: partitionId={}, verdict={}", partition.getId(), candidate);
            partition.verdict = candidate;

            partition.verdictNanos = clock.getNanos();
            partition.readyNanos = clock.getNanos(); // A probe may end a pause before the next heartbeat.
        }
    }

    private boolean hasContinuouslyReachablePartition() {
        return context.view.partitions.stream()
                .anyMatch(partition -> context.failures.isRunning(partition)
                        && clock.hasElapsed(partition.unreachableNanos, context.settings.reconnectGraceMillis()));
    }

    /** The links of a node that has just started open at different times. */
    private boolean hadTimeToConnect(NodeView node) {
        return clock.hasElapsed(node.connectedNanos, context.settings.reconnectGraceMillis());
    }

    private Column createColumn(
            PartitionView partition, List<NodeView> gateways, List<NodeView> indirectGateways, boolean hearsGateway) {
        boolean ownLinksSuspected = context.coordinatorReports.isReportedOnlyByOwnZone(partition, gateways);
        return new Column(
                classifyHeartbeats(partition),
                partition.probeAccepted,
                gateways.stream()
                        .map(gateway -> ownLinksSuspected
                                ? PeerStatus.RESPONSIVE
                                : gateway.peers.getStatus(Role.PARTITION, partition.getId()))
                        .toList(),
                indirectGateways.stream()
                        .map(gateway -> partition.peers.getStatus(Role.GATEWAY, gateway.member.index()))
                        .toList(),
                hearsGateway,
                partition.notReadyReason == null && hadTimeToConnect(partition),
                classifyExecution(partition));
    }

    private Heartbeats classifyHeartbeats(PartitionView partition) {
        if (context.failures.isRunning(partition)) {
            return partition.heartbeats.getSilenceNanos() < OVERDUE_NANOS ? Heartbeats.REGULAR : Heartbeats.OVERDUE;
        }
        return partition.connection == null && !partition.closedAfterTimeout
                ? Heartbeats.DISCONNECTED
                : Heartbeats.TIMED_OUT;
    }

    private Execution classifyExecution(PartitionView partition) {
        if (partition.process.isPaused(partition.pauseTimeoutNanos)) {
            return Execution.PAUSED;
        }
        return partition.health.isStarved() || hasOverdueHandoff(partition) ? Execution.THROTTLED : Execution.RUNNING;
    }

    private boolean hasOverdueHandoff(PartitionView partition) {
        return partition.health.getState() == MemberHealth.State.DELAYING
                && context.migrations.getActiveRecords().stream()
                        .anyMatch(migration -> migration.automatic()
                                && migration.sourcePartitionId() == partition.getId()
                                && clock.getEpochNanos() - migration.requestEpochNanos() >= MAX_HANDOFF_NANOS);
    }
}
