package io.beacon.coordinator.takeover;

import io.beacon.coordinator.ControlState;
import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drains one partition while a quarantined pair has none for its retry, so that a failed retry stops no other pair. */
public final class QuarantineDrain {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineDrain.class);

    private final CoordinatorContext context;
    private final ControlState control;
    private @Nullable PartitionView drainedPartition;

    public QuarantineDrain(CoordinatorContext context, ControlState control) {
        this.context = context;
        this.control = control;
    }

    public boolean isActive() {
        return drainedPartition != null;
    }

    public boolean isDraining(PartitionView partition) {
        return partition == drainedPartition;
    }

    /** Call before each round of migrations. */
    public void updateDrain() {
        long readyCount = context.view.partitions.stream()
                .filter(context.failures::isReady)
                .count();
        List<PartitionView> candidates = context.view.failedPairs.stream()
                .filter(pair -> pair.quarantine.needsEmptyPartition(readyCount))
                .map(this::listCandidates)
                .filter(partitions -> !partitions.isEmpty())
                .findFirst()
                .orElse(List.of());
        if (candidates.isEmpty()) {
            drainedPartition = null;
        } else if (drainedPartition == null || !candidates.contains(drainedPartition)) {
            drainedPartition = Collections.min(
                    candidates,
                    Comparator.comparing((PartitionView partition) -> !control.isDraining(partition.member))
                            .thenComparingLong(QuarantineDrain::computeOwnedDemand));
            LOG.warn(
                    "draining a partition for the retry of a quarantined pair: partitionId={}",
                    drainedPartition.getId());
        }
    }

    private List<PartitionView> listCandidates(PairView pair) {
        return context.view.partitions.stream()
                .filter(partition -> context.failures.isReady(partition) && partition.canServePair(pair))
                .toList();
    }

    /** An idle pair counts as 1. */
    private static long computeOwnedDemand(PartitionView partition) {
        return partition.copies.stream()
                .filter(copy -> !copy.isStandby())
                .mapToLong(copy -> Math.max(1, copy.pair.surge.getDemand()))
                .sum();
    }
}
