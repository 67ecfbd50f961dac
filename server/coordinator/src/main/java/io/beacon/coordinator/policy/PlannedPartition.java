package io.beacon.coordinator.policy;

import io.beacon.coordinator.health.MemberHealth;

/** A partition as it will be after the active migrations and takeovers, and those decided so far. */
final class PlannedPartition {
    final PartitionLoad reported;
    int pairCount;
    int hotPairCount;
    int standbyCount;
    int arrivingCount;
    int leavingCount;
    long demand;
    long expectedDemand;
    long availableBytes;
    private long ownerAvailableBytes;
    private long largestPairBytes;
    private long headroomBytes;

    PlannedPartition(PartitionLoad reported) {
        this.reported = reported;
        availableBytes = reported.availableBytes();
        ownerAvailableBytes = reported.ownerAvailableBytes();
        PartitionLoad.Occupancy occupancy = reported.occupancy();
        pairCount = occupancy.pairCount();
        hotPairCount = occupancy.hotPairCount();
        standbyCount = occupancy.standbyCount();
        demand = occupancy.demand();
        expectedDemand = occupancy.expectedDemand();
        largestPairBytes = occupancy.largestPairBytes();
        headroomBytes = occupancy.headroomBytes();
    }

    int getId() {
        return reported.partitionId();
    }

    PartitionLoad.Throughput getThroughput() {
        return reported.throughput();
    }

    /** Partitions with similar delays have the same level. */
    long getDelayLevel() {
        return Math.round(getThroughput().delayedFraction() * 10);
    }

    /** Returns false if the partition receives only takeovers that no other can. */
    boolean acceptsMoves() {
        return !reported.draining() && reported.suspicionNanos() == 0 && isHealthy();
    }

    boolean isHealthy() {
        return reported.health() == MemberHealth.State.HEALTHY;
    }

    /** Returns whether its pairs leave because it is slow. A drain moves them in any case. */
    boolean isEvacuating() {
        return reported.health() == MemberHealth.State.DELAYING && !reported.draining();
    }

    /** Returns whether this spare has a hot pair or awaits one, with which pair would compete. */
    boolean isReservedAgainst(PairLoad pair) {
        return reported.spare()
                && !pair.state().isHot()
                && (hotPairCount > 0
                        || (standbyCount > 0 && !pair.getCopyState(this).isLoaded()));
    }

    void addArrivingPair(PairLoad pair) {
        countPair(pair, 1);
        arrivingCount++;
        largestPairBytes = Math.max(largestPairBytes, pair.sizeBytes());
        headroomBytes = Math.max(headroomBytes, pair.requiredBytes() - pair.sizeBytes());
        if (pair.getCopyState(this) != PairLoad.CopyState.HANDOFF) {
            ownerAvailableBytes -= pair.requiredBytes();
        }
        reserveMemory(pair);
    }

    void removePair(PairLoad pair) {
        countPair(pair, -1);
        leavingCount++;
    }

    private void countPair(PairLoad pair, int sign) {
        pairCount += sign;
        hotPairCount += pair.state().isHot() ? sign : 0;
        demand += sign * pair.demand();
        expectedDemand += sign * pair.expectedDemand();
    }

    /** Returns whether the partition is ready, and has a copy of the pair or the memory for one. */
    boolean canHost(PairLoad pair) {
        return reported.readyNanos() >= 0
                && (pair.getCopyState(this).isLoaded()
                        || pair.allowedPartitionIds().test(getId()))
                && hasMemoryFor(pair);
    }

    /** The partition drops a standby once an arriving pair needs its memory. */
    private boolean hasMemoryFor(PairLoad pair) {
        return switch (pair.getCopyState(this)) {
            case NONE -> pair.requiredBytes() <= Math.max(ownerAvailableBytes, 0);
            case STANDBY, LOADING_STANDBY -> availableBytes >= 0 || pair.sizeBytes() <= ownerAvailableBytes;
            case HANDOFF, LOADING_TARGET -> true;
        };
    }

    /** Returns how much memory remains until the largest pair here reaches its share and refuses orders, after the arrival of a pair of addedPairBytes. */
    long computeGrowthBytes(long addedPairBytes) {
        return ownerAvailableBytes + headroomBytes - addedPairBytes - Math.max(largestPairBytes, addedPairBytes);
    }

    /** Returns whether pair, which this partition owns, refuses orders for lack of this partition's memory. */
    boolean lacksMemoryFor(PairLoad pair) {
        return pair.outOfMemory() && computeGrowthBytes(0) < 0;
    }

    /** The report may not include all of a copy that is still loading. */
    void reserveMemory(PairLoad pair) {
        if (!pair.getCopyState(this).isLoaded()) {
            availableBytes -= pair.requiredBytes();
        }
    }
}
