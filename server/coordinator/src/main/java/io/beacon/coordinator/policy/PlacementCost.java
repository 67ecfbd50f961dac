package io.beacon.coordinator.policy;

import io.beacon.coordinator.policy.PartitionLoad.Throughput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cost of a pair on a partition: the queue length that the partition would then have, multiplied by the
 * pair's preference for that kind of partition. See docs/migration-policy.md.
 */
final class PlacementCost {
    /** What a pair needs from its partition. */
    enum Role {
        /** An owner that should compete with as little demand as possible, preferably on a spare. */
        DEDICATED_OWNER,
        /** An owner that any uncontended partition serves equally well, preferably its home. */
        SHARED_OWNER;

        static Role getOwnerRole(PairLoad pair) {
            return pair.state().isHot() ? DEDICATED_OWNER : SHARED_OWNER;
        }
    }

    /** A pair moves only if that lowers its cost by more than this factor. */
    static final double HYSTERESIS_FACTOR = 1.2;

    private static final double SECOND_CHOICE_FACTOR = 1.3;
    private static final double THIRD_CHOICE_FACTOR = 1.7;
    /** Counts a target's demand higher than the source's, so that noise in two similar demands starts no move. */
    private static final double TARGET_DEMAND_FACTOR = 1.25;
    /** Speeds within this factor count as equal, because they also depend on the books and the commands. */
    private static final double SPEED_TOLERANCE_FACTOR = 2;
    /** Above this utilization the queue length continues along its tangent, so that overloads are comparable. */
    private static final double MAX_QUEUE_UTILIZATION = 0.9;

    /** The cluster's highest speed, which bounds every capacity. */
    private final double referenceSpeed;
    /** The queue length up to which a shared owner or a standby is indifferent. */
    private final double acceptedQueueLength;

    PlacementCost(PolicySettings settings, List<PartitionLoad> partitions) {
        double peakSpeed = partitions.stream()
                .mapToDouble(partition -> partition.throughput().peakSpeed())
                .max()
                .orElse(0);
        referenceSpeed = peakSpeed > 0 ? peakSpeed : OverloadDetector.MAX_SPEED;
        acceptedQueueLength =
                computeQueueLength(settings.contentionUtilization()) / (HYSTERESIS_FACTOR * SECOND_CHOICE_FACTOR);
    }

    /** owner is null if the pair has no working owner. */
    double computeCost(PairLoad pair, Role role, PlannedPartition partition, @Nullable PlannedPartition owner) {
        // Standbys do not count against an owner, because they yield to it.
        double competingDemand = partition == owner
                ? (double) partition.demand - pair.demand()
                : TARGET_DEMAND_FACTOR * partition.expectedDemand;
        double queueLength =
                computeQueueLength((competingDemand + pair.demand()) / estimateCapacity(role, partition, owner));
        return (role == Role.DEDICATED_OWNER ? queueLength : Math.max(queueLength, acceptedQueueLength))
                * getPreferenceFactor(pair, role, partition);
    }

    double estimateCapacity(PlannedPartition partition) {
        return estimateCapacity(Role.SHARED_OWNER, partition, null);
    }

    /**
     * A partition that was never saturated has only an upper bound, and would look better than one that was measured. A
     * pair that leaves an overloaded owner therefore expects that owner's capacity, scaled by the ratio of the speeds.
     */
    private double estimateCapacity(Role role, PlannedPartition partition, @Nullable PlannedPartition owner) {
        Throughput throughput = partition.getThroughput();
        double fullSpeedCapacity = owner != null && owner.getThroughput().overloaded()
                ? Math.min(referenceSpeed, owner.getThroughput().saturatedCapacity() / getRelativeSpeed(owner))
                : referenceSpeed;
        double capacity = fullSpeedCapacity * getRelativeSpeed(partition);
        return role == Role.DEDICATED_OWNER && !throughput.overloaded()
                ? capacity
                : Math.min(capacity, throughput.saturatedCapacity());
    }

    private double getRelativeSpeed(PlannedPartition partition) {
        return Math.min(1, SPEED_TOLERANCE_FACTOR * partition.getThroughput().saturatedSpeed() / referenceSpeed);
    }

    /** The mean length of an M/M/1 queue. At a low utilization, ratios of it do not depend on the capacity. */
    private static double computeQueueLength(double utilization) {
        double bounded = Math.min(utilization, MAX_QUEUE_UTILIZATION);
        return bounded / (1 - bounded) + (utilization - bounded) / ((1 - bounded) * (1 - bounded));
    }

    private static double getPreferenceFactor(PairLoad pair, Role role, PlannedPartition partition) {
        boolean spare = partition.reported.spare();
        if (role == Role.DEDICATED_OWNER) {
            return spare ? 1 : HYSTERESIS_FACTOR;
        }
        if (partition.getId() == pair.homePartitionId()) {
            return 1;
        }
        return spare ? THIRD_CHOICE_FACTOR : SECOND_CHOICE_FACTOR;
    }
}
