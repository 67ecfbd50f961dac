package io.beacon.coordinator.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.detection.PartitionVerdicts;
import io.beacon.coordinator.migration.Placements;
import io.beacon.coordinator.takeover.OwnershipReconciler;
import io.beacon.coordinator.view.NodeView;
import io.beacon.coordinator.view.PairView;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.protocol.codec.LeaderStatusEncoder;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.CoordinatorStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders takeovers while the store elects no leader, which lasts several seconds if ZooKeeper's own leader fails too. A
 * coordinator acts once a majority of the coordinators has heard no leader for the session timeout, when a working store
 * would have replaced it, or sooner while the gateways get no response from a partition, and at once if the leader has failed
 * together with an owner. So does one that is elected but
 * cannot read the catalog. It reads and writes no record. See journal/failure-detection.md.
 */
public final class ActingLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ActingLeader.class);
    private static final long RELAY_TIMEOUT_NANOS = 3 * CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS;

    private static final long OUTAGE_TIMEOUT_NANOS = 7 * CoordinatorClient.OTHER_HEARTBEAT_INTERVAL_NANOS / 4;

    private static final long MAX_RELAY_DELAY_NANOS = CoordinatorClient.PARTITION_HEARTBEAT_INTERVAL_NANOS;

    private final CoordinatorContext context;
    private final PartitionVerdicts verdicts;
    private final CoordinatorStore store;

    private final MessageBuffer message = new MessageBuffer();
    private @Nullable OwnershipReconciler ownership;

    private LeaderContact reportedContact = LeaderContact.HEARD;
    private boolean warmedUp;
    private boolean leaderDown;
    private long leaderDownNanos;

    public ActingLeader(CoordinatorContext context, PartitionVerdicts verdicts, CoordinatorStore store) {
        this.verdicts = verdicts;
        this.context = context;
        this.store = store;
    }

    public void broadcastStatus(CoordinatorClient coordinators, boolean leading) {
        reportedContact = leading ? LeaderContact.LEADING : getOwnContact();
        message.beginMessage(new LeaderStatusEncoder())
                .contact(reportedContact)
                .heardGatewayCount(context.failures.countRunningNodes(Role.GATEWAY))
                .heardPartitionCount(context.failures.countRunningNodes(Role.PARTITION))
                .fileDigest(context.fileDigest);
        coordinators.broadcast(message.getBuffer(), message.getLength());
    }

    /** Call in each round. */
    public void reconcileOwners(CoordinatorClient coordinators, boolean leading) {
        boolean wasLeaderDown = leaderDown;
        leaderDown = isLeaderDown();
        if (!wasLeaderDown) {
            leaderDownNanos = context.clock.getNanos();
        }
        if (!leading && (leaderDown || verdicts.hasUnresponsivePartition()) && getOwnContact() != reportedContact) {
            broadcastStatus(coordinators, false);
        }
        if (leading
                || !isLeaderMissing()
                || context.coordinatorReports.isOwnZoneImpaired()
                || !(context.openingCatalogLog || isChosen())) {
            ownership = null;
            warmUpOnce();
            return;
        }
        if (ownership == null) {
            LOG.warn(
                    "no leader is heard, so this coordinator orders takeovers: coordinator={}",
                    context.member.getName());
            ownership = createReconciler();
        }
        Map<Integer, Boolean> inUseByGroup = new HashMap<>();
        // An owner on restored disks would accept revoked keys until a leader has suspended the logins.
        ownership.reconcileOwners(
                pair -> pair.lastOwner != null
                        || inUseByGroup.computeIfAbsent(pair.definition.journalGroup(), this::isGroupInUse),
                group -> context.view.confirmedDiskGeneration);
    }

    private OwnershipReconciler createReconciler() {
        return new OwnershipReconciler(
                context,
                new ControlState(store, Map.of(), context.view::getCatalog),
                new Placements(context, store, Map.of(), store, Map.of()));
    }

    /** A coordinator's first takeover order otherwise waits about 30 ms for class loading and linking. */
    private void warmUpOnce() {
        List<PairView> pairs = context.view.pairs;
        if (!warmedUp && !pairs.isEmpty() && pairs.get(0).lastOwner != null) {
            warmedUp = true;
            createReconciler().planTakeover(pairs.get(0));
        }
    }

    /**
     * A start must compare each journal group with the stored records before anything is appended to it. A partition holds a
     * copy of one of the group's pairs only after a leader has done so, and every order carries the newest entry of those copies.
     * If no such partition runs, a quorum of replicas can report that one has appended to their current disks.
     */
    private boolean isGroupInUse(int group) {
        long usedReplicaCount = context.view.getCatalog().getJournalGroup(group).stream()
                .map(context.failures::findRunningNode)
                .filter(replica -> replica != null && replica.getPairWriterStatus() != PeerStatus.UNREACHABLE)
                .count();
        return usedReplicaCount > Catalog.JOURNAL_GROUP_SIZE / 2
                || context.view.partitions.stream()
                        .filter(context.failures::isRunning)
                        .anyMatch(partition -> partition.copies.stream()
                                .anyMatch(copy ->
                                        copy.pair.definition.journalGroup() == group && copy.appliedSequence > 0));
    }

    /** Returns whether the last leader's process has ended, or its zone is silent. */
    private boolean isLeaderDown() {
        List<NodeView> leaders = context.view.nodes.stream()
                .filter(node -> node.leaderContact == LeaderContact.LEADING)
                .toList();
        return !leaders.isEmpty() && leaders.stream().allMatch(ActingLeader::isDown);
    }

    private static boolean isDown(NodeView node) {
        return node.connection == null || node.zoneSilent;
    }

    /** A later heartbeat, which any node may relay, shows that only this coordinator has lost the leader. */
    private boolean hasLeaderFailedWithOwner() {
        long silenceNanos =
                Math.min(context.leaderHeartbeats.getSilenceNanos(), context.relayedLeaderHeartbeats.getSilenceNanos());
        return leaderDown
                && silenceNanos + MAX_RELAY_DELAY_NANOS >= context.clock.getNanos() - leaderDownNanos
                && context.view.partitions.stream()
                        .anyMatch(partition ->
                                (isDown(partition) || partition.stalled) && !partition.index.ownersBySize.isEmpty());
    }

    private boolean isLeaderMissing() {
        if (hasLeaderFailedWithOwner()) {
            return true;
        }
        if (verdicts.hasUnresponsivePartition()) {
            return Math.min(
                            context.leaderHeartbeats.getSilenceNanos(),
                            context.relayedLeaderHeartbeats.getSilenceNanos())
                    >= OUTAGE_TIMEOUT_NANOS;
        }
        return context.leaderHeartbeats.getSilenceNanos()
                        >= MILLISECONDS.toNanos(context.settings.zookeeperSessionTimeoutMillis())
                && context.relayedLeaderHeartbeats.getSilenceNanos() >= RELAY_TIMEOUT_NANOS;
    }

    private LeaderContact getOwnContact() {
        if (!isLeaderMissing()) {
            return LeaderContact.HEARD;
        }
        return context.failures.isViewReliable() && !context.coordinatorReports.isOwnZoneImpaired()
                ? LeaderContact.MISSING
                : LeaderContact.ISOLATED;
    }

    /** Returns whether a majority of coordinators hears no leader, and this is the first of them that is not isolated. */
    private boolean isChosen() {
        List<Member> coordinators = context.fileCatalog.getMembers(Role.COORDINATOR);
        int voteCount = 0;
        Member chosen = null;
        for (Member coordinator : coordinators) {
            LeaderContact contact = getReportedContact(coordinator);
            if (contact == LeaderContact.MISSING || contact == LeaderContact.ISOLATED) {
                voteCount++;
            }
            if (contact == LeaderContact.MISSING && chosen == null) {
                chosen = coordinator;
            }
        }
        return voteCount > coordinators.size() / 2 && chosen != null && chosen.index() == context.member.index();
    }

    /** Returns null if the coordinator is not running. */
    private @Nullable LeaderContact getReportedContact(Member coordinator) {
        NodeView node = context.view.findNode(Role.COORDINATOR.getCode(), coordinator.index());
        return node != null && context.failures.isRunning(node) ? node.leaderContact : null;
    }
}
