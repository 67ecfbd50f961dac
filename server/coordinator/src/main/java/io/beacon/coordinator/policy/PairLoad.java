package io.beacon.coordinator.policy;

import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The policy's input for one pair. A demand is offered work per second.
 *
 * @param ownerPartitionId -1 while the pair has no working owner
 * @param targetPartitionId the target of the pair's active migration or takeover, or -1
 * @param copies the copies other than the owner's, by partitionId
 * @param allowedPartitionIds rejects the partitions that the pair's failures rule out
 * @param pinned whether an operator put the pair on its owner, where it must stay
 * @param expectedDemand see {@link SurgeDetector#getExpectedDemand}
 * @param usualDemand the lower of the demand and the pair's own baseline, or 0 without one
 * @param requiredBytes the available memory that a partition needs for a copy
 * @param outOfMemory whether the owner refuses new orders for lack of memory
 * @param loadMillis the estimated time to load a copy of the book
 * @param stateNanos for how long the pair has been hot, or cool
 */
public record PairLoad(
        int pairId,
        int ownerPartitionId,
        int homePartitionId,
        int targetPartitionId,
        Map<Integer, CopyState> copies,
        IntPredicate allowedPartitionIds,
        boolean pinned,
        SurgeDetector.State state,
        long demand,
        long expectedDemand,
        double usualDemand,
        double thresholdPerSecond,
        long requiredBytes,
        long sizeBytes,
        boolean outOfMemory,
        long loadMillis,
        long stateNanos) {
    /** A pair whose copy takes longer does not relieve a saturated partition in time. */
    public static final long MAX_SMALL_LOAD_MILLIS = 30;

    /** In ascending order of the time until the copy can serve. */
    public enum CopyState {
        /** A sealed source, a migration's target with a loaded book, or a takeover in progress. */
        HANDOFF,
        STANDBY,
        LOADING_TARGET,
        LOADING_STANDBY,
        NONE;

        boolean isLoaded() {
            return this == HANDOFF || this == STANDBY;
        }

        boolean isStandby() {
            return this == STANDBY || this == LOADING_STANDBY;
        }
    }

    boolean isLarge() {
        return loadMillis > MAX_SMALL_LOAD_MILLIS;
    }

    CopyState getCopyState(PlannedPartition partition) {
        return copies.getOrDefault(partition.getId(), CopyState.NONE);
    }
}
