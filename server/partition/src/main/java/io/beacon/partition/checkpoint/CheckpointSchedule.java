package io.beacon.partition.checkpoint;

import io.beacon.matching.Snapshot;
import io.beacon.partition.context.PartitionContext;
import io.beacon.partition.matcher.PairReplica;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores a pair's periodic checkpoints. The interval grows with the book, so that checkpoint bytes stay below the journal
 * bytes that they save from replay. While the coordinator delegates them, the standby stores them instead of the owner,
 * whose thread and network link then serve only orders. See journal/capacity.md.
 */
public final class CheckpointSchedule {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double MIN_INTERVAL_FACTOR = 0.6;
    private static final double MAX_INTERVAL_FACTOR = 1.4;
    private static final long DELEGATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this many intervals without a checkpoint from the standby, the owner stores one. */
    private static final int MAX_DELEGATED_INTERVAL_COUNT = 4;

    private final PartitionContext context;
    private final FinalCheckpoints finalCheckpoints;
    private Environment.@Nullable Cancellable runningStore;
    private long newestSequence;
    private long earliestStartNanos;
    private long delegationEndNanos;
    private boolean finalStorePlanned;
    /** Random, so that pairs with equal rates do not all store their checkpoints at once. */
    private double intervalFactor;

    public CheckpointSchedule(PartitionContext context, FinalCheckpoints finalCheckpoints) {
        this.context = context;
        this.finalCheckpoints = finalCheckpoints;
        earliestStartNanos = context.getNanos();
        delegationEndNanos = earliestStartNanos;
        chooseIntervalFactor();
    }

    /** Returns the last entry of the newest checkpoint that this partition knows of. */
    public long getNewestSequence() {
        return newestSequence;
    }

    public void recordCheckpoint(long sequence) {
        newestSequence = Math.max(newestSequence, sequence);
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
        if (isDue(replica, isDelegated() ? MAX_DELEGATED_INTERVAL_COUNT : intervalFactor) && canStore(replica)) {
            storeCheckpoint(replica, onFrozen);
        }
    }

    public void storeAsStandby(PairReplica replica) {
        if (isDelegated() && isDue(replica, intervalFactor) && canStore(replica)) {
            storeCheckpoint(replica, () -> {});
        }
    }

    /**
     * Each migration cancels the running store, and its target waits before it starts one, so frequent migrations would
     * prevent all checkpoints. The source therefore stores an overdue one after the handoff, when the book no longer
     * serves orders there. Returns the checkpoint sequence from which the target counts its interval.
     */
    public long planFinalStore(PairReplica replica) {
        finalStorePlanned = isDue(replica, MAX_INTERVAL_FACTOR) && !finalCheckpoints.isStoring(replica.getPairId());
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
            runningStore = null;
        }
    }

    private boolean isDue(PairReplica replica, double intervalCount) {
        long intervalEntryCount =
                Math.max(context.getSettings().checkpointEntryCount(), 2 * replica.getRestingOrderCount());
        return replica.getAppliedSequence() - newestSequence >= intervalEntryCount * intervalCount;
    }

    private boolean canStore(PairReplica replica) {
        return runningStore == null && context.getNanos() - earliestStartNanos >= 0 && !replica.hasOpenSnapshot();
    }

    private void storeCheckpoint(PairReplica replica, Runnable onFrozen) {
        runningStore = () -> {};
        replica.requestSnapshot(snapshot -> {
            if (runningStore == null) {
                replica.closeSnapshot(snapshot);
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
                    runningStore = null;
                    if (stored) {
                        recordCheckpoint(sequence);
                        chooseIntervalFactor();
                    } else {
                        postponeStore();
                    }
                });
    }

    private void chooseIntervalFactor() {
        intervalFactor = context.getEnvironment().getRandom().nextDouble(MIN_INTERVAL_FACTOR, MAX_INTERVAL_FACTOR);
    }
}
