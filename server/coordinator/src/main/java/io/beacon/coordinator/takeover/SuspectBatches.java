package io.beacon.coordinator.takeover;

import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import io.beacon.runtime.RunClock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Limits the suspects of {@link PairQuarantine} that each partition takes over together, so that its loss narrows them down. */
final class SuspectBatches {
    /** A takeover that lasts longer no longer delays other suspects. */
    private static final long TIMEOUT_MILLIS = 5_000;

    private static final class Batch {
        int size;
        int maxSize;
    }

    private record Order(Batch batch, long orderedNanos) {}

    private final RunClock clock;
    private final Map<PairView, Order> ordersByPair = new LinkedHashMap<>();
    private final Map<Integer, Batch> batchesByPartitionId = new HashMap<>();

    SuspectBatches(RunClock clock) {
        this.clock = clock;
    }

    boolean hasRoom(PartitionView partition, PairView pair) {
        Batch batch = batchesByPartitionId.get(partition.getId());
        return !pair.quarantine.isSuspect()
                || batch == null
                || batch.size < Math.min(batch.maxSize, pair.quarantine.getMaxBatchSize());
    }

    void recordOrder(PairView pair, PartitionView partition) {
        if (pair.quarantine.isSuspect()) {
            Batch batch = batchesByPartitionId.computeIfAbsent(partition.getId(), partitionId -> new Batch());
            batch.maxSize =
                    Math.min(batch.size == 0 ? Integer.MAX_VALUE : batch.maxSize, pair.quarantine.getMaxBatchSize());
            batch.size++;
            ordersByPair.put(pair, new Order(batch, clock.getNanos()));
        }
    }

    /** Call when the pair's takeover has ended, and before it is ordered again. */
    void removePair(PairView pair) {
        Order order = ordersByPair.remove(pair);
        if (order != null) {
            order.batch().size--;
        }
    }

    void expireOrders() {
        ordersByPair.entrySet().stream()
                .takeWhile(entry -> clock.hasElapsed(entry.getValue().orderedNanos(), TIMEOUT_MILLIS))
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::removePair);
    }
}
