package io.beacon.coordinator.migration;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.protocol.codec.PairRole;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Limits the standbys that a partition loads at once, so that they do not compete with its orders and takeovers. */
final class StandbyLoadBudget {
    /** A tenth of the interval between two rounds. */
    private static final double MAX_LOAD_MILLIS = 20;

    /** The cost of the requests for a checkpoint and for the log, which does not depend on the pair's size. */
    private static final double FIXED_LOAD_MILLIS = 0.5;

    private record Order(PairView pair, long sentNanos) {}

    private final CoordinatorContext context;
    private final Map<PartitionView, Order> lastOrdersByPartition = new HashMap<>();
    private final Map<PartitionView, Double> loadMillisByPartition = new HashMap<>();

    StandbyLoadBudget(CoordinatorContext context) {
        this.context = context;
    }

    /** A partition that has not reported its last order gets no other, because its counts and free memory are outdated. */
    void startRound() {
        lastOrdersByPartition
                .entrySet()
                .removeIf(entry -> entry.getValue().pair().findCopy(entry.getKey()) != null
                        || context.clock.hasElapsed(entry.getValue().sentNanos(), StandbyPlanner.ORDER_TIMEOUT_MILLIS));
        loadMillisByPartition.clear();
        lastOrdersByPartition.keySet().forEach(partition -> loadMillisByPartition.put(partition, MAX_LOAD_MILLIS));
    }

    /** Returns false, and charges nothing, if a standby of owner's pair on host must wait for a later round. */
    boolean tryStartLoad(PartitionView host, int arrivingCount, PairCopy owner) {
        double loadMillis =
                loadMillisByPartition.computeIfAbsent(host, this::sumUnfinishedMillis) + computeCostMillis(owner);
        if (loadMillis + arrivingCount * FIXED_LOAD_MILLIS > MAX_LOAD_MILLIS) {
            return false;
        }
        loadMillisByPartition.put(host, loadMillis);
        lastOrdersByPartition.put(host, new Order(owner.pair, context.clock.getNanos()));
        return true;
    }

    private double sumUnfinishedMillis(PartitionView partition) {
        return Stream.concat(
                        partition.index.loadingStandbys.stream(),
                        partition.index.transitional.stream().filter(copy -> copy.role == PairRole.TAKING_OVER))
                .mapToDouble(copy -> computeCostMillis(Objects.requireNonNullElse(copy.pair.lastOwner, copy)))
                .sum();
    }

    /** Any two loads may run at once, however large they are. */
    private double computeCostMillis(PairCopy owner) {
        return Math.min(MAX_LOAD_MILLIS / 2, FIXED_LOAD_MILLIS + StandbyPlanner.estimateRecoveryMillis(owner, context));
    }
}
