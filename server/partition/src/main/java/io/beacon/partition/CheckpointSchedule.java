package io.beacon.partition;

import io.beacon.cluster.PairDefinition;
import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a pair's periodic checkpoints. The interval grows with the book, so that checkpoint bytes stay below the journal
 * bytes that they save from replay. While the coordinator delegates them, the standby stores them instead of the owner,
 * whose thread and network link then serve only orders. See journal/capacity.md.
 */
final class CheckpointSchedule {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final double MIN_INTERVAL_FACTOR = 0.6;
    private static final double MAX_INTERVAL_FACTOR = 1.4;
    private static final long DELEGATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After this many intervals without a checkpoint from the standby, the owner stores one. */
    private static final int MAX_DELEGATED_INTERVAL_COUNT = 4;

    private final PartitionContext context;
    private final PairDefinition definition;
    private final PairState state;
    private Environment.@Nullable Cancellable runningStore;
    private long newestSequence;
    private long earliestStartNanos;
    private long delegationEndNanos;
    private boolean finalStorePlanned;
    /** Random, so that pairs with equal rates do not all store their checkpoints at once. */
    private double intervalFactor;

    CheckpointSchedule(PartitionContext context, PairDefinition definition, PairState state) {
        this.context = context;
        this.definition = definition;
        this.state = state;
        earliestStartNanos = context.getNanos();
        delegationEndNanos = earliestStartNanos;
        chooseIntervalFactor();
    }

    /** Returns the last entry of the newest checkpoint that this partition knows of. */
    long getNewestSequence() {
        return newestSequence;
    }

    void recordCheckpoint(long sequence) {
        newestSequence = Math.max(newestSequence, sequence);
    }

    void renewDelegation() {
        delegationEndNanos = context.getNanos() + DELEGATION_NANOS;
    }

    boolean isDelegated() {
        return context.getNanos() - delegationEndNanos < 0;
    }

    /** A pair that has just arrived stores no checkpoint while its backlog drains. */
    void postponeStore() {
        earliestStartNanos = context.getNanos() + RETRY_NANOS;
    }

    void storeAsOwner(Supplier<Snapshot> freezeState) {
        if (isDue(isDelegated() ? MAX_DELEGATED_INTERVAL_COUNT : intervalFactor) && canStore()) {
            storeCheckpoint(freezeState.get());
        }
    }

    void storeAsStandby() {
        if (isDelegated() && isDue(intervalFactor) && canStore()) {
            storeCheckpoint(state.freeze());
        }
    }

    /**
     * Each migration cancels the running store, and its target waits before it starts one, so frequent migrations would
     * prevent all checkpoints. The source therefore stores an overdue one after the handoff, when the book no longer
     * serves orders there. Returns the checkpoint sequence from which the target counts its interval.
     */
    long planFinalStore() {
        finalStorePlanned = isDue(MAX_INTERVAL_FACTOR) && !context.finalCheckpoints.isStoring(definition.pairId());
        return finalStorePlanned ? state.getAppliedSequence() : newestSequence;
    }

    /** Starts the store that {@link #planFinalStore} planned, if any. It continues after the pair is released. */
    void startFinalStore() {
        if (finalStorePlanned && state.isBetweenEntries() && !state.hasOpenSnapshot()) {
            context.finalCheckpoints.startStore(definition, state.freeze());
        }
    }

    void cancelStore() {
        if (runningStore != null) {
            runningStore.cancel();
            runningStore = null;
        }
    }

    private boolean isDue(double intervalCount) {
        long intervalEntryCount = Math.max(context.settings.checkpointEntryCount(), 2 * state.getRestingOrderCount());
        return state.getAppliedSequence() - newestSequence >= intervalEntryCount * intervalCount;
    }

    private boolean canStore() {
        return runningStore == null
                && context.getNanos() - earliestStartNanos >= 0
                && state.isBetweenEntries()
                && !state.hasOpenSnapshot();
    }

    private void storeCheckpoint(Snapshot snapshot) {
        long sequence = snapshot.getAppliedSequence();
        runningStore = context.checkpoints.storeCheckpoint(definition, snapshot, stored -> {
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
        intervalFactor = context.environment.getRandom().nextDouble(MIN_INTERVAL_FACTOR, MAX_INTERVAL_FACTOR);
    }
}
