package io.beacon.partition.lifecycle;

import io.beacon.partition.matcher.PairReplica;
import io.beacon.protocol.codec.PairRole;
import org.jspecify.annotations.Nullable;

/** A state of a {@link PairLifecycle}: this partition either owns the pair or follows it. */
public interface HostedPair {
    int getPairId();

    PairRole getRole();

    long getEpoch();

    /** Returns null until the pair's state is loaded. */
    @Nullable
    PairReplica getReplica();

    /** Returns 0 outside a migration. */
    long getMigrationId();

    /** Returns the free memory that the pair may need at once: for copy-on-write, or for a snapshot to come. */
    long getReserveBytes();

    /** Returns the size of the copy, or the size that it will have once it is loaded. */
    long getChargedBytes();

    /**
     * Returns the share of its first checkpoint that has arrived, from 0 to 1. Once the pair has a state it returns 0, or 1
     * while a takeover has adopted the log. The leader counts each rise as progress.
     */
    default double getLoadedShare() {
        return 0;
    }

    /** Runs in each scheduled round, after matching. Returns true if work remains that needs no further event. */
    boolean finishRound();

    /** Returns whether the pair waits for a condition that no event reports, so that the next round must visit it. */
    boolean needsRound();

    /** Runs every {@link PartitionContext#TICK_NANOS} while the pair is active; see {@link ActivePairs}. */
    void onTick();

    /** Returns whether a timeout or other periodic work is pending after {@link #onTick}. */
    boolean needsTick();

    /** Stops all activity and frees the pair's memory. Only the lifecycle calls it. */
    void release();
}
