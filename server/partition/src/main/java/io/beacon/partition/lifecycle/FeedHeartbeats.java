package io.beacon.partition.lifecycle;

import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.publisher.PublisherResources;
import io.beacon.protocol.codec.OwnerHeartbeatEncoder;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.Connection;
import java.util.List;
import java.util.stream.IntStream;

/** Lets a feed tell an idle pair from an owner that it no longer hears, with one frame for all pairs of the partition. */
final class FeedHeartbeats {
    static final int INTERVAL_TICK_COUNT = 20;

    /** An owner that the journal has not answered for this long may have been replaced. */
    private static final long MAX_STALL_NANOS = INTERVAL_TICK_COUNT * PartitionContext.TICK_NANOS;

    private final PartitionContext context;
    private final PublisherResources publishing;

    FeedHeartbeats(PartitionContext context, PublisherResources publishing) {
        this.context = context;
        this.publishing = publishing;
    }

    void sendHeartbeats(List<PairLifecycle> activePairs) {
        publishing.runFeedFlushes();
        int[] stalledGroups = IntStream.range(0, context.getCatalog().getJournalGroupCount())
                .filter(group -> context.getJournalSilenceNanos(group) >= MAX_STALL_NANOS)
                .toArray();
        List<PairLifecycle> stalledPairs = activePairs.stream()
                .filter(pair -> pair.getState() instanceof OwnedPair owner
                        && (owner.getRole() != PairRole.OWNER
                                || owner.getSequencer().getCommitStallNanos() >= MAX_STALL_NANOS))
                .toList();
        OwnerHeartbeatEncoder heartbeat = context.beginMessage(new OwnerHeartbeatEncoder());
        OwnerHeartbeatEncoder.StalledGroupsEncoder groupRows = heartbeat.stalledGroupsCount(stalledGroups.length);
        for (int group : stalledGroups) {
            groupRows.next().journalGroup(group);
        }
        OwnerHeartbeatEncoder.StalledPairsEncoder pairRows = heartbeat.stalledPairsCount(stalledPairs.size());
        stalledPairs.forEach(pair -> pairRows.next().pairId(pair.getPairId()));
        for (Connection connection : publishing.getRoutes().listFeedConnections()) {
            if (publishing.canSend(connection)) {
                context.sendMessage(connection);
            }
        }
    }
}
