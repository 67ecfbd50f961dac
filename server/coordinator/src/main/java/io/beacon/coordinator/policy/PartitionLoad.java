package io.beacon.coordinator.policy;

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
        boolean spare,
        boolean draining,
        long readyNanos,
        long suspicionNanos,
        long responseTimeNanos,
        long availableBytes,
        long ownerAvailableBytes,
        Throughput throughput) {
    /** The gateways report a partition as unresponsive after this time. */
    public static final long MIN_SLOW_RESPONSE_NANOS = 20_000_000;

    /**
     * What {@link OverloadDetector} has measured. A speed is work per second of matching time.
     *
     * @param peakSpeed the highest recent speed, or 0
     * @param saturatedSpeed the speed in the latest saturation
     * @param saturatedCapacity the work served per second in the latest saturation
     * @param delayedFraction the part of the last seconds in which it had the delay of an overload
     * @param contended whether the partition has been saturated, or above the contention utilization, for some time
     */
    public record Throughput(
            double peakSpeed,
            double saturatedSpeed,
            double saturatedCapacity,
            double delayedFraction,
            boolean saturated,
            boolean contended) {
        public boolean overloaded() {
            return saturated || contended;
        }
    }
}
