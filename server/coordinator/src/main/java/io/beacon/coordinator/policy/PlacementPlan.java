package io.beacon.coordinator.policy;

import io.beacon.coordinator.policy.PairLoad.CopyState;
import io.beacon.coordinator.policy.PlacementCost.Role;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses partitions by {@link PlacementCost} for one round of migrations, takeovers or standbys. Each choice updates the
 * planned partitions, so that later ones see its effect.
 */
public final class PlacementPlan {
    /** The time over which a target's cost is weighed against the owner's cost during the copy. */
    private static final double HORIZON_MILLIS = 1_000;
    /** A pair whose copy takes longer does not relieve a saturated partition in time. */
    static final long RELIEF_MILLIS = 30;

    final Map<Integer, PairLoad> pairs = new LinkedHashMap<>();
    final Map<Integer, PlannedPartition> partitions = new LinkedHashMap<>();
    final PlacementCost costs;
    /** Sorted when first needed. */
    private List<PairLoad> pairsByDescendingSize = List.of();

    public PlacementPlan(PolicySettings settings, List<PartitionLoad> partitionLoads, List<PairLoad> pairLoads) {
        costs = new PlacementCost(settings, partitionLoads);
        partitionLoads.forEach(load -> partitions.put(load.partitionId(), new PlannedPartition(load)));
        for (PairLoad pair : pairLoads) {
            pairs.put(pair.pairId(), pair);
            PlannedPartition owner = findOwner(pair);
            PlannedPartition target = partitions.get(pair.targetPartitionId());
            if (owner != null) {
                owner.addPair(pair);
                owner.ownsHotPair |= pair.state().isHot();
            }
            if (target != null && target != owner) {
                movePair(pair, target);
            }
            pair.copies().forEach((partitionId, state) -> {
                PlannedPartition host = partitions.get(partitionId);
                if (host != null && host != target && state.isStandby()) {
                    host.addStandby(pair);
                }
            });
        }
    }

    /**
     * Returns the partition that takes the pair over, or -1. The pair is not trading, so the time until a partition can
     * serve comes before its cost. With isolated, the number of pairs that a crash there would stop does too.
     */
    public int assignSuccessor(int pairId, boolean isolated, IntPredicate filter) {
        PairLoad pair = getPair(pairId);
        PlannedPartition target = findBest(
                pair,
                partition -> filter.test(partition.getId()),
                Comparator.comparingLong((PlannedPartition partition) -> partition.reported.suspicionNanos())
                        .thenComparing(pair::getCopyState)
                        .thenComparing(partition -> partition.reported.draining())
                        .thenComparingInt(partition -> isolated ? partition.pairs.size() : 0)
                        .thenComparing(orderByCost(pair, Role.getOwnerRole(pair))));
        if (target == null) {
            return -1;
        }
        movePair(pair, target);
        return target.getId();
    }

    /**
     * Returns the partition for a new standby, or -1 if there is none or it would not be clearly better than the standby on
     * currentPartitionId, which may be -1.
     */
    public int assignStandby(int pairId, int currentPartitionId, int maxStandbyCount, IntPredicate filter) {
        PairLoad pair = getPair(pairId);
        double currentCost = computeStandbyCost(pairId, currentPartitionId);
        if (currentCost <= costs.getMinStandbyCost() * PlacementCost.HYSTERESIS_FACTOR) {
            return -1;
        }
        PlannedPartition host = findTarget(
                pair,
                Role.STANDBY,
                partition -> pair.getCopyState(partition) == CopyState.NONE
                        && (pair.isLarge() ? partition.largeStandbyCount : partition.standbyCount) < maxStandbyCount
                        && !partition.getThroughput().overloaded()
                        && filter.test(partition.getId())
                        && computeCost(pair, Role.STANDBY, partition) * PlacementCost.HYSTERESIS_FACTOR < currentCost
                        && partition.availableBytes - pair.requiredBytes() >= getReservedBytes(pair, partition));
        if (host == null) {
            return -1;
        }
        host.addStandby(pair);
        return host.getId();
    }

    public boolean isLarge(int pairId) {
        return getPair(pairId).isLarge();
    }

    /** Returns whether a small pair's standby must leave, because those of large pairs have filled its partition. */
    public boolean tryEvictStandby(int pairId, int partitionId, int maxStandbyCount) {
        PlannedPartition host = partitions.get(partitionId);
        if (host == null || host.standbyCount <= maxStandbyCount || isLarge(pairId)) {
            return false;
        }
        host.standbyCount--;
        return true;
    }

    /** Returns infinity if the partition is not running, is draining, or needs the standby's time or memory for owners. */
    public double computeStandbyCost(int pairId, int partitionId) {
        PairLoad pair = getPair(pairId);
        PlannedPartition host = partitions.get(partitionId);
        if (host == null || host.reported.draining()) {
            return Double.POSITIVE_INFINITY;
        }
        boolean needsTime = host.getThroughput().overloaded()
                && host.demand > 0
                && (double) (host.demand + pair.demand()) > host.demand * PlacementCost.HYSTERESIS_FACTOR;
        boolean needsMemory = host.reported.availableBytes() * PlacementCost.HYSTERESIS_FACTOR
                < (double) getReservedBytes(pair, host);
        return needsTime || needsMemory ? Double.POSITIVE_INFINITY : computeCost(pair, Role.STANDBY, host);
    }

    PairLoad getPair(int pairId) {
        return Objects.requireNonNull(pairs.get(pairId));
    }

    @Nullable
    PlannedPartition findOwner(PairLoad pair) {
        return partitions.get(pair.ownerPartitionId());
    }

    double computeCost(PairLoad pair, Role role, PlannedPartition partition) {
        return costs.computeCost(pair, role, partition, findOwner(pair));
    }

    /** Returns the partition with the lowest cost that passes the filter, other than the owner, draining and suspected ones. */
    @Nullable
    PlannedPartition findTarget(PairLoad pair, Role role, Predicate<PlannedPartition> filter) {
        return findBest(
                pair,
                partition -> partition.getId() != pair.ownerPartitionId()
                        && !partition.reported.draining()
                        && partition.reported.suspicionNanos() == 0
                        && filter.test(partition),
                orderByCost(pair, role));
    }

    void movePair(PairLoad pair, PlannedPartition target) {
        PlannedPartition owner = findOwner(pair);
        if (owner != null) {
            owner.removePair(pair, owner.getThroughput().saturated() && getCopyMillis(pair, target) > RELIEF_MILLIS);
        }
        target.addArrivingPair(pair);
    }

    private @Nullable PlannedPartition findBest(
            PairLoad pair, Predicate<PlannedPartition> filter, Comparator<PlannedPartition> order) {
        return partitions.values().stream()
                .filter(partition -> partition.canHost(pair) && filter.test(partition))
                .min(order)
                .orElse(null);
    }

    /** One thread loads all pairs of a partition, so arrivals are spread at equal cost and similar delay. */
    private Comparator<PlannedPartition> orderByCost(PairLoad pair, Role role) {
        return Comparator.comparingDouble((PlannedPartition partition) -> computeMeanCost(pair, role, partition))
                .thenComparingLong(
                        partition -> Math.round(partition.getThroughput().delayedFraction() * 10))
                .thenComparingInt(partition ->
                        role == Role.STANDBY ? partition.standbyCountsByOwnerId.get(pair.ownerPartitionId()) : 0)
                .thenComparingInt(partition -> role == Role.STANDBY ? partition.standbyCount : partition.arrivingCount)
                .thenComparingLong(partition -> partition.demand + partition.standbyDemand);
    }

    /** Returns the mean cost of a move over the copy, which the pair spends on its owner, and the time after it. */
    private double computeMeanCost(PairLoad pair, Role role, PlannedPartition target) {
        double cost = computeCost(pair, role, target);
        PlannedPartition owner = findOwner(pair);
        if (owner == null || role == Role.STANDBY) {
            return cost;
        }
        long copyMillis = getCopyMillis(pair, target);
        double ownerExcessCost = Math.max(0, computeCost(pair, role, owner) - cost);
        return cost + ownerExcessCost * copyMillis / (copyMillis + HORIZON_MILLIS);
    }

    private static long getCopyMillis(PairLoad pair, PlannedPartition target) {
        return pair.getCopyState(target).isLoaded() ? 0 : pair.loadMillis();
    }

    /** Returns the memory that a standby of pair must leave on host, so that any other pair can still move there. */
    private long getReservedBytes(PairLoad pair, PlannedPartition host) {
        if (pairsByDescendingSize.isEmpty()) {
            pairsByDescendingSize = pairs.values().stream()
                    .sorted(Comparator.comparingLong(PairLoad::requiredBytes).reversed())
                    .toList();
        }
        for (PairLoad other : pairsByDescendingSize) {
            if (other.pairId() != pair.pairId()
                    && other.ownerPartitionId() != host.getId()
                    && other.getCopyState(host) == CopyState.NONE) {
                return other.requiredBytes();
            }
        }
        return 0;
    }
}
