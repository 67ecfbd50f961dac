package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.PeerLiveness;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.Map;

/** Tells an owner that is cut off from its journal group from one whose group is down or slow. */
public final class CommitStalls {
    /** A shorter stall is never a fault. */
    public static final long MIN_STALL_NANOS = MILLISECONDS.toNanos(50);

    /** The timeout's multiple while no other partition uses the group, so nothing shows that it works. */
    private static final int IDLE_GROUP_FACTOR = 4;
    /** The timeout's multiple while other partitions stall too, which points to the group's disks. */
    private static final int SHARED_STALL_FACTOR = 20;

    /** By this time after a group has stopped, every partition has reported it as unreachable. */
    private static final long PROBE_SKEW_NANOS = MILLISECONDS.toNanos(350);

    private static final long MAX_PROMPT_SILENCE_NANOS = PROBE_SKEW_NANOS / PeerLiveness.SLOW_FACTOR;

    /** A partition that the group has answered promptly for this long shows that the group is not overloaded. */
    private static final long MIN_PROMPT_MILLIS = 2_000;

    /** A link that was only starved has timed out and reconnected by this time. */
    private static final long MAX_STARVATION_MILLIS = 5_000;

    private final CoordinatorContext context;
    private final Map<Integer, Long> quorumMissingNanos = new HashMap<>();

    /** By journal group: when no running partition reached it. Partitions reconnect at different times after that. */
    private final Map<Integer, Long> groupUnreachableNanos = new HashMap<>();

    /** When each partition was last in a round so long that a few of them exceed the timeout. */
    private final Map<Integer, Long> longRoundNanosByPartitionId = new HashMap<>();

    /** The result of {@link #computeTimeoutFactor} in this round. */
    private final Map<Writer, Integer> timeoutFactorsByWriter = new HashMap<>();

    private final Map<Writer, Cut> cutsByWriter = new HashMap<>();

    /** When each partition last waited for longer than MAX_PROMPT_SILENCE_NANOS for the group. */
    private final Map<Writer, Long> delayedNanosByWriter = new HashMap<>();

    /** Whether a partition reaches no quorum of a group, while another partition could serve its pairs. */
    enum Cut {
        NONE,
        /** The other partitions have had delays too, so the replicas may only be overloaded. */
        SUSPECTED,
        CONFIRMED
    }

    private record Writer(PartitionView partition, int group) {}

    public CommitStalls(CoordinatorContext context) {
        this.context = context;
    }

    public void updateQuorums() {
        timeoutFactorsByWriter.clear();
        for (PartitionView partition : context.view.partitions) {
            if (partition.heartbeats.getSilenceNanos() >= getTimeoutNanos() / PeerLiveness.SLOW_FACTOR
                    && partition.delayed) {
                longRoundNanosByPartitionId.put(partition.getId(), context.clock.getNanos());
            }
        }
        for (int group = context.view.getCatalog().getJournalGroupCount() - 1; group >= 0; group--) {
            if (!recordJournalContacts(group)) {
                groupUnreachableNanos.put(group, context.clock.getNanos());
            }
            if (!context.failures.hasJournalQuorum(group)) {
                quorumMissingNanos.put(group, context.clock.getNanos());
            }
        }
        context.view.firstPairsByGroup.values().forEach(this::updateCuts);
    }

    /** The report of an idle pair does not change with a cut, so the start of one makes all pairs of the partition pending. */
    private void updateCuts(PairView firstPair) {
        for (PartitionView partition : context.view.partitions) {
            Cut cut = classifyCut(partition, firstPair);
            if (cutsByWriter.put(new Writer(partition, firstPair.definition.journalGroup()), cut) != cut
                    && cut != Cut.NONE) {
                partition.index.ownersBySize.forEach(owner -> context.view.pendingPairs.addPair(owner.pair));
            }
        }
    }

    private Cut classifyCut(PartitionView partition, PairView firstPair) {
        int group = firstPair.definition.journalGroup();
        long silenceNanos = partition.getJournalSilenceNanos(group);
        long outageNanos = groupUnreachableNanos.getOrDefault(group, RunClock.NEVER);
        if (silenceNanos < Math.min(getTimeoutNanos(), PROBE_SKEW_NANOS)
                || !isCutOffAlone(partition, firstPair)
                || !context.clock.hasElapsed(outageNanos, context.settings.commitStallTimeoutMillis())) {
            return Cut.NONE;
        }
        boolean lasting = silenceNanos >= MILLISECONDS.toNanos(MAX_STARVATION_MILLIS)
                && context.clock.hasElapsed(outageNanos, MAX_STARVATION_MILLIS);
        return lasting || context.view.partitions.stream().anyMatch(other -> isAnsweredPromptly(other, group))
                ? Cut.CONFIRMED
                : Cut.SUSPECTED;
    }

    private boolean isAnsweredPromptly(PartitionView partition, int group) {
        return context.failures.isRunning(partition)
                && !partition.delayed
                && context.clock.hasElapsed(
                        delayedNanosByWriter.getOrDefault(new Writer(partition, group), RunClock.NEVER),
                        MIN_PROMPT_MILLIS);
    }

    /** Returns whether both its probes of the pair's group and the heartbeats on its zone's links were late recently. */
    public boolean hasImpairedLinks(PartitionView partition, PairView pair) {
        Writer writer = new Writer(partition, pair.definition.journalGroup());
        return !context.clock.hasElapsed(
                        delayedNanosByWriter.getOrDefault(writer, RunClock.NEVER), MAX_STARVATION_MILLIS)
                && context.coordinatorReports.hasRecentGap(partition);
    }

    /** Returns whether a running partition reaches the group. */
    private boolean recordJournalContacts(int group) {
        long nowNanos = context.clock.getNanos();
        boolean reachable = false;
        for (PartitionView partition : context.view.partitions) {
            if (partition.getJournalSilenceNanos(group) > MAX_PROMPT_SILENCE_NANOS) {
                delayedNanosByWriter.put(new Writer(partition, group), nowNanos);
            }
            if (partition.reachesJournal(group)) {
                partition.journalContactNanosByGroup.put(group, nowNanos);
                reachable |= context.failures.isRunning(partition);
            }
        }
        return reachable;
    }

    /** Returns when the pair's journal group was last seen without a quorum, or {@link RunClock#NEVER}. */
    public long getQuorumMissingNanos(PairView pair) {
        return quorumMissingNanos.getOrDefault(pair.definition.journalGroup(), RunClock.NEVER);
    }

    /** Returns whether partition reaches no quorum of the pair's group, while another partition could serve the pair. */
    private boolean isCutOffAlone(PartitionView partition, PairView pair) {
        return !partition.reachesJournal(pair.definition.journalGroup())
                && (context.failures.hasPossibleOwner(pair) || context.failures.hasLastResortOwner(pair));
    }

    /**
     * Returns whether successor has been cut off alone for longer than the phases of the partitions' probes explain. That
     * time doubles doublingCount times, because a slow journal prolongs each phase.
     */
    public boolean isSuccessorCutOff(PartitionView successor, PairView pair, int doublingCount) {
        int group = pair.definition.journalGroup();
        long startNanos = Math.max(
                successor.journalContactNanosByGroup.getOrDefault(group, RunClock.NEVER),
                groupUnreachableNanos.getOrDefault(group, RunClock.NEVER));
        return isCutOffAlone(successor, pair)
                && context.clock.getNanos() - startNanos >= PROBE_SKEW_NANOS << doublingCount;
    }

    Cut getCut(PairCopy owner) {
        return cutsByWriter.getOrDefault(new Writer(owner.partition, owner.pair.definition.journalGroup()), Cut.NONE);
    }

    /** Call for each pending pair's owner. A pair is pending at each report of a stall of {@link #MIN_STALL_NANOS}. */
    void recordStall(PairCopy owner) {
        if (owner.commitStallNanos >= getTimeoutNanos() / 2) {
            owner.lastCommitStallNanos = context.clock.getNanos();
        }
    }

    /** Returns whether the owner's commits stall for longer than its own rounds and the state of its journal group explain. */
    boolean isStalled(PairCopy owner) {
        long explainedNanos = Math.max(
                Math.max(
                        getQuorumMissingNanos(owner.pair),
                        groupUnreachableNanos.getOrDefault(owner.pair.definition.journalGroup(), RunClock.NEVER)),
                longRoundNanosByPartitionId.getOrDefault(owner.partition.getId(), RunClock.NEVER));
        long stallNanos = Math.min(owner.getJournalWaitNanos(), context.clock.getNanos() - explainedNanos);
        return stallNanos >= getTimeoutNanos()
                && stallNanos
                        >= getTimeoutNanos()
                                * timeoutFactorsByWriter.computeIfAbsent(
                                        new Writer(owner.partition, owner.pair.definition.journalGroup()),
                                        this::computeTimeoutFactor);
    }

    private int computeTimeoutFactor(Writer writer) {
        long nowNanos = context.clock.getNanos();
        long recentNanos = getTimeoutNanos() / 2;
        int committingCount = 0;
        int stallingCount = 0;
        for (PartitionView other : context.view.partitions) {
            if (other == writer.partition() || !context.failures.isRunning(other)) {
                continue;
            }
            for (PairCopy copy : other.index.ownersBySize) {
                if (copy == copy.pair.lastOwner
                        && copy.role == PairRole.OWNER
                        && copy.pair.definition.journalGroup() == writer.group()) {
                    // With slow syncs, the wait of an owner restarts from 0 at each commit.
                    if (copy.getJournalWaitNanos() >= recentNanos
                            || nowNanos - copy.lastCommitStallNanos < getTimeoutNanos()) {
                        stallingCount++;
                    } else if (nowNanos - copy.progressNanos < recentNanos
                            && copy.progressNanos - copy.roleNanos >= recentNanos) {
                        committingCount++; // The end of a takeover is progress too, however long its commit took.
                    }
                }
            }
        }
        return committingCount > stallingCount ? 1 : stallingCount == 0 ? IDLE_GROUP_FACTOR : SHARED_STALL_FACTOR;
    }

    private long getTimeoutNanos() {
        return Math.max(MIN_STALL_NANOS, MILLISECONDS.toNanos(context.settings.commitStallTimeoutMillis()));
    }
}
