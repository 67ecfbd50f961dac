package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.protocol.codec.PeerStatus;
import java.util.List;
import java.util.stream.Stream;

/**
 * The coordinators report to each other which partitions' heartbeats are overdue, and which journal groups have no possible owner.
 * The nodes of one zone share its links, so only another zone's report tells a fault of those links from one of a partition.
 * See journal/majority-view.md.
 */
public final class CoordinatorReports {
    /** Below TCP's shortest retransmission timeout, and long enough for another coordinator to report a real pause. */
    private static final long MIN_GAP_NANOS = MILLISECONDS.toNanos(150);

    /** A witness's report of a gap explains the gaps that this coordinator observes up to this much later. */
    private static final long MAX_REPORT_AGE_NANOS = MILLISECONDS.toNanos(2_000);

    /** Exceeds the transport's silence timeout, because packet loss also closes connections. */
    private static final long EVIDENCE_MILLIS = 5_000;

    private final CoordinatorContext context;
    private final PeerStatuses statuses = new PeerStatuses();
    private boolean ownZoneImpaired;
    private boolean ownLinksSuspected;

    public CoordinatorReports(CoordinatorContext context) {
        this.context = context;
    }

    /** Call in each round, before the verdicts. */
    public void updateReports(CoordinatorClient coordinators) {
        boolean changed = false;
        for (PartitionView partition : context.view.partitions) {
            if (partition.zone.equals(Zones.NO_ZONE)) {
                continue;
            }
            long silenceNanos = partition.heartbeats.getSilenceNanos();
            changed |= statuses.setStatus(
                    Role.PARTITION,
                    partition.getId(),
                    partition.connection == null ? PeerStatus.UNREACHABLE : classifySilence(silenceNanos));
            // Lasting packet loss closes connections. Only an earlier gap on an open connection distinguishes it from a
            // cut.
            if ((partition.connection != null || ownZoneImpaired) && silenceNanos >= MIN_GAP_NANOS) {
                partition.gapNanos = context.clock.getNanos();
            }
            if (partition.verdict == Verdict.HEALTHY || streamObservers().noneMatch(node -> hasLost(node, partition))) {
                partition.observedNanos = context.clock.getNanos();
            }
            if (isWitnessed(partition, PeerStatus.UNREACHABLE)) {
                partition.witnessedGapNanos = context.clock.getNanos();
            }
        }
        if (changed) {
            broadcastReport(coordinators);
        }
        ownLinksSuspected = hasMissedMostZones();
        ownZoneImpaired = hasUnwitnessedGaps() && hasSubstitute();
    }

    public void broadcastReport(CoordinatorClient coordinators) {
        context.view.firstPairsByGroup.forEach((group, pair) -> statuses.setStatus(
                Role.JOURNAL,
                group,
                context.failures.hasPossibleOwner(pair) ? PeerStatus.RESPONSIVE : PeerStatus.UNREACHABLE));
        statuses.broadcastReport(coordinators::broadcast);
    }

    /** Returns false only if coordinator has reported that it hears no partition that could own the group's pairs. */
    public static boolean mayHavePossibleOwner(NodeView coordinator, int group) {
        return coordinator.peers.getStatus(Role.JOURNAL, group) != PeerStatus.UNREACHABLE;
    }

    /** Returns whether this zone's links delay the heartbeats of most zones, while a coordinator outside it could order every takeover. */
    public boolean isOwnZoneImpaired() {
        return ownZoneImpaired;
    }

    /** Returns whether this coordinator has recently missed heartbeats from most zones, so that its own links may be at fault. */
    boolean areOwnLinksSuspected() {
        return ownLinksSuspected;
    }

    /** Returns whether the partition's fault may be one of this zone's links, because no node outside the zone has lost it too. */
    public boolean isFaultUnconfirmed(PartitionView partition) {
        if (!ownLinksSuspected
                || partition.verdict == Verdict.HEALTHY
                || isInOwnZone(partition)
                || streamObservers().noneMatch(node -> node.member.role() == Role.COORDINATOR)) {
            return false;
        }
        // The report that ends a short gap may be delayed, so only a later heartbeat shows that the loss lasts.
        long maxSilenceNanos = context.clock.getNanos() - partition.observedNanos - MIN_GAP_NANOS;
        return streamObservers()
                .noneMatch(node -> hasLost(node, partition) && node.heartbeats.getSilenceNanos() <= maxSilenceNanos);
    }

    private static boolean hasLost(NodeView observer, PartitionView partition) {
        return observer.connection != null
                && observer.peers.getStatus(Role.PARTITION, partition.getId()) == PeerStatus.UNREACHABLE;
    }

    /** Returns the coordinators and gateways of the other zones, except those whose process has ended. */
    private Stream<NodeView> streamObservers() {
        return context.view.nodes.stream()
                .filter(node -> (node.member.role() == Role.COORDINATOR || node.member.role() == Role.GATEWAY)
                        && node.hasReportedPeers
                        && (node.connection != null || node.closedAfterTimeout)
                        && !isInOwnZone(node));
    }

    private boolean hasMissedMostZones() {
        long missedZoneCount = countZones(context.view.partitions.stream()
                .filter(partition -> (!context.clock.hasElapsed(partition.gapNanos, EVIDENCE_MILLIS)
                                || (partition.connection == null && partition.closedAfterTimeout))
                        && !isInOwnZone(partition)));
        return missedZoneCount > 0 && 2 * missedZoneCount > countZones(context.view.partitions.stream());
    }

    /** The links of a partition in this zone show in the heartbeats from the other zones. */
    boolean hasRecentGap(PartitionView partition) {
        return context.view.partitions.stream()
                .anyMatch(sender -> !context.clock.hasElapsed(sender.gapNanos, EVIDENCE_MILLIS)
                        && (isInOwnZone(partition) ? !isInOwnZone(sender) : sender == partition));
    }

    /** Returns whether only a minority of the gateways, all in this zone, report partition, while the other zones hear it. */
    boolean isReportedOnlyByOwnZone(PartitionView partition, List<NodeView> gateways) {
        if (!hasThirdZoneWitness(partition) || isWitnessed(partition, PeerStatus.UNRESPONSIVE)) {
            return false;
        }
        List<NodeView> reporters = gateways.stream()
                .filter(gateway -> gateway.peers.getStatus(Role.PARTITION, partition.getId()) != PeerStatus.RESPONSIVE)
                .toList();
        return reporters.stream().allMatch(this::isInOwnZone)
                && 2L * reporters.size() <= streamRecentNodes(Role.GATEWAY).count();
    }

    /** Coordinators with gaps from most zones witness each other's gaps, so this lasts in at most one zone. */
    private boolean hasUnwitnessedGaps() {
        List<PartitionView> delayed = context.view.partitions.stream()
                .filter(partition -> !context.clock.hasElapsed(partition.gapNanos, EVIDENCE_MILLIS)
                        && partition.gapNanos - partition.witnessedGapNanos > MAX_REPORT_AGE_NANOS)
                .toList();
        return !delayed.isEmpty()
                && delayed.stream().noneMatch(this::isInOwnZone)
                && 2
                                * countZones(delayed.stream()
                                        .filter(partition -> ownZoneImpaired || hasThirdZoneWitness(partition)))
                        > countZones(context.view.partitions.stream());
    }

    /** Returns whether a coordinator of another zone could order every takeover, according to its last reports. */
    private boolean hasSubstitute() {
        return streamWitnesses()
                .anyMatch(node -> node.leaderContact != LeaderContact.ISOLATED
                        && context.view.firstPairsByGroup.keySet().stream()
                                .allMatch(group -> mayHavePossibleOwner(node, group)));
    }

    private static long countZones(Stream<PartitionView> partitions) {
        return partitions.map(partition -> partition.zone).distinct().count();
    }

    /** A witness in the partition's zone may have failed together with it, so its last report proves nothing. */
    private boolean hasThirdZoneWitness(PartitionView partition) {
        return !partition.zone.equals(Zones.NO_ZONE)
                && !isInOwnZone(partition)
                && streamWitnesses().anyMatch(witness -> !witness.sharesZoneWith(partition));
    }

    private boolean isWitnessed(PartitionView partition, PeerStatus minStatus) {
        return streamWitnesses()
                .anyMatch(witness -> witness.peers
                                .getStatus(Role.PARTITION, partition.getId())
                                .value()
                        >= minStatus.value());
    }

    /** UNREACHABLE precedes {@link #MIN_GAP_NANOS}, and is rare on a contended machine. */
    private static PeerStatus classifySilence(long silenceNanos) {
        if (silenceNanos < PartitionVerdicts.OVERDUE_NANOS) {
            return PeerStatus.RESPONSIVE;
        }
        return silenceNanos < 2 * PartitionVerdicts.OVERDUE_NANOS ? PeerStatus.UNRESPONSIVE : PeerStatus.UNREACHABLE;
    }

    /** A witness is a coordinator of another zone that sends reports. */
    private Stream<NodeView> streamWitnesses() {
        return streamRecentNodes(Role.COORDINATOR).filter(node -> node.hasReportedPeers && !isInOwnZone(node));
    }

    /** Includes a node that has become silent, because the cause may be this zone's links. Omits one whose process has ended. */
    private Stream<NodeView> streamRecentNodes(Role role) {
        return context.view.nodes.stream()
                .filter(node -> node.member.role() == role
                        && (node.connection != null || node.closedAfterTimeout)
                        && node.heartbeats.getSilenceNanos() < MILLISECONDS.toNanos(EVIDENCE_MILLIS));
    }

    private boolean isInOwnZone(NodeView node) {
        NodeView self = context.view.findNode(Role.COORDINATOR.getCode(), context.member.index());
        return self == null || self.zone.equals(node.zone);
    }
}
