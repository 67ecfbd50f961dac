package io.beacon.partition.checkpoint;

import io.beacon.matching.Snapshot;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointLosses;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores a pair's periodic checkpoints. The interval is counted in replay work, and grows with the book, so that a
 * checkpoint costs less than the replay that it saves. While the coordinator delegates them, the standby stores them instead of the owner,
 * whose thread and network link then serve only orders. See journal/capacity.md.
 */
public final class CheckpointSchedule {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double MIN_INTERVAL_FACTOR = 0.6;
    private static final double MAX_INTERVAL_FACTOR = 1.4;
    /** Each store has a fixed cost, so a faster pair stores no more often than one with this rate. */
    private static final long MAX_COUNTED_WORK_PER_SECOND = 15_000;

    /**
     * A busy journal writes about one archive file per second, and a replay reads each that has an entry of the pair. This many seconds
     * with entries count as checkpointEntryCount. A lower setting must not make thousands of quiet pairs store more often.
     */
    private static final long ACTIVE_SECONDS_PER_INTERVAL = 600;

    /** A migration's source announces its final store in advance. That has failed if no server lists it after this time. */
    private static final long FINAL_STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** Lengthens that timeout for a large book. It is about the lowest rate of a store, 4 MB/s. */
    private static final long FINAL_STORE_NANOS_PER_BYTE = 250;

    private static final long DELEGATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this many intervals without a checkpoint from the standby, the owner stores one. */
    private static final int MAX_DELEGATED_INTERVAL_COUNT = 4;

    private final PartitionContext context;
    private final FinalCheckpoints finalCheckpoints;
    private final CheckpointPermits permits;
    private Environment.@Nullable Cancellable runningStore;
    private long newestSequence;
    private long checkpointNanos;
    private long loadedSequence;
    /** The copy's work beyond one unit per entry: now, and when newestSequence was recorded. */
    private long extraWorkCount;

    private long checkpointExtraWorkCount;
    /** The resting orders when newestSequence was recorded, or -1 until the copy is next examined. */
    private long checkpointOrderCount = -1;

    private long earliestStartNanos;
    private long delegationEndNanos;
    private boolean finalStorePlanned;
    private boolean ownerExamined;

    /** Whether the last store has failed, or the pair has arrived with a long log and no checkpoint. */
    private boolean overdue;

    /** Random, so that pairs with equal rates do not all store their checkpoints at once. */
    private double intervalFactor;

    public CheckpointSchedule(PartitionContext context, FinalCheckpoints finalCheckpoints, CheckpointPermits permits) {
        this.permits = permits;
        this.context = context;
        this.finalCheckpoints = finalCheckpoints;
        earliestStartNanos = context.getNanos();
        delegationEndNanos = earliestStartNanos;
        checkpointNanos = earliestStartNanos;
        chooseIntervalFactor();
    }

    /** Returns the last entry of the newest checkpoint that this partition knows of. */
    public long getNewestSequence() {
        return newestSequence;
    }

    public void recordCheckpoint(long sequence) {
        if (sequence > newestSequence) {
            newestSequence = sequence;
            overdue = false;
            checkpointNanos = context.getNanos();
            checkpointExtraWorkCount = extraWorkCount;
            checkpointOrderCount = -1;
        }
    }

    /** Returns the work of a replay from the newest checkpoint. */
    public long computeReplayWorkCount(PairReplica replica) {
        extraWorkCount = replica.getWorkUnitCount() - (replica.getAppliedSequence() - loadedSequence);
        checkpointExtraWorkCount = Math.min(checkpointExtraWorkCount, extraWorkCount);
        if (checkpointOrderCount < 0) {
            checkpointOrderCount = replica.getRestingOrderCount();
        }
        long entryCount = replica.getAppliedSequence() - newestSequence;
        return entryCount <= 0 ? 0 : entryCount + extraWorkCount - checkpointExtraWorkCount;
    }

    /** Call when a new copy of the pair starts after the entry at sequence. */
    public void recordLoad(long sequence) {
        loadedSequence = sequence;
    }

    /** Call after loading a migration's snapshot, with the source's {@link #computeInheritedWorkCount}. */
    public void recordInheritedWork(long workCount) {
        extraWorkCount = 0;
        checkpointExtraWorkCount = -workCount;
    }

    /** Returns the work, beyond one unit per entry, after the sequence that {@link #planFinalStore} has just returned. */
    public long computeInheritedWorkCount() {
        return finalStorePlanned ? 0 : extraWorkCount - checkpointExtraWorkCount;
    }

    public void renewDelegation() {
        delegationEndNanos = context.getNanos() + DELEGATION_NANOS;
    }

    public boolean isDelegated() {
        return context.getNanos() - delegationEndNanos < 0;
    }

    /** A pair that has just arrived stores no checkpoint while its backlog drains. */
    public void postponeStore() {
        earliestStartNanos = context.getNanos() + RETRY_NANOS;
    }

    /** onFrozen runs when the outcomes up to the snapshot are in the queue. */
    public void storeAsOwner(PairReplica replica, Runnable onFrozen) {
        reportMissingCheckpoint(replica);
        if (isDue(replica, isDelegated() ? MAX_DELEGATED_INTERVAL_COUNT : intervalFactor) && canStore(replica)) {
            storeCheckpoint(replica, onFrozen);
        }
    }

    public void storeAsStandby(PairReplica replica) {
        if (isDelegated() && isDue(replica, intervalFactor) && canStore(replica)) {
            storeCheckpoint(replica, () -> {});
        }
    }

    /** Also true for a store that is delegated, because the delegation may expire. */
    public boolean isOwnerStorePending(PairReplica replica) {
        return runningStore != null
                || isDue(replica, intervalFactor)
                || (isNewestUnlisted(replica) && !hasFinalStoreTimedOut(replica));
    }

    public boolean isStandbyStorePending(PairReplica replica) {
        return runningStore != null || (isDue(replica, intervalFactor) && isDelegated());
    }

    /**
     * Each migration cancels the running store, and its target waits before it starts one, so frequent migrations would
     * prevent all checkpoints. The source therefore stores an overdue one after the handoff, when the book no longer
     * serves orders there. Returns the checkpoint sequence from which the target counts its interval.
     */
    public long planFinalStore(PairReplica replica) {
        finalStorePlanned = isDue(replica, MAX_INTERVAL_FACTOR) && finalCheckpoints.canStartStore(replica.getPairId());
        return finalStorePlanned ? replica.getAppliedSequence() : newestSequence;
    }

    /** Starts the store that {@link #planFinalStore} planned, if any. It continues after the pair is released. */
    public void startFinalStore(PairReplica replica) {
        if (finalStorePlanned && !replica.hasOpenSnapshot()) {
            finalCheckpoints.startStore(replica);
        }
    }

    public void cancelStore() {
        if (runningStore != null) {
            runningStore.cancel();
            endStore();
        }
    }

    /** A busy pair passes several intervals between two stores, so the replay alone shows no fault. */
    private void reportMissingCheckpoint(PairReplica replica) {
        if (!ownerExamined) {
            ownerExamined = true;
            overdue = newestSequence == 0 && isDue(replica, MAX_DELEGATED_INTERVAL_COUNT);
        }
        boolean missing = (overdue || getRemainingSequence(replica) != CheckpointLosses.NO_LOSS)
                && isDue(replica, MAX_DELEGATED_INTERVAL_COUNT);
        context.getMissingCheckpoints().reportPair(replica.getPairId(), missing);
    }

    private long getRemainingSequence(PairReplica replica) {
        CheckpointLosses losses = context.getCheckpointLosses();
        return isNewestUnlisted(replica) && hasFinalStoreTimedOut(replica)
                ? losses.getListedSequence(replica.getDefinition())
                : losses.getRemainingSequence(replica.getDefinition());
    }

    private boolean isNewestUnlisted(PairReplica replica) {
        return context.getCheckpointLosses().isUnlisted(replica.getDefinition(), newestSequence);
    }

    private boolean hasFinalStoreTimedOut(PairReplica replica) {
        return context.getNanos() - checkpointNanos
                > FINAL_STORE_TIMEOUT_NANOS + replica.getSizeBytes() * FINAL_STORE_NANOS_PER_BYTE;
    }

    private boolean isDue(PairReplica replica, double intervalCount) {
        long workCount = computeReplayWorkCount(replica);
        long remainingSequence = getRemainingSequence(replica);
        if (remainingSequence != CheckpointLosses.NO_LOSS) {
            workCount = Math.max(workCount, replica.getAppliedSequence() - remainingSequence);
        }
        // With the current count alone, the interval of a book that only grows would rise faster than its work.
        long orderCount = Math.min(checkpointOrderCount, replica.getRestingOrderCount());
        long intervalWorkCount = Math.max(context.getSettings().checkpointEntryCount(), 2 * orderCount);
        long activeSeconds = Math.min(workCount, TimeUnit.NANOSECONDS.toSeconds(context.getNanos() - checkpointNanos));
        long readWorkCount = activeSeconds * context.getSettings().checkpointEntryCount() / ACTIVE_SECONDS_PER_INTERVAL;
        return Math.max(workCount, readWorkCount) >= intervalWorkCount * intervalCount;
    }

    private boolean canStore(PairReplica replica) {
        return runningStore == null && context.getNanos() - earliestStartNanos >= 0 && !replica.hasOpenSnapshot();
    }

    private void endStore() {
        runningStore = null;
        permits.releasePermit(this);
    }

    private void storeCheckpoint(PairReplica replica, Runnable onFrozen) {
        if (!permits.tryAcquirePermit(this)) {
            return;
        }
        runningStore = () -> {};
        replica.requestSnapshot(snapshot -> {
            if (runningStore == null) {
                replica.closeSnapshot(snapshot);
            } else if (replica.hasLoginsOfPreviousHistory()) {
                // A successor that loaded this snapshot could not tell those logins from current ones.
                replica.closeSnapshot(snapshot);
                endStore();
                postponeStore();
            } else {
                onFrozen.run();
                uploadSnapshot(replica, snapshot);
            }
        });
    }

    private void uploadSnapshot(PairReplica replica, Snapshot snapshot) {
        long sequence = snapshot.getAppliedSequence();
        runningStore = context.getCheckpoints()
                .storeCheckpoint(replica.getDefinition(), snapshot, replica::closeSnapshot, stored -> {
                    endStore();
                    overdue = !stored;
                    if (stored) {
                        recordCheckpoint(sequence);
                        context.getCheckpointLosses().clearLoss(replica.getDefinition());
                        context.getMissingCheckpoints().reportPair(replica.getPairId(), false);
                        chooseIntervalFactor();
                        earliestStartNanos = context.getNanos()
                                + TimeUnit.SECONDS.toNanos(context.getSettings().checkpointEntryCount())
                                        / MAX_COUNTED_WORK_PER_SECOND;
                    } else {
                        postponeStore();
                    }
                });
    }

    private void chooseIntervalFactor() {
        intervalFactor = context.getEnvironment().getRandom().nextDouble(MIN_INTERVAL_FACTOR, MAX_INTERVAL_FACTOR);
    }
}
