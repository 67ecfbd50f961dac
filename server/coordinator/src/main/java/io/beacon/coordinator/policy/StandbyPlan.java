package io.beacon.coordinator.policy;

import io.beacon.coordinator.policy.PairLoad.CopyState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Chooses the partitions of standbys for one round. A standby moves only to a partition of a better rank. Ranks do not
 * depend on utilizations or on the other standbys, so no fluctuation moves one, and no move causes another.
 */
public final class StandbyPlan {
    /** The rank of a partition that is not running, is draining, or needs the standby's time or memory for owners. */
    public static final int UNUSABLE_RANK = Integer.MAX_VALUE;

    /** The standbys of one partition. */
    private static final class Standbys {
        final Int2IntCounterMap countsByOwnerId = new Int2IntCounterMap(0);
        int largeCount;
    }

    private final PlacementPlan plan;
    private final List<PairLoad> largestPairs;
    private final Map<Integer, Standbys> standbysByPartitionId = new HashMap<>();
    private final int maxStandbyCount;

    /** followedPairs are those that have a standby. largestPairs has the largest few of each partition. */
    public StandbyPlan(
            PlacementPlan plan, List<PairLoad> followedPairs, List<PairLoad> largestPairs, int maxStandbyCount) {
        this.plan = plan;
        this.maxStandbyCount = maxStandbyCount;
        this.largestPairs = largestPairs.stream()
                .sorted(Comparator.comparingLong(PairLoad::requiredBytes).reversed())
                .toList();
        for (PairLoad pair : followedPairs) {
            pair.copies().forEach((partitionId, state) -> {
                PlannedPartition host = plan.partitions.get(partitionId);
                if (host != null && partitionId != pair.targetPartitionId() && state.isStandby()) {
                    recordStandby(pair, host);
                }
            });
        }
    }

    /** Returns the partition for a new standby, or -1 if none has a better rank than currentPartitionId, which may be -1. */
    public int assignStandby(int pairId, int currentPartitionId, IntPredicate filter) {
        PairLoad pair = plan.getPair(pairId);
        int currentRank = computeRank(pairId, currentPartitionId);
        PlannedPartition host = currentRank == 0
                ? null
                : plan.findBest(
                        pair,
                        partition -> hasRoom(pair, partition)
                                && filter.test(partition.getId())
                                && computeRank(pair, partition) < currentRank,
                        Comparator.comparingInt((PlannedPartition partition) -> computeRank(pair, partition))
                                .thenComparingLong(PlannedPartition::getDelayLevel)
                                .thenComparingInt(partition ->
                                        getStandbys(partition).countsByOwnerId.get(pair.ownerPartitionId()))
                                .thenComparingInt(partition -> partition.standbyCount)
                                .thenComparingLong(partition -> partition.demand));
        if (host == null) {
            return -1;
        }
        host.standbyCount++;
        recordStandby(pair, host);
        return host.getId();
    }

    public boolean isLarge(int pairId) {
        return plan.getPair(pairId).isLarge();
    }

    /** Returns whether a small pair's standby must leave, because those of large pairs have filled its partition. */
    public boolean tryEvictStandby(int pairId, int partitionId) {
        PlannedPartition host = plan.partitions.get(partitionId);
        if (host == null || host.standbyCount <= maxStandbyCount || isLarge(pairId)) {
            return false;
        }
        host.standbyCount--;
        return true;
    }

    /** Returns the rank of a partition that has the pair's standby. The best is 0. */
    public int computeRank(int pairId, int partitionId) {
        PairLoad pair = plan.getPair(pairId);
        PlannedPartition host = plan.partitions.get(partitionId);
        if (host == null || host.reported.draining()) {
            return UNUSABLE_RANK;
        }
        boolean needsTime = host.getThroughput().overloaded()
                && host.demand > 0
                && (double) (host.demand + pair.demand()) > host.demand * PlacementCost.HYSTERESIS_FACTOR;
        boolean needsMemory = host.reported.availableBytes() * PlacementCost.HYSTERESIS_FACTOR
                < (double) getReservedBytes(pair, host);
        return needsTime || needsMemory ? UNUSABLE_RANK : computeRank(pair, host);
    }

    /** A large pair's standby belongs where the pair would move next, and the others on shared partitions. */
    private int computeRank(PairLoad pair, PlannedPartition host) {
        PlannedPartition owner = plan.findOwner(pair);
        boolean nextOwner = (owner != null && owner.reported.spare()) != host.reported.spare()
                && host.hotPairCount == 0
                && !host.getThroughput().hasLastingDelay();
        boolean preferred = pair.isLarge() ? nextOwner : !host.reported.spare();
        boolean sameMachine = owner != null && owner.reported.host().equals(host.reported.host());
        return (sameMachine ? 2 : 0) + (preferred ? 0 : 1);
    }

    /** Small pairs that do not trade leave half of the standbys to those that do. */
    private boolean hasRoom(PairLoad pair, PlannedPartition host) {
        int maxCount = pair.isLarge() || pair.usualDemand() > 0 ? maxStandbyCount : (maxStandbyCount + 1) / 2;
        return (pair.isLarge() ? getStandbys(host).largeCount : host.standbyCount) < maxCount
                && host.getId() != pair.ownerPartitionId()
                && pair.getCopyState(host) == CopyState.NONE
                && host.acceptsMoves()
                && !host.getThroughput().overloaded()
                && host.availableBytes - pair.requiredBytes() >= getReservedBytes(pair, host);
    }

    private void recordStandby(PairLoad pair, PlannedPartition host) {
        Standbys standbys = getStandbys(host);
        standbys.countsByOwnerId.incrementAndGet(pair.ownerPartitionId());
        standbys.largeCount += pair.isLarge() ? 1 : 0;
        host.reserveMemory(pair);
    }

    private Standbys getStandbys(PlannedPartition host) {
        return standbysByPartitionId.computeIfAbsent(host.getId(), partitionId -> new Standbys());
    }

    /** Returns the memory that a standby of pair must leave on host, so that any other pair can still move there. */
    private long getReservedBytes(PairLoad pair, PlannedPartition host) {
        for (PairLoad other : largestPairs) {
            if (other.pairId() != pair.pairId()
                    && other.ownerPartitionId() != host.getId()
                    && other.getCopyState(host) == CopyState.NONE) {
                return other.requiredBytes();
            }
        }
        return 0;
    }
}
