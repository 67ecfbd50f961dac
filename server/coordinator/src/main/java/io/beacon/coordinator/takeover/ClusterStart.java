package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.migration.Placements;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.Epochs;
import io.beacon.runtime.RunClock;

/**
 * Keeps a starting cluster's pairs on their home partitions. All nodes are slow together then, and a pair that was placed
 * elsewhere would have to migrate home afterwards.
 */
final class ClusterStart {
    private final CoordinatorContext context;
    private final Placements placements;
    private long maxReadyCount;
    private long progressNanos = RunClock.NEVER;
    private boolean complete;

    ClusterStart(CoordinatorContext context, Placements placements) {
        this.context = context;
        this.placements = placements;
    }

    /** Each further ready partition restarts the placement timeout, until every pair has had an owner. */
    void updateProgress() {
        if (complete) {
            return;
        }
        long readyCount = context.view.partitions.stream()
                .filter(context.failures::isReady)
                .count();
        if (readyCount > maxReadyCount) {
            maxReadyCount = readyCount;
            progressNanos = context.clock.getNanos();
        }
        complete = context.loadReports.hasJoinedRunningCluster()
                || (!context.view.pairs.isEmpty()
                        && context.view.pairs.stream().allMatch(pair -> pair.lastOwner != null));
    }

    boolean isHomeStarting(PairView pair) {
        PartitionView home = context.view.findPartition(placements.getHomePartitionId(pair));
        return home != null && !context.failures.isReady(home) && isStarting();
    }

    boolean isFirstPlacement(PairView pair) {
        return pair.highestEpoch == Epochs.NONE && placements.isFirstStart() && isStarting();
    }

    boolean allowsOwner(PartitionView partition, PairView pair) {
        PartitionView home = context.view.findPartition(placements.getHomePartitionId(pair));
        return partition == home || home == null || !isFirstPlacement(pair);
    }

    private boolean isStarting() {
        long startNanos = Math.max(progressNanos, context.failures.getFirstContactNanos());
        return !complete && !context.clock.hasElapsed(startNanos, context.settings.placementTimeoutMillis());
    }
}
