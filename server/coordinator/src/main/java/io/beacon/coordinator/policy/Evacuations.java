package io.beacon.coordinator.policy;

import io.beacon.coordinator.policy.MoveBudget.Priority;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The pairs that have left each slow or paused partition. One token pays for all of their moves, and for their returns. */
public final class Evacuations {
    private final MoveBudget budget;
    /** Has an entry from a partition's first move until it is no longer slow or paused. */
    private final Map<Integer, Set<Integer>> movedPairIdsByPartitionId = new HashMap<>();

    private final Set<Integer> returningPairIds = new HashSet<>();

    public Evacuations(MoveBudget budget) {
        this.budget = budget;
    }

    /** Returns whether the partition's evacuation has begun, or the budget has a token for it. */
    public boolean canMovePair(int partitionId, Priority priority) {
        return movedPairIdsByPartitionId.containsKey(partitionId) || budget.countAvailableMoves(priority) > 0;
    }

    /** Requires {@link #canMovePair}. A pair that leaves its home partition returns after the recovery. */
    public void recordMove(int partitionId, Priority priority, int pairId, boolean leavesHome) {
        if (!movedPairIdsByPartitionId.containsKey(partitionId)) {
            var unused = budget.tryAcquireMove(priority);
        }
        movedPairIdsByPartitionId
                .computeIfAbsent(partitionId, key -> new HashSet<>())
                .add(pairId);
        if (leavesHome) {
            returningPairIds.add(pairId);
        }
    }

    /** A killed process looks paused until the kernel has closed its sockets. Its moves were necessary, so they cost no token. */
    public void endEvacuation(int partitionId, boolean failed) {
        Set<Integer> movedPairIds = movedPairIdsByPartitionId.remove(partitionId);
        if (failed && movedPairIds != null) {
            budget.refundMove();
            returningPairIds.removeAll(movedPairIds);
        }
    }

    /** Returns the number of pairs that have been ordered to leave the partition in its current evacuation. */
    public int countMovedPairs(int partitionId) {
        return movedPairIdsByPartitionId.getOrDefault(partitionId, Set.of()).size();
    }

    /** Returns whether the pair's return to its home partition is paid for. */
    public boolean isReturning(int pairId) {
        return returningPairIds.contains(pairId);
    }

    /** Call when the pair has returned, or has moved for another reason. */
    void endReturn(int pairId) {
        returningPairIds.remove(pairId);
    }
}
