package io.beacon.coordinator;

import io.beacon.cluster.CoordinatorClient;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.store.CoordinatorStore;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.protocol.codec.LeaderStatusEncoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders takeovers while the store elects no leader, which lasts several seconds if ZooKeeper's own leader fails too. A
 * coordinator acts once a majority of the coordinators has heard no leader for the session timeout, when a working store
 * would have replaced it. It reads and writes no record. See journal/failure-detection.md.
 */
final class ActingLeader {
    private static final Logger LOG = LoggerFactory.getLogger(ActingLeader.class);

    private final CoordinatorContext context;
    private final CoordinatorStore store;
    private final MessageBuffer message = new MessageBuffer();
    private @Nullable OwnershipReconciler ownership;

    ActingLeader(CoordinatorContext context, CoordinatorStore store) {
        this.context = context;
        this.store = store;
    }

    void broadcastStatus(CoordinatorClient coordinators, boolean leading) {
        LeaderContact contact = isLeaderMissing() ? LeaderContact.MISSING : LeaderContact.HEARD;
        message.beginMessage(new LeaderStatusEncoder()).contact(leading ? LeaderContact.LEADING : contact);
        coordinators.broadcast(message.getBuffer(), message.getLength());
    }

    /** Call in each round. */
    void reconcileOwners(boolean leading) {
        if (leading || !isLeaderMissing() || !isChosen()) {
            ownership = null;
            return;
        }
        if (ownership == null) {
            LOG.warn(
                    "no leader is heard, so this coordinator orders takeovers: coordinator={}",
                    context.member.getName());
            ownership = new OwnershipReconciler(
                    context, new ControlState(store, Map.of()), new Placements(context, store, Map.of()));
        }
        // The first placement of a pair needs the stored records.
        ownership.reconcileOwners(pair -> pair.lastOwner != null);
    }

    private boolean isLeaderMissing() {
        return context.clock.hasElapsed(context.leaderHeardNanos, context.settings.zookeeperSessionTimeoutMillis());
    }

    /** Returns whether this is the first of a majority of coordinators that hear no leader. */
    private boolean isChosen() {
        List<Member> coordinators = context.fileCatalog.getMembers(Role.COORDINATOR);
        List<Member> voters =
                coordinators.stream().filter(this::reportsMissingLeader).toList();
        return voters.size() > coordinators.size() / 2 && voters.get(0).index() == context.member.index();
    }

    private boolean reportsMissingLeader(Member coordinator) {
        NodeView node = context.view.findNode(Role.COORDINATOR.getCode(), coordinator.index());
        return node != null && node.leaderMissing && context.failures.isRunning(node);
    }
}
