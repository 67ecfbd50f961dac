package io.beacon.coordinator.policy;

import io.beacon.coordinator.policy.PlacementCost.Role;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses partitions by {@link PlacementCost} for one round of migrations, takeovers or standbys. Each choice updates the
 * planned partitions, so that later ones see its effect. It takes time in proportion to the partitions, not to their pairs.
 */
public final class PlacementPlan {
    /** The time over which a target's cost is weighed against the owner's cost during the copy. */
    private static final double HORIZON_MILLIS = 1_000;

    final Map<Integer, PlannedPartition> partitions = new LinkedHashMap<>();
    final PlacementCost costs;

    private final Int2ObjectHashMap<PairLoad> pairs = new Int2ObjectHashMap<>();
    private final IntFunction<PairLoad> pairSource;

    /** pairSource is called once for each pairId that the round uses. */
    public PlacementPlan(
            PolicySettings settings, List<PartitionLoad> partitionLoads, IntFunction<PairLoad> pairSource) {
        this.pairSource = pairSource;
        costs = new PlacementCost(settings, partitionLoads);
        partitionLoads.forEach(load -> partitions.put(load.partitionId(), new PlannedPartition(load)));
    }

    /** Counts the pair on the target of its active migration or takeover, if it has one. */
    public void addActiveMove(int pairId) {
        PairLoad pair = getPair(pairId);
        PlannedPartition target = partitions.get(pair.targetPartitionId());
        if (target != null && target != findOwner(pair)) {
            movePair(pair, target);
        }
    }

    /**
     * Returns the partition that takes the pair over, or -1. The pair is not trading, so the time until a partition can
     * serve comes before its cost. With isolated, the number of pairs that a crash there would stop does too.
     */
    public int assignSuccessor(int pairId, boolean isolated, IntPredicate filter) {
        PairLoad pair = getPair(pairId);
        // The replay of a large book would delay the other pairs of its partition, and a spare has touched memory for
        // it.
        Role role = pair.isLarge() ? Role.DEDICATED_OWNER : Role.getOwnerRole(pair);
        PlannedPartition target = findBest(
                pair,
                partition -> filter.test(partition.getId()),
                Comparator.comparingLong((PlannedPartition partition) -> partition.reported.suspicionNanos())
                        .thenComparing(pair::getCopyState)
                        .thenComparing(partition -> partition.reported.draining())
                        .thenComparingInt(partition -> isolated ? partition.pairCount : 0)
                        .thenComparing(partition -> !partition.isHealthy())
                        .thenComparing(partition -> !pair.isLarge() && partition.isReservedAgainst(pair))
                        .thenComparing(orderByCost(pair, role)));
        if (target == null) {
            return -1;
        }
        movePair(pair, target);
        return target.getId();
    }

    public PairLoad getPair(int pairId) {
        return pairs.computeIfAbsent(pairId, pairSource);
    }

    @Nullable
    PlannedPartition findOwner(PairLoad pair) {
        return partitions.get(pair.ownerPartitionId());
    }

    double computeCost(PairLoad pair, PlannedPartition partition) {
        return computeCost(pair, Role.getOwnerRole(pair), partition);
    }

    private double computeCost(PairLoad pair, Role role, PlannedPartition partition) {
        return costs.computeCost(pair, role, partition, findOwner(pair));
    }

    @Nullable
    PlannedPartition findTarget(PairLoad pair, Predicate<PlannedPartition> filter) {
        return findTarget(pair, Role.getOwnerRole(pair), filter);
    }

    /** Returns the partition with the lowest cost that passes the filter, other than the owner, draining and suspected ones. */
    @Nullable
    PlannedPartition findTarget(PairLoad pair, Role role, Predicate<PlannedPartition> filter) {
        return findBest(
                pair,
                partition -> partition.getId() != pair.ownerPartitionId()
                        && partition.acceptsMoves()
                        && filter.test(partition),
                orderByCost(pair, role));
    }

    void movePair(PairLoad pair, PlannedPartition target) {
        PlannedPartition owner = findOwner(pair);
        if (owner != null) {
            owner.removePair(pair);
        }
        target.addArrivingPair(pair);
    }

    @Nullable
    PlannedPartition findBest(PairLoad pair, Predicate<PlannedPartition> filter, Comparator<PlannedPartition> order) {
        return partitions.values().stream()
                .filter(partition -> partition.canHost(pair) && filter.test(partition))
                .min(order)
                .orElse(null);
    }

    /** One thread loads all pairs of a partition, so arrivals are spread at equal cost and similar delay. */
    private Comparator<PlannedPartition> orderByCost(PairLoad pair, Role role) {
        return Comparator.comparingDouble((PlannedPartition partition) -> computeMeanCost(pair, role, partition))
                .thenComparingLong(PlannedPartition::getDelayLevel)
                .thenComparingInt(partition -> partition.arrivingCount)
                .thenComparingLong(partition -> partition.demand);
    }

    /** Returns the mean cost of a move over the copy, which the pair spends on its owner, and the time after it. */
    private double computeMeanCost(PairLoad pair, Role role, PlannedPartition target) {
        double cost = computeCost(pair, role, target);
        PlannedPartition owner = findOwner(pair);
        if (owner == null) {
            return cost;
        }
        long copyMillis = pair.getCopyState(target).isLoaded() ? 0 : pair.loadMillis();
        double ownerExcessCost = Math.max(0, computeCost(pair, role, owner) - cost);
        return cost + ownerExcessCost * copyMillis / (copyMillis + HORIZON_MILLIS);
    }
}
