package io.beacon.coordinator.policy;

import io.beacon.coordinator.health.MemberHealth;

/**
 * The policy's input for one running partition.
 *
 * @param readyNanos for how long the partition has been ready and reachable by the gateways, or -1 if it is not
 * @param suspicionNanos for how much longer the partition is suspected of being unable to load or commit, or 0
 * @param responseTimeNanos the mean round trip of the coordinator's recent pings
 * @param availableBytes the part of its memory budget that is not charged to a copy; negative if a takeover needs more
 * @param ownerAvailableBytes the same without standbys, which yield to an incoming owner
 */
public record PartitionLoad(
        int partitionId,
        String host,
        String zone,
        boolean spare,
        boolean draining,
        MemberHealth.State health,
        long readyNanos,
        long suspicionNanos,
        long responseTimeNanos,
        long availableBytes,
        long ownerAvailableBytes,
        Occupancy occupancy,
        Throughput throughput) {
    /** The gateways report a partition as unresponsive after this time. */
    public static final long MIN_SLOW_RESPONSE_NANOS = 20_000_000;

    /**
     * The totals of the pairs that the partition owns, and the number of its standbys.
     *
     * @param largestSurgeDemand the highest demand of a surging pair that is not pinned, or 0
     * @param headroomBytes the largest pair's reserve for a snapshot, which ownerAvailableBytes excludes
     */
    public record Occupancy(
            int pairCount,
            int hotPairCount,
            int standbyCount,
            long demand,
            long expectedDemand,
            long largestSurgeDemand,
            long largestPairBytes,
            long headroomBytes) {}

    /**
     * What {@link OverloadDetector} has measured. A speed is work per second of matching time.
     *
     * @param peakSpeed the highest recent speed, or 0
     * @param saturatedSpeed the speed in the latest saturation
     * @param saturatedCapacity the work served per second in the latest saturation
     * @param delayedFraction the part of the last seconds in which it had the delay of an overload
     * @param overloaded whether the partition is saturated, or has been above the contention utilization for some time
     * @param overloadedNanos for how long it has been above the contention utilization
     */
    public record Throughput(
            double peakSpeed,
            double saturatedSpeed,
            double saturatedCapacity,
            double delayedFraction,
            boolean saturated,
            boolean overloaded,
            long overloadedNanos) {
        private static final double MAX_DELAYED_FRACTION = 0.3;

        boolean hasLastingDelay() {
            return delayedFraction > MAX_DELAYED_FRACTION;
        }
    }
}
