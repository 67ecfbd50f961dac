package io.beacon.coordinator;

import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.runtime.Connection;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import org.jspecify.annotations.Nullable;

/** What a coordinator has heard from one member. Times are those of {@link RunClock}. */
class NodeView {
    Member member;

    final PeerLiveness heartbeats;
    /** The node's row of the reachability matrix. */
    final PeerStatuses peers = new PeerStatuses();

    boolean hasReportedPeers;
    /** Whether its last connection was already silent when it closed. */
    boolean closedAfterTimeout;

    @Nullable
    Connection connection;
    /** Orders the connections that this coordinator has accepted; 0 until the member has connected. */
    long connectionNumber;

    long connectedNanos = RunClock.NEVER;

    long catalogVersion;

    /** The last time at which no running partition received a gateway's pings. */
    long unobservedNanos;
    /** What a coordinator last reported, like the next two. */
    LeaderContact leaderContact = LeaderContact.HEARD;

    int heardGatewayCount;
    int heardPartitionCount;

    @Nullable
    String notReadyReason;

    /** Only reported: a degraded node does its job. */
    @Nullable
    String degradedReason;

    NodeView(Member member, RunClock clock) {
        heartbeats = new PeerLiveness(clock);
        unobservedNanos = clock.getNanos();
        this.member = member;
    }
}
