package io.beacon.coordinator.policy;

import java.util.List;

/**
 * The policy's input for one pair that has an owner.
 *
 * @param targetPartitionId the target of the pair's active migration, the owner itself while the pair is still
 *     arriving there, or -1
 * @param copyPartitionIds the other partitions that hold a copy of the pair
 * @param pinned whether an operator put the pair on its owner, where it must stay
 * @param load the part of the owner's utilization that is attributed to the pair
 */
public record PairLoad(
        int pairId,
        int ownerPartitionId,
        int homePartitionId,
        int targetPartitionId,
        List<Integer> copyPartitionIds,
        boolean pinned,
        SurgeDetector.State state,
        double commandsPerSecond,
        double thresholdPerSecond,
        double load,
        long coolNanos) {}
