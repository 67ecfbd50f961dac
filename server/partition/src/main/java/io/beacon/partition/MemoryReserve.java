package io.beacon.partition;

import io.beacon.cluster.QueueReserve;
import io.beacon.matching.PageAllocator;
import io.beacon.partition.memory.MemoryBudget;
import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps enough touched pages free that neither book growth, copy-on-write nor an incoming snapshot takes a page fault on
 * the matcher's thread. A worker touches them.
 */
final class MemoryReserve {
    private static final long MEBIBYTE = 1 << 20;
    private static final long STEP_BYTES = 16 * MEBIBYTE;
    /** Queue records reserved per mebibyte of page reserve; the queues then take about a quarter as much again. */
    private static final int RECORDS_PER_MEBIBYTE = 1024;

    private final PageAllocator allocator;
    private final PairTable pairs;
    private final Worker worker;
    private final List<QueueReserve> queueReserves = new ArrayList<>();
    private final long budgetBytes;
    private final long baseBytes;
    private final long idleBytes;
    private long expectedPairBytes;
    private boolean reserving;

    MemoryReserve(
            Environment environment,
            PageAllocator allocator,
            PairTable pairs,
            PartitionSettings settings,
            MemoryBudget budget,
            boolean spare) {
        this.allocator = allocator;
        this.pairs = pairs;
        worker = environment.createWorker("memory-reserve");
        budgetBytes = budget.pageBytes();
        baseBytes = Math.min(settings.reserveMebibytes() * MEBIBYTE, budgetBytes);
        long spareBytes = Math.min(settings.spareReserveMebibytes() * MEBIBYTE, budgetBytes);
        idleBytes = spare ? Math.max(baseBytes, spareBytes) : baseBytes;
    }

    void reserveQueues(RecordQueue.ChunkPool entryPool, RecordQueue.ChunkPool outcomePool) {
        int recordCount = (int) (idleBytes / MEBIBYTE) * RECORDS_PER_MEBIBYTE;
        int minFreeCount = (int) (baseBytes / MEBIBYTE) * RECORDS_PER_MEBIBYTE / 2;
        queueReserves.add(new QueueReserve(entryPool, worker, recordCount / 2, minFreeCount / 2));
        queueReserves.add(new QueueReserve(outcomePool, worker, recordCount, minFreeCount));
    }

    /** Makes an empty partition ready for a pair of this size, so that its migration does not wait for page faults. */
    void setExpectedPairBytes(long sizeBytes) {
        expectedPairBytes = sizeBytes;
    }

    long getFreeBytes() {
        return allocator.getFreeBytes();
    }

    boolean isFilled() {
        return allocator.getFreeBytes() >= Math.min(getRequiredBytes(), budgetBytes - allocator.getUsedBytes());
    }

    /** Starts to fill the reserve, in steps, if it is short. */
    void refill() {
        queueReserves.forEach(QueueReserve::refill);
        if (reserving || isFilled()) {
            return;
        }
        reserving = true;
        long stepTargetBytes = Math.min(
                allocator.getFreeBytes() + Math.min(STEP_BYTES, Math.max(baseBytes, 1)),
                budgetBytes - allocator.getUsedBytes());
        worker.submit(() -> allocator.reserveBytes(stepTargetBytes), failure -> {
            reserving = false;
            refill();
        });
    }

    private long getRequiredBytes() {
        HostedPair[] hostedPairs = pairs.getPairs();
        long largestBytes = 0;
        for (HostedPair pair : hostedPairs) {
            largestBytes = Math.max(largestBytes, pair.getReserveBytes());
        }
        return hostedPairs.length == 0 ? Math.max(idleBytes, baseBytes + expectedPairBytes) : baseBytes + largestBytes;
    }
}
