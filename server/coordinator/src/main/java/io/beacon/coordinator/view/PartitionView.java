package io.beacon.coordinator.view;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.beacon.cluster.Member;
import io.beacon.cluster.PeerStatuses;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.coordinator.detection.ProcessProbe;
import io.beacon.coordinator.health.Verdict;
import io.beacon.coordinator.policy.OverloadDetector;
import io.beacon.protocol.codec.PeerStatus;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.LongArrayList;

/** A partition's latest report. */
public final class PartitionView extends NodeView {
    private static final long SUSPICION_NANOS = SECONDS.toNanos(10);

    public final Set<PairCopy> copies = new LinkedHashSet<>();
    public final CopyIndex index = new CopyIndex();
    public final OverloadDetector overload;
    public final PeerLiveness pingResponses;
    public final ProcessProbe process;
    /** When it last reached each journal group. Set by {@link CommitStalls}. */
    public final Map<Integer, Long> journalContactNanosByGroup = new HashMap<>();
    /** The session identifiers of its last UnlistedRevocations, until a leader has imported them. */
    public final Set<Integer> unlistedRevocations = new LinkedHashSet<>();

    public long incarnation;
    long reportCount;
    /** The connection that delivered the latest report. */
    public long reportConnectionNumber;

    /** The connection on which a CompleteLoadRequest is unanswered, or 0. */
    long requestConnectionNumber;

    /** The version of the view's catalog when it lacked the pair of a row, or Long.MAX_VALUE. */
    long ignoredRowCatalogVersion = Long.MAX_VALUE;

    final LongArrayList journalSilenceNanosByGroup = new LongArrayList();

    public long readyNanos;
    public long queueDelayNanos;
    /** The silence of its process after which it counts as paused. */
    public long pauseTimeoutNanos;

    public long availableBytes;
    public long ownerAvailableBytes;
    /** Its memory for books, or 0 until a report has shown it. */
    public long budgetBytes;
    /** When any of its takeovers last made progress. */
    public long takeoverProgressNanos = RunClock.NEVER;

    /** When it last ran but could not serve or load a pair. */
    private long suspectedNanos = RunClock.NEVER;

    /** Set by {@link PartitionLosses}. */
    public boolean lossRecorded;

    /** Whether its port was probed during the current silence. Set by {@link PartitionVerdicts}, like the next one. */
    public boolean probeSent;

    public boolean probeAccepted;

    /** Set by {@link PartitionVerdicts}, like the next three. */
    public Verdict verdict = Verdict.CRASHED;

    public long verdictNanos;
    /** The latest decision, which may not be confirmed yet. */
    public Verdict candidateVerdict = Verdict.CRASHED;

    public long candidateNanos;
    /** The partition's own clock at the end of the last load sample. */
    public long sampledMonotonicNanos;

    long sampledBusyNanos;
    /** Whether its heartbeat is overdue, or most gateways report that it delays their commands. */
    public boolean delayed;

    /** Whether most gateways report that it delays their commands. */
    public boolean late;
    /** When they last did. */
    public long lateNanos = RunClock.NEVER;

    /** Whether the gateways get no response from it. */
    public boolean stalled;

    /** When it last ran while most gateways could not reach it. */
    public long unreachableNanos = RunClock.NEVER;

    /** When this coordinator last missed several heartbeats on an open connection. */
    public long gapNanos = RunClock.NEVER;

    /** When a coordinator of another zone last reported such a gap. */
    public long witnessedGapNanos = RunClock.NEVER;
    /** When it was last healthy, or lost by no node outside this coordinator's zone. */
    public long observedNanos;

    PartitionView(Member member, CoordinatorSettings settings, RunClock clock) {
        super(member, clock);
        overload = new OverloadDetector(settings.policy());
        pingResponses = new PeerLiveness(clock);
        process = new ProcessProbe(clock, MILLISECONDS.toNanos(settings.heartbeatTimeoutMillis()));
    }

    public void recordSuspicion(long nowNanos) {
        suspectedNanos = nowNanos;
    }

    public long getRemainingSuspicionNanos(long nowNanos) {
        return Math.max(0, suspectedNanos + SUSPICION_NANOS - nowNanos);
    }

    /** The gateways may report the hang of a partition without commands only after its heartbeat timeout. */
    public boolean hasProcessFailed() {
        return switch (verdict) {
            case CRASHED, SILENT -> true;
            case CUT_OFF, CUT_OFF_FROM_COORDINATOR -> probeAccepted;
            default -> false;
        };
    }

    /** Returns whether its active pairs are taken over, although it may still serve. */
    public boolean isPausedOrStarved() {
        return verdict == Verdict.PAUSED || verdict == Verdict.STARVED;
    }

    public void flushConnection() {
        if (connection != null) {
            connection.flush();
        }
    }

    public boolean hearsGateway() {
        return peers.getStatus(Role.GATEWAY, PeerStatuses.ANY_GATEWAY_INDEX) == PeerStatus.RESPONSIVE;
    }

    /** Returns how long its probe had waited for the group's quorum at its last report. */
    public long getJournalSilenceNanos(int group) {
        return group < journalSilenceNanosByGroup.size() ? journalSilenceNanosByGroup.getLong(group) : 0;
    }

    public boolean reachesJournal(int group) {
        return peers.getStatus(Role.JOURNAL, group) != PeerStatus.UNREACHABLE;
    }

    public PeerStatus getJournalStatus(PairView pair) {
        return peers.getStatus(Role.JOURNAL, pair.definition.journalGroup());
    }

    /** Any partition that reaches the journal may become the first owner, because that fences nobody. */
    public boolean canServePair(PairView pair) {
        return reachesJournal(pair.definition.journalGroup()) && (hearsGateway() || pair.lastOwner == null);
    }

    public int getId() {
        return member.index();
    }
}
