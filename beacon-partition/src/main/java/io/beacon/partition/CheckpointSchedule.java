package io.beacon.partition;

import io.beacon.matching.PairState;
import io.beacon.matching.Snapshot;
import io.beacon.runtime.Environment;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores an owner's periodic checkpoints. The interval grows with the book, so that checkpoint bytes stay below the
 * journal bytes that they save from replay.
 */
final class CheckpointSchedule {
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double MIN_INTERVAL_FACTOR = 0.6;
    private static final double MAX_INTERVAL_FACTOR = 1.4;

    private final PartitionContext context;
    private final PairReplica replica;
    private final Supplier<Snapshot> freezeState;
    private Environment.@Nullable Cancellable runningStore;
    private long earliestStartNanos;
    private boolean finalStorePlanned;
    /** Random, so that pairs with equal rates do not all store their checkpoints at once. */
    private double intervalFactor;

    CheckpointSchedule(PartitionContext context, PairReplica replica, Supplier<Snapshot> freezeState) {
        this.context = context;
        this.replica = replica;
        this.freezeState = freezeState;
        // A pair that has just arrived is left alone while its backlog drains.
        earliestStartNanos = context.getNanos() + RETRY_NANOS;
        chooseIntervalFactor();
    }

    void storeIfDue() {
        PairState state = replica.state;
        long sequence = state.getAppliedSequence();

        if (runningStore != null
                || !isDue(intervalFactor)
                || context.getNanos() - earliestStartNanos < 0
                || !state.isBetweenEntries()
                || state.hasOpenSnapshot()) {
            return;
        }
        runningStore = context.checkpoints.storeCheckpoint(replica.definition, freezeState.get(), stored -> {
            runningStore = null;
            if (stored) {
                replica.checkpointSequence = sequence;
                chooseIntervalFactor();
            } else {
                earliestStartNanos = context.getNanos() + RETRY_NANOS;
            }
        });
    }

    /**
     * Each migration cancels the running store, and its target waits before it starts one, so frequent migrations would
     * prevent all checkpoints. The source therefore stores an overdue one after the handoff, when the book no longer
     * serves orders there. Returns the checkpoint sequence from which the target counts its interval.
     */
    long planFinalStore() {
        finalStorePlanned =
                isDue(MAX_INTERVAL_FACTOR) && !context.finalStoresByPairId.containsKey(replica.definition.pairId());
        return finalStorePlanned ? replica.state.getAppliedSequence() : replica.checkpointSequence;
    }

    /** Starts the store that {@link #planFinalStore} planned, if any. It continues after the pair is released. */
    void startFinalStore() {
        PairState state = replica.state;
        int pairId = replica.definition.pairId();
        if (finalStorePlanned && state.isBetweenEntries() && !state.hasOpenSnapshot()) {
            context.finalStoresByPairId.put(
                    pairId,
                    context.checkpoints.storeCheckpoint(
                            replica.definition, state.freeze(), stored -> context.finalStoresByPairId.remove(pairId)));
        }
    }

    /** A pair that stayed here as a standby may return, and migrate again, before its final store has ended. */
    void cancelFinalStore() {
        Environment.Cancellable store = context.finalStoresByPairId.remove(replica.definition.pairId());
        if (store != null) {
            store.cancel();
        }
    }

    private boolean isDue(double factor) {
        PairState state = replica.state;
        long intervalEntryCount = Math.max(context.settings.checkpointEntryCount(), 2 * state.getRestingOrderCount());
        return state.getAppliedSequence() - replica.checkpointSequence >= intervalEntryCount * factor;
    }

    private void chooseIntervalFactor() {
        intervalFactor = context.environment.getRandom().nextDouble(MIN_INTERVAL_FACTOR, MAX_INTERVAL_FACTOR);
    }

    void cancelStore() {
        if (runningStore != null) {
            runningStore.cancel();
            runningStore = null;
        }
    }
}
