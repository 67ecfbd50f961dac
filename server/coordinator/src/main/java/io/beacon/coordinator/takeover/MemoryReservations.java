package io.beacon.coordinator.takeover;

import io.beacon.coordinator.CoordinatorContext;
import io.beacon.coordinator.view.PairCopy;
import io.beacon.coordinator.view.PairView;
import io.beacon.coordinator.view.PartitionView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reserves, for one round of takeovers, the size of each pair without an owner on its last owner. The pairs fitted in that
 * arrangement, perhaps in no other, and perhaps only without the headroom that a placement requires.
 */
final class MemoryReservations {
    private final CoordinatorContext context;
    private final Map<PairView, PartitionView> partitionsByPair = new HashMap<>();
    /** The partitions that have had a reservation. The placement plan does not count a takeover without headroom. */
    private final Set<PartitionView> lastOwners = new HashSet<>();
    /** The full sizes of the copies other than standbys, of the ordered takeovers, and of the reservations. */
    private final Map<PartitionView, Long> chargedBytesByPartition = new HashMap<>();

    /** pairs includes every pair without an owner. findSuccessor returns the partition that was ordered to take a pair over. */
    MemoryReservations(
            CoordinatorContext context,
            List<PairView> pairs,
            Function<PairView, @Nullable PartitionView> findSuccessor) {
        this.context = context;
        for (PartitionView partition : context.view.partitions) {
            addCharge(partition, partition.index.getOwnedBytes());
            partition.index.transitional.forEach(copy -> addCharge(partition, copy.pair.getSizeBytes()));
        }
        List<PairView> unassignedPairs = new ArrayList<>();
        for (PairView pair : pairs) {
            PartitionView successor = findSuccessor.apply(pair);
            if (successor != null && context.failures.isRunning(successor)) {
                PairCopy copy = pair.findCopy(successor);
                addCharge(successor, copy == null || copy.isStandby() ? pair.getSizeBytes() : 0);
            } else if (!hasRunningHost(pair)) {
                unassignedPairs.add(pair);
            }
        }
        unassignedPairs.forEach(this::reserveOnLastOwner);
    }

    private boolean hasRunningHost(PairView pair) {
        for (PairCopy copy : pair.copies) {
            if (!copy.isStandby() && context.failures.isRunning(copy.partition)) {
                return true;
            }
        }
        return false;
    }

    @Nullable
    PartitionView findReservedPartition(PairView pair) {
        return partitionsByPair.get(pair);
    }

    /** Returns whether a takeover of pair by successor leaves the memory that is reserved for other pairs. */
    boolean allowsTakeover(PairView pair, PartitionView successor) {
        return findReservedPartition(pair) == successor
                || hasCapacity(successor, pair)
                || !lastOwners.contains(successor);
    }

    void recordTakeover(PairView pair, PartitionView successor) {
        PartitionView reserved = partitionsByPair.remove(pair);
        if (reserved != null) {
            addCharge(reserved, -pair.getSizeBytes());
        }
        addCharge(successor, pair.getSizeBytes());
    }

    /** A pair that cannot return now reserves nothing, because it would block other pairs without a time limit. */
    private void reserveOnLastOwner(PairView pair) {
        PartitionView partition = context.view.findPartition(pair.getLastSize().ownerPartitionId());
        if (partition != null
                && (context.failures.isReady(partition) || context.failures.isLastResort(partition))
                && partition.canServePair(pair)
                && pair.quarantine.isPartitionAllowed(partition.getId())
                && context.losses.findStopReason(pair) == null
                && hasCapacity(partition, pair)) {
            partitionsByPair.put(pair, partition);
            lastOwners.add(partition);
            addCharge(partition, pair.getSizeBytes());
        }
    }

    private boolean hasCapacity(PartitionView partition, PairView pair) {
        return chargedBytesByPartition.getOrDefault(partition, 0L) + pair.getSizeBytes() <= partition.budgetBytes;
    }

    private void addCharge(PartitionView partition, long sizeBytes) {
        chargedBytesByPartition.merge(partition, sizeBytes, Long::sum);
    }
}
