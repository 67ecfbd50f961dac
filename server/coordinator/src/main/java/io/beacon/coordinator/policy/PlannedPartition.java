package io.beacon.coordinator.policy;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/** A partition as it will be after the active migrations and takeovers, and those decided so far. */
final class PlannedPartition {
    final PartitionLoad reported;
    final List<PairLoad> pairs = new ArrayList<>();
    final Int2IntCounterMap standbyCountsByOwnerId = new Int2IntCounterMap(0);
    long demand;
    long expectedDemand;
    long availableBytes;
    private long ownerAvailableBytes;
    private long largestPairBytes;
    long standbyDemand;
    int standbyCount;
    int largeStandbyCount;
    int arrivingCount;
    int leavingCount;

    /** The largest pair's reserve for a snapshot. ownerAvailableBytes excludes it, but it does not lower a book's limit. */
    private long headroomBytes;

    /** Also true while that pair is leaving. */
    boolean ownsHotPair;

    PlannedPartition(PartitionLoad reported) {
        this.reported = reported;
        availableBytes = reported.availableBytes();
        ownerAvailableBytes = reported.ownerAvailableBytes();
    }

    int getId() {
        return reported.partitionId();
    }

    PartitionLoad.Throughput getThroughput() {
        return reported.throughput();
    }

    void addPair(PairLoad pair) {
        pairs.add(pair);
        largestPairBytes = Math.max(largestPairBytes, pair.sizeBytes());
        headroomBytes = Math.max(headroomBytes, pair.requiredBytes() - pair.sizeBytes());
        demand += pair.demand();
        expectedDemand += pair.expectedDemand();
    }

    void addArrivingPair(PairLoad pair) {
        addPair(pair);
        arrivingCount++;
        if (pair.getCopyState(this) != PairLoad.CopyState.HANDOFF) {
            ownerAvailableBytes -= pair.requiredBytes();
        }
        reserveMemory(pair);
    }

    /** With keepsDemand, the partition still counts as serving the pair. */
    void removePair(PairLoad pair, boolean keepsDemand) {
        pairs.removeIf(other -> other.pairId() == pair.pairId());
        leavingCount++;
        if (!keepsDemand) {
            demand -= pair.demand();
            expectedDemand -= pair.expectedDemand();
        }
    }

    void addStandby(PairLoad pair) {
        standbyDemand += pair.demand();
        standbyCount++;
        standbyCountsByOwnerId.incrementAndGet(pair.ownerPartitionId());
        largeStandbyCount += pair.isLarge() ? 1 : 0;
        reserveMemory(pair);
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
    private void reserveMemory(PairLoad pair) {
        if (!pair.getCopyState(this).isLoaded()) {
            availableBytes -= pair.requiredBytes();
        }
    }
}
