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

    private final PartitionContext context;
    private final PairReplica replica;
    private final Supplier<Snapshot> freezeState;
    private Environment.@Nullable Cancellable runningStore;
    private long earliestStartNanos;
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
        long intervalEntryCount = Math.max(context.settings.checkpointEntryCount(), 2 * state.getRestingOrderCount());
        if (runningStore != null
                || sequence - replica.checkpointSequence < intervalEntryCount * intervalFactor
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

    private void chooseIntervalFactor() {
        intervalFactor = context.environment.getRandom().nextDouble(0.6, 1.4);
    }

    void cancelStore() {
        if (runningStore != null) {
            runningStore.cancel();
            runningStore = null;
        }
    }
}
