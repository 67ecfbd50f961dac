package io.beacon.coordinator;

import io.beacon.cluster.Member;
import io.beacon.coordinator.policy.OverloadDetector;
import io.beacon.coordinator.policy.PolicySettings;
import java.util.ArrayList;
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
    /** The partition's own clock at the end of the last load sample. */
    long sampledMonotonicNanos;

    long sampledBusyNanos;

    PartitionView(Member member, PolicySettings settings) {
        super(member);
        overload = new OverloadDetector(settings);
    }

    int getId() {
        return member.index();
    }
}
