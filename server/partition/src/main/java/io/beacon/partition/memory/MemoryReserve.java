package io.beacon.partition.memory;

import io.beacon.cluster.QueueReserve;
import io.beacon.matching.PageAllocator;
import io.beacon.partition.PartitionSettings;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps enough touched pages free that neither book growth, copy-on-write nor an incoming snapshot takes a page fault on
 * the matcher's thread. A worker touches them.
 */
public final class MemoryReserve {
    public interface Demand {
        /** Returns the most that one pair may need at once: for copy-on-write, or for a snapshot to come. */
        long getLargestReserveBytes();

        /** Returns whether the partition holds nothing but standbys. */
        boolean isIdle();
    }

    private static final long MEBIBYTE = 1 << 20;
    private static final long MIN_LARGE_STEP_RESERVE_BYTES = 16 * MEBIBYTE;
    /** Queue records reserved per mebibyte of page reserve; the queues then take about a quarter as much again. */
    private static final int RECORDS_PER_MEBIBYTE = 1024;

    private final PageAllocator allocator;
    private final Demand demand;
    private final Worker worker;
    private final List<QueueReserve> queueReserves = new ArrayList<>();
    private final MemoryBudget budget;
    private final long budgetBytes;
    private final long baseBytes;
    private final long idleBytes;
    private long expectedPairBytes;
    private boolean reserving;

    public MemoryReserve(
            Environment environment,
            PageAllocator allocator,
            Demand demand,
            PartitionSettings settings,
            MemoryBudget budget,
            boolean spare) {
        this.allocator = allocator;
        this.demand = demand;
        worker = environment.createWorker("memory-reserve");
        this.budget = budget;
        budgetBytes = budget.pageBytes();
        baseBytes = Math.min(settings.reserveMebibytes() * MEBIBYTE, budgetBytes);
        long spareBytes = Math.min(settings.spareReserveMebibytes() * MEBIBYTE, budgetBytes);
        idleBytes = spare ? Math.max(baseBytes, spareBytes) : baseBytes;
    }

    public void reserveQueues(RecordQueue.ChunkPool entryPool, RecordQueue.ChunkPool outcomePool) {
        int recordCount = (int) (idleBytes / MEBIBYTE) * RECORDS_PER_MEBIBYTE;
        int minFreeCount = (int) (baseBytes / MEBIBYTE) * RECORDS_PER_MEBIBYTE / 2;
        queueReserves.add(new QueueReserve(entryPool, worker, recordCount / 2, minFreeCount / 2, budget.entryCount()));
        queueReserves.add(new QueueReserve(outcomePool, worker, recordCount, minFreeCount, budget.outcomeCount()));
    }

    /** Makes an idle partition ready for a pair of this size, so that its migration does not wait for page faults. */
    public void setExpectedPairBytes(long sizeBytes) {
        expectedPairBytes = sizeBytes;
    }

    public long getFreeBytes() {
        return allocator.getFreeBytes();
    }

    public boolean isFilled() {
        return allocator.getFreeBytes() >= Math.min(getRequiredBytes(), budgetBytes - allocator.getUsedBytes());
    }

    /** Starts to fill the reserve, in steps, if it is short. */
    public void refill() {
        queueReserves.forEach(QueueReserve::refill);
        if (reserving || isFilled()) {
            return;
        }
        reserving = true;
        long maxFreeBytes = budgetBytes - allocator.getUsedBytes();
        long stepBytes = Math.min(Math.max(baseBytes, 1), maxFreeBytes - allocator.getFreeBytes());
        long stepTargetBytes = allocator.getFreeBytes() + stepBytes;
        boolean largeStep = baseBytes >= MIN_LARGE_STEP_RESERVE_BYTES
                && allocator.getFreeBytes() + PageAllocator.LARGE_SLAB_BYTES <= maxFreeBytes;
        worker.submit(
                largeStep ? allocator::addLargeSlab : () -> allocator.reserveBytes(stepTargetBytes, budgetBytes),
                failure -> {
                    reserving = false;
                    refill();
                });
    }

    private long getRequiredBytes() {
        long requiredBytes = baseBytes + demand.getLargestReserveBytes();
        return demand.isIdle()
                ? Math.max(requiredBytes, Math.max(idleBytes, baseBytes + expectedPairBytes))
                : requiredBytes;
    }
}
