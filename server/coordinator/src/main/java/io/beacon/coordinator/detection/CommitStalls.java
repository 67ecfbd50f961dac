package io.beacon.coordinator.detection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.Map;

/** Tells an owner that is cut off from its journal group from one whose group is down or slow. */
public final class CommitStalls {
    /** The timeout's multiple while no other partition uses the group, so nothing shows that it works. */
    private static final int IDLE_GROUP_FACTOR = 4;
    /** The timeout's multiple while other partitions stall too, which points to the group's disks. */
    private static final int SHARED_STALL_FACTOR = 20;

    /** By this time after a group has stopped, every partition has reported it as unreachable. */
    private static final long PROBE_SKEW_NANOS = MILLISECONDS.toNanos(350);

    private final CoordinatorContext context;
    private final Map<Integer, Long> quorumMissingNanos = new HashMap<>();

    /** By journal group: when no running partition reached it. Partitions reconnect at different times after that. */
    private final Map<Integer, Long> groupUnreachableNanos = new HashMap<>();

    public CommitStalls(CoordinatorContext context) {
        this.context = context;
    }

    public void updateQuorums() {
        for (int group = context.view.getCatalog().getJournalGroupCount() - 1; group >= 0; group--) {
            if (!recordJournalContacts(group)) {
                groupUnreachableNanos.put(group, context.clock.getNanos());
            }
            if (!context.failures.hasJournalQuorum(group)) {
                quorumMissingNanos.put(group, context.clock.getNanos());
            }
        }
    }

    /** Returns whether a running partition reaches the group. */
    private boolean recordJournalContacts(int group) {
        long nowNanos = context.clock.getNanos();
        boolean reachable = false;
        for (PartitionView partition : context.view.partitions) {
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

    boolean isCutOff(PairCopy owner) {
        long timeoutNanos = MILLISECONDS.toNanos(context.settings.commitStallTimeoutMillis());
        if (owner.commitStallNanos < Math.min(timeoutNanos, PROBE_SKEW_NANOS)) {
            return false;
        }
        if (isCutOffAlone(owner.partition, owner.pair)
                && context.clock.hasElapsed(
                        groupUnreachableNanos.getOrDefault(owner.pair.definition.journalGroup(), RunClock.NEVER),
                        context.settings.commitStallTimeoutMillis())) {
            return true;
        }
        if (owner.commitStallNanos < timeoutNanos) {
            return false;
        }
        long nowNanos = context.clock.getNanos();
        long stallNanos = Math.min(owner.commitStallNanos, nowNanos - getQuorumMissingNanos(owner.pair));
        int othersCommitting = 0;
        int othersStalling = 0;
        for (PairView pair : context.view.pairs) {
            PairCopy other = pair.lastOwner;
            if (other == null
                    || other.partition == owner.partition
                    || other.role != PairRole.OWNER
                    || pair.definition.journalGroup() != owner.pair.definition.journalGroup()
                    || !context.failures.isRunning(other.partition)) {
                continue;
            }
            if (other.commitStallNanos >= timeoutNanos / 2) {
                othersStalling++;
            } else if (nowNanos - other.progressNanos < timeoutNanos / 2) {
                othersCommitting++;
            }
        }
        int factor =
                othersCommitting > othersStalling ? 1 : othersStalling == 0 ? IDLE_GROUP_FACTOR : SHARED_STALL_FACTOR;
        return stallNanos >= factor * timeoutNanos;
    }
}
