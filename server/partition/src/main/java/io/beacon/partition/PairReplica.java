package io.beacon.partition;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.EntryMark;
import io.beacon.protocol.RecordQueue;
import io.beacon.protocol.codec.EntryDecoder;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This partition's copy of a pair: its state, the entries that wait to be applied and its recent outcomes. It applies
 * only committed entries, so it stays valid when the partition changes between following and owning the pair.
 */
final class PairReplica {
    /** The same in an entry and in an outcome. */
    static final int TIMESTAMP_OFFSET = EntryDecoder.timestampNanosEncodingOffset();

    private static final long NO_PROBE = Long.MAX_VALUE;

    final PairDefinition definition;
    final PairState state;
    final RecordQueue entries;
    final RecordQueue outcomes;
    final CheckpointSchedule checkpoints;

    private final PartitionContext context;
    private final EntryMark initialEntry;
    private long committedSequence;
    private long busyNanos;
    private long workUnitCount;
    private long longestSliceNanos;
    private long probeSequence = NO_PROBE;
    private long reachedProbeSequence = -1;
    private long probeHash;
    private long probeNanos;
    private @Nullable Runnable boundaryTask;

    PairReplica(PartitionContext context, PairDefinition definition, PairState state) {
        this.context = context;
        this.definition = definition;
        this.state = state;
        committedSequence = state.getAppliedSequence();
        initialEntry = state.getLastEntryMark();
        entries = new RecordQueue(context.entryPool, committedSequence + 1);
        outcomes = new RecordQueue(context.outcomePool, state.getOutcomeSequence() + 1);
        checkpoints = new CheckpointSchedule(context, definition, state);
    }

    static long getTimestampNanos(RecordQueue records, long sequence) {
        return records.getBuffer(sequence)
                .getLong(records.getOffset(sequence) + TIMESTAMP_OFFSET, ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the last entry that is queued or applied. */
    EntryMark getLastEntryMark() {
        long sequence = entries.getNextSequence() - 1;
        return entries.getRecordCount() == 0
                ? state.getLastEntryMark()
                : new EntryMark(sequence, getTimestampNanos(entries, sequence));
    }

    /** Returns whether the initial state, a queued entry or a retained outcome shows that the log holds entry. */
    boolean retainsEntry(EntryMark entry) {
        if (entry.sequence() >= entries.getFirstSequence() && entry.sequence() < entries.getNextSequence()) {
            return getTimestampNanos(entries, entry.sequence()) == entry.timestampNanos();
        }
        long lowSequence = outcomes.getFirstSequence();
        long highSequence = outcomes.getNextSequence() - 1;
        while (lowSequence <= highSequence) {
            long sequence = (lowSequence + highSequence) >>> 1;
            EntryMark found = EntryMark.readOutcomeMark(outcomes.getBuffer(sequence), outcomes.getOffset(sequence));
            if (found.sequence() == entry.sequence()) {
                return found.equals(entry);
            } else if (found.sequence() < entry.sequence()) {
                lowSequence = sequence + 1;
            } else {
                highSequence = sequence - 1;
            }
        }
        return entry.equals(initialEntry);
    }

    long getCommittedSequence() {
        return committedSequence;
    }

    void advanceCommittedSequence(long sequence) {
        committedSequence = Math.max(committedSequence, sequence);
    }

    /** Another owner may have written other entries at these sequence numbers. */
    void discardUncommittedEntries() {
        entries.removeFrom(committedSequence + 1);
    }

    boolean hasUnappliedEntries() {
        return state.getAppliedSequence() < committedSequence;
    }

    void applySlice(int workUnits) {
        long startNanos = context.getNanos();
        long sequence = state.getAppliedSequence() + 1;
        int entryCount = entries.getContiguousCount(sequence, Math.min(committedSequence, probeSequence));
        if (boundaryTask != null) {
            entryCount = 1;
        }
        int completedCount = state.applyEntries(
                entries.getBuffer(sequence), entries.getOffset(sequence), entryCount, workUnits, outcomes);
        workUnitCount += completedCount < entryCount ? workUnits : completedCount;
        checkProbe();
        long elapsedNanos = context.getNanos() - startNanos;
        busyNanos += elapsedNanos;
        longestSliceNanos = Math.max(longestSliceNanos, elapsedNanos);
        runBoundaryTask();
    }

    /** Runs task now, or at the end of the current entry, which need not be the end of a round. null cancels it. */
    void runBetweenEntries(@Nullable Runnable task) {
        boundaryTask = task;
        runBoundaryTask();
    }

    /** Records the state hash when entry sequence has been applied. Has no effect if the state is past it. */
    void setProbe(long sequence) {
        long startedSequence = state.getAppliedSequence() + (state.isBetweenEntries() ? 0 : 1);
        probeSequence = sequence >= startedSequence ? sequence : NO_PROBE;
        checkProbe();
    }

    long getReachedProbeSequence() {
        return reachedProbeSequence;
    }

    long getProbeHash() {
        return probeHash;
    }

    long getProbeNanos() {
        return probeNanos;
    }

    /** Returns a lower bound on the work so far: a slice that did not use its whole budget counts only its entries. */
    long getWorkUnitCount() {
        return workUnitCount;
    }

    long getBusyNanos() {
        return busyNanos;
    }

    /** Returns the duration of the longest slice since the last call. */
    long takeLongestSliceNanos() {
        long result = longestSliceNanos;
        longestSliceNanos = 0;
        return result;
    }

    /**
     * Drops outcomes beyond the count bound, and those below requiredSequence that are older than the retention time.
     * Age is relative to the newest outcome, so that it means the same during replay.
     */
    void trimOutcomes(long requiredSequence) {
        long newestSequence = outcomes.getNextSequence() - 1;
        outcomes.removeBefore(newestSequence + 1 - getMaxOutcomeCount());
        long retentionNanos = TimeUnit.MILLISECONDS.toNanos(context.settings.outcomeRetentionMillis());
        while (outcomes.getRecordCount() > 0) {
            long firstSequence = outcomes.getFirstSequence();
            long nextChunkSequence = firstSequence + outcomes.getContiguousCount(firstSequence, newestSequence);
            if (nextChunkSequence > Math.min(requiredSequence, newestSequence)) {
                return;
            }
            long ageNanos =
                    getTimestampNanos(outcomes, newestSequence) - getTimestampNanos(outcomes, nextChunkSequence - 1);
            if (Math.abs(ageNanos) < retentionNanos) {
                return;
            }
            outcomes.removeBefore(nextChunkSequence);
        }
    }

    long getMaxOutcomeCount() {
        return Math.min(
                context.settings.maxRetainedOutcomeCount(),
                MemoryBudget.computeConsumerLimit(
                        context.budget.outcomeCount(),
                        context.outcomePool.getUsedRecordCount(),
                        outcomes.getRecordCount()));
    }

    /** Returns whether the unapplied entries are at most maxCount, and within the memory budget. */
    boolean canQueueEntries(int maxCount) {
        long budgetCount = MemoryBudget.computeConsumerLimit(
                context.budget.entryCount(), context.entryPool.getUsedRecordCount(), entries.getRecordCount());
        return entries.getNextSequence() - 1 - state.getAppliedSequence() <= Math.min(maxCount, budgetCount);
    }

    /** Returns the free memory that copy-on-write may need for the next snapshot. */
    long getSnapshotReserveBytes() {
        return state.hasOpenSnapshot() ? 0 : state.getSizeBytes();
    }

    void release() {
        checkpoints.cancelStore();
        entries.reset(0);
        outcomes.reset(0);
        state.close();
    }

    private void runBoundaryTask() {
        Runnable task = boundaryTask;
        if (task != null && state.isBetweenEntries()) {
            boundaryTask = null;
            task.run();
        }
    }

    private void checkProbe() {
        if (state.getAppliedSequence() == probeSequence) {
            reachedProbeSequence = probeSequence;
            probeHash = state.getStateHash();
            probeNanos = context.getNanos();
            probeSequence = NO_PROBE;
        }
    }
}
