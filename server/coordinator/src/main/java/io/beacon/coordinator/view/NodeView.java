package io.beacon.coordinator.view;

import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Release;
import io.beacon.cluster.Role;
import io.beacon.cluster.StallSummary;
import io.beacon.cluster.Zones;
import io.beacon.coordinator.health.MemberHealth;
import io.beacon.coordinator.health.ObservedDelays;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.Connection;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What a coordinator has heard from one member. Times are those of {@link RunClock}. */
public class NodeView {
    public Member member;
    public String zone = Zones.NO_ZONE;

    public final PeerLiveness heartbeats;
    /** The node's row of the reachability matrix. */
    public final PeerStatuses peers = new PeerStatuses();

    public final MemberHealth health = new MemberHealth();
    public StallSummary stalls = StallSummary.NONE;
    /** How long this node waits for its peers. */
    public ObservedDelays observedDelays = ObservedDelays.NONE;

    public boolean hasReportedPeers;

    /** The pairs on which a gateway's commands wait for a partition that it does not report as RESPONSIVE. */
    public final IntHashSet waitingPairIds = new IntHashSet();
    /** Whether its last connection was already silent when it closed. */
    public boolean closedAfterTimeout;

    /** Whether every member of its zone has become silent. */
    public boolean zoneSilent;

    public @Nullable Connection connection;
    /** Orders the connections that this coordinator has accepted; 0 until the member has connected. */
    public long connectionNumber;

    public long connectedNanos = RunClock.NEVER;

    public long catalogVersion;

    /** What its last connected process ran, or null if none has connected. */
    public @Nullable Release release;

    /** The last time at which no running partition received a gateway's pings. */
    public long unobservedNanos;
    /** What a coordinator last reported, like the next two. */
    public LeaderContact leaderContact = LeaderContact.HEARD;

    public int heardGatewayCount;
    public int heardPartitionCount;

    /** Identifies the cluster file of a coordinator's connected process, and is 0 until that has reported it. */
    public long fileDigest;

    public @Nullable String notReadyReason;

    /** Only reported: a degraded node does its job. */
    public @Nullable String degradedReason;

    NodeView(Member member, RunClock clock) {
        heartbeats = new PeerLiveness(clock);
        unobservedNanos = clock.getNanos();
        this.member = member;
    }

    /** Returns a journal replica's report on the partitions that append to it. A replica of release 0.4.0 sends none. */
    public PeerStatus getPairWriterStatus() {
        return member.role() == Role.JOURNAL && hasReportedPeers
                ? peers.getStatus(Role.PARTITION, PeerStatuses.ANY_WRITER_INDEX)
                : PeerStatus.UNREACHABLE;
    }

    /** Is false in a cluster without zones. */
    public boolean sharesZoneWith(NodeView other) {
        return !zone.equals(Zones.NO_ZONE) && zone.equals(other.zone);
    }
}
