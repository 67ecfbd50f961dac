package io.beacon.coordinator;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.policy.OverloadDetector;
import io.beacon.coordinator.policy.PolicySettings;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.RunClock;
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

    /** Set by {@link PartitionVerdicts}, like the next three. */
    Verdict verdict = Verdict.CRASHED;

    long verdictNanos;
    /** The latest decision, which may not be confirmed yet. */
    Verdict candidateVerdict = Verdict.CRASHED;

    long candidateNanos;
    /** The partition's own clock at the end of the last load sample. */
    long sampledMonotonicNanos;

    long sampledBusyNanos;

    PartitionView(Member member, PolicySettings settings, RunClock clock) {
        super(member, clock);
        overload = new OverloadDetector(settings);
    }

    boolean hearsGateway() {
        return peers.getStatus(Role.GATEWAY, 0) == PeerStatus.RESPONSIVE;
    }

    boolean reachesJournal(int group) {
        return peers.getStatus(Role.JOURNAL, group) == PeerStatus.RESPONSIVE;
    }

    /** Any partition that reaches the journal may become the first owner, because that fences nobody. */
    boolean canServePair(PairView pair) {
        return reachesJournal(pair.definition.journalGroup()) && (hearsGateway() || pair.lastOwner == null);
    }

    int getId() {
        return member.index();
    }
}
