package io.beacon.coordinator.policy;

import io.beacon.cluster.Zones;
import io.beacon.coordinator.policy.PairLoad.CopyState;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Chooses the partitions of standbys for one round. A standby moves only to a partition of a better rank. Ranks do not
 * depend on utilizations or on the other standbys, so no fluctuation moves one, and no move causes another.
 */
public final class StandbyPlan {
    /** The rank of a partition that is not running, is draining, or needs the standby's time or memory for owners. */
    public static final int UNUSABLE_RANK = Integer.MAX_VALUE;

    /** A rank is the sum of the penalties that apply. Each exceeds the sum of the later ones. */
    private static final int SAME_ZONE_PENALTY = 8;

    private static final int SAME_MACHINE_PENALTY = 4;
    private static final int PARTITION_KIND_PENALTY = 2;
    private static final int ZONE_BALANCE_PENALTY = 1;

    /** A pair that does not trade gets no standby on a partition that has this many. */
    private static final int MAX_STANDBY_COUNT_FOR_IDLE_PAIR = 32;

    /** The standbys of one partition. */
    public static final class StandbyCounts {
        private final Int2IntCounterMap countsByOwnerId = new Int2IntCounterMap(0);
        private int largeCount;

        public void addStandby(int ownerPartitionId, boolean large) {
            countsByOwnerId.incrementAndGet(ownerPartitionId);
            largeCount += large ? 1 : 0;
        }
    }

    private final PlacementPlan plan;
    private final List<PairLoad> largestPairs;
    private final IntFunction<StandbyCounts> countStandbys;
    private final Int2ObjectHashMap<StandbyCounts> countsByPartitionId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<String> preferredZonesByPairId = new Int2ObjectHashMap<>();
    private final int maxStandbyCount;
    private final long coolDownNanos;

    /**
     * Creates the plan of one round.
     *
     * @param loadingPairs those whose standby is loading
     * @param largestPairs the largest few of each partition
     * @param countStandbys is called only for a partition that may receive a standby
     * @param coolDownNanos how long a partition must be ready before standbys move there only to balance the zones
     */
    public StandbyPlan(
            PlacementPlan plan,
            List<PairLoad> loadingPairs,
            List<PairLoad> largestPairs,
            IntFunction<StandbyCounts> countStandbys,
            int maxStandbyCount,
            long coolDownNanos) {
        this.plan = plan;
        this.countStandbys = countStandbys;
        this.maxStandbyCount = maxStandbyCount;
        this.coolDownNanos = coolDownNanos;
        this.largestPairs = largestPairs.stream()
                .sorted(Comparator.comparingLong(PairLoad::requiredBytes).reversed())
                .toList();
        for (PairLoad pair : loadingPairs) {
            pair.copies().forEach((partitionId, state) -> {
                PlannedPartition host = plan.partitions.get(partitionId);
                if (host != null && partitionId != pair.targetPartitionId() && state.isStandby()) {
                    host.reserveMemory(pair);
                }
            });
        }
    }

    /** Returns the partition for a new standby, or -1 if none has a better rank than currentPartitionId, which may be -1. */
    public int chooseHost(int pairId, boolean trading, int currentPartitionId, IntPredicate filter) {
        PairLoad pair = plan.getPair(pairId);
        int currentRank = computeRank(pairId, currentPartitionId);
        PlannedPartition host = currentRank == 0
                ? null
                : plan.findBest(
                        pair,
                        partition -> hasRoom(pair, trading, partition)
                                && filter.test(partition.getId())
                                && isImprovement(computeRank(pair, partition), currentRank, partition),
                        Comparator.comparingInt((PlannedPartition partition) -> computeRank(pair, partition))
                                // If two large pairs surge, only one can move to a spare that has both standbys.
                                .thenComparingInt(partition -> pair.isLarge() && partition.reported.spare()
                                        ? getCounts(partition).largeCount
                                        : 0)
                                .thenComparingLong(PlannedPartition::getDelayLevel)
                                .thenComparingInt(partition ->
                                        getCounts(partition).countsByOwnerId.get(pair.ownerPartitionId()))
                                .thenComparingInt(partition -> partition.standbyCount)
                                .thenComparingLong(partition -> partition.demand));
        return host == null ? -1 : host.getId();
    }

    /** Lets the later choices of this round see a standby that was ordered. */
    public void addStandby(int pairId, int partitionId) {
        PairLoad pair = plan.getPair(pairId);
        PlannedPartition host = Objects.requireNonNull(plan.partitions.get(partitionId));
        host.standbyCount++;
        host.reserveMemory(pair);
        getCounts(host).addStandby(pair.ownerPartitionId(), pair.isLarge());
    }

    /** A zone that has just returned may fail again, so it receives no standby that is safe where it is. */
    private boolean isImprovement(int rank, int currentRank, PlannedPartition host) {
        return host.reported.readyNanos() >= coolDownNanos
                ? rank < currentRank
                : (rank | ZONE_BALANCE_PENALTY) < currentRank;
    }

    /** Returns the number of unfinished migrations and takeovers to the partition, including those that it has not reported. */
    public int getArrivingCount(int partitionId) {
        return Objects.requireNonNull(plan.partitions.get(partitionId)).arrivingCount;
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
                && (double) (host.demand + pair.demand()) > host.demand * PlacementCost.HYSTERESIS_FACTOR
                && (pair.isLarge() || !hasBusierLargeStandby(host, pair));
        boolean needsMemory = host.reported.availableBytes() * PlacementCost.HYSTERESIS_FACTOR
                < (double) getReservedBytes(pair, host);
        return needsTime || needsMemory ? UNUSABLE_RANK : computeRank(pair, host);
    }

    /** That standby leaves first, which may end the overload. */
    private boolean hasBusierLargeStandby(PlannedPartition host, PairLoad pair) {
        return largestPairs.stream()
                .anyMatch(other -> other.isLarge()
                        && other.demand() > pair.demand()
                        && other.getCopyState(host).isStandby());
    }

    /** A large pair's standby belongs where the pair would move next, and the others on shared partitions. */
    private int computeRank(PairLoad pair, PlannedPartition host) {
        PlannedPartition owner = plan.findOwner(pair);
        String zone = host.reported.zone();
        // A zone's loss may include the leader, and no hot pair leaves a shared partition before an election.
        boolean prefersSpare = pair.state().isHot() && !zone.equals(Zones.NO_ZONE);
        boolean ownerIsSpare = owner != null && owner.reported.spare();
        boolean nextOwner = (host.reported.spare() ? prefersSpare || !ownerIsSpare : ownerIsSpare)
                && host.hotPairCount == 0
                && host.isHealthy()
                && !host.getThroughput().hasLastingDelay();
        boolean preferred = pair.isLarge() ? nextOwner : !host.reported.spare();
        boolean sameMachine = owner != null && owner.reported.host().equals(host.reported.host());
        int rank = (sameMachine ? SAME_MACHINE_PENALTY : 0) + (preferred ? 0 : PARTITION_KIND_PENALTY);
        if (owner == null || zone.equals(Zones.NO_ZONE)) {
            return rank;
        }
        if (zone.equals(owner.reported.zone())) {
            return rank + SAME_ZONE_PENALTY;
        }
        boolean balanced = pair.isLarge()
                ? host.reported.spare() || !prefersSpare
                : zone.equals(preferredZonesByPairId.computeIfAbsent(
                        pair.pairId(), pairId -> choosePreferredZone(pair, owner)));
        return rank + (balanced ? 0 : ZONE_BALANCE_PENALTY);
    }

    /**
     * Returns the zone of the pair's home partition, to which a takeover should return it, or else that of a pseudorandom shared
     * partition. With rendezvous hashing, a partition that fails or returns changes the result only for its own share of the pairs.
     */
    private String choosePreferredZone(PairLoad pair, PlannedPartition owner) {
        return plan.partitions.values().stream()
                .map(partition -> partition.reported)
                .filter(partition -> !partition.spare()
                        && !partition.draining()
                        && !partition.zone().equals(owner.reported.zone()))
                .max(Comparator.comparingLong(partition -> partition.partitionId() == pair.homePartitionId()
                        ? Long.MAX_VALUE
                        : Hashing.hash(Hashing.compoundKey(pair.pairId(), partition.partitionId()))))
                .map(PartitionLoad::zone)
                .orElse(Zones.NO_ZONE);
    }

    /** Small pairs that do not trade leave at least half of the standbys to those that do. */
    private boolean hasRoom(PairLoad pair, boolean trading, PlannedPartition host) {
        int maxCount = pair.isLarge() || trading
                ? maxStandbyCount
                : Math.min(MAX_STANDBY_COUNT_FOR_IDLE_PAIR, maxStandbyCount - maxStandbyCount / 2);
        return (pair.isLarge() ? getCounts(host).largeCount : host.standbyCount) < maxCount
                && host.getId() != pair.ownerPartitionId()
                && pair.getCopyState(host) == CopyState.NONE
                && host.acceptsMoves()
                && (pair.isLarge() || !host.reported.spare() || host.hotPairCount == 0)
                && !host.getThroughput().overloaded()
                && host.availableBytes - pair.requiredBytes() >= getReservedBytes(pair, host);
    }

    private StandbyCounts getCounts(PlannedPartition host) {
        return countsByPartitionId.computeIfAbsent(host.getId(), countStandbys);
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
