package io.beacon.coordinator;

import io.beacon.cluster.Member;
import io.beacon.coordinator.policy.OverloadDetector;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.PartitionReachabilityDecoder;
import io.beacon.runtime.RunClock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A partition's latest report. */
final class PartitionView extends NodeView {
    final List<PairCopy> copies = new ArrayList<>();
    final OverloadDetector overload;
    long incarnation;
    long reportCount;
    /** The connection that delivered the latest report. */
    long reportConnectionNumber;

    long readyNanos;
    long queueDelayNanos;
    long availableBytes;
    /** When it last ran but could not commit or load. */
    long suspectedNanos = RunClock.NEVER;
    /** Set by {@link PartitionLosses}. */
    boolean lossRecorded;

    /** Set by {@link GatewayReachability}. */
    boolean cutOffFromGateways;

    long gatewayCutStartNanos;

    /** Whether the partition itself hears some gateway. */
    boolean gatewayReachable = true;

    private final BitSet unreachableJournalGroups = new BitSet();
    /** The partition's own clock at the end of the last load sample. */
    long sampledMonotonicNanos;

    long sampledBusyNanos;

    PartitionView(Member member, PolicySettings settings) {
        super(member);
        overload = new OverloadDetector(settings);
    }

    void applyReachability(PartitionReachabilityDecoder report) {
        gatewayReachable = report.gatewayReachable() == BooleanType.TRUE;
        int group = 0;
        for (PartitionReachabilityDecoder.JournalGroupsDecoder row : report.journalGroups()) {
            unreachableJournalGroups.set(group++, row.quorumReachable() != BooleanType.TRUE);
        }
    }

    boolean reachesJournal(int group) {
        return !unreachableJournalGroups.get(group);
    }

    /** Any partition that reaches the journal may become the first owner, because that fences nobody. */
    boolean canServePair(PairView pair) {
        return reachesJournal(pair.definition.journalGroup()) && (gatewayReachable || pair.lastOwner == null);
    }

    int getId() {
        return member.index();
    }
}
