package io.beacon.coordinator;

import io.beacon.cluster.Member;
import io.beacon.protocol.codec.LeaderContact;
import io.beacon.runtime.Connection;
import io.beacon.runtime.RunClock;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** What a coordinator has heard from one member. Times are those of {@link RunClock}. */
class NodeView {
    Member member;

    /** What a gateway last reported. */
    final IntHashSet unreachablePartitionIds = new IntHashSet();

    @Nullable
    Connection connection;
    /** Orders the connections that this coordinator has accepted; 0 until the member has connected. */
    long connectionNumber;

    long connectedNanos = RunClock.NEVER;
    long heartbeatNanos = RunClock.NEVER;
    long catalogVersion;
    /** What a coordinator last reported. */
    LeaderContact leaderContact = LeaderContact.HEARD;

    @Nullable
    String notReadyReason;

    /** Only reported: a degraded node does its job. */
    @Nullable
    String degradedReason;

    NodeView(Member member) {
        this.member = member;
    }
}
