package io.beacon.cluster;

import io.beacon.protocol.RecordQueue;
import io.beacon.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Keeps free chunks in a pool of entries or outcomes. A worker touches them, in blocks large enough for huge pages, so
 * that a growing queue takes no page fault on the event loop.
 */
public final class QueueReserve {
    private static final int STEP_RECORD_COUNT = 1 << 16;

    private final RecordQueue.ChunkPool pool;
    private final Worker worker;
    private final int minFreeRecordCount;
    private final long maxRecordCount;
    private boolean reserving;

    /** Touches initialRecordCount records at once. A minFreeRecordCount of 0 turns later reservations off. No reservation takes the pool beyond maxRecordCount. */
    public QueueReserve(
            RecordQueue.ChunkPool pool,
            Worker worker,
            int initialRecordCount,
            int minFreeRecordCount,
            long maxRecordCount) {
        this.maxRecordCount = maxRecordCount;
        this.pool = pool;
        this.worker = worker;
        this.minFreeRecordCount = minFreeRecordCount;
        for (int count = initialRecordCount; count > 0; count -= STEP_RECORD_COUNT) {
            pool.addMemory(pool.allocateMemory(Math.min(count, STEP_RECORD_COUNT)));
        }
    }

    /** Starts to fill the reserve if it is short. Queues that are long also grow fast, so it grows with them. */
    public void refill() {
        long requiredCount = Math.max(minFreeRecordCount, pool.getUsedRecordCount() / 2);
        long remainingCount = maxRecordCount - pool.getUsedRecordCount() - pool.getFreeRecordCount();
        if (reserving || remainingCount <= 0 || minFreeRecordCount == 0 || pool.getFreeRecordCount() >= requiredCount) {
            return;
        }
        reserving = true;
        int recordCount = (int) Math.min(Math.min(requiredCount, remainingCount), STEP_RECORD_COUNT);
        AtomicReference<ByteBuffer> memory = new AtomicReference<>();
        worker.submit(() -> memory.set(pool.allocateMemory(recordCount)), failure -> {
            pool.addMemory(Objects.requireNonNull(memory.get()));
            reserving = false;
            refill();
        });
    }
}
