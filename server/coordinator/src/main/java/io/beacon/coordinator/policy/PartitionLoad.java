package io.beacon.coordinator.policy;

/**
 * The policy's input for one running partition.
 *
 * @param readyNanos for how long the partition has been ready, or -1 if it is not
 * @param overloadNanos see {@link OverloadDetector#getOverloadNanos}
 */
public record PartitionLoad(
        int partitionId,
        boolean spare,
        boolean draining,
        long readyNanos,
        double utilization,
        long queueDelayNanos,
        long overloadNanos) {}
