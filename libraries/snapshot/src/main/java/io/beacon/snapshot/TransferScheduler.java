package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.snapshot.CheckpointServer.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs the transfers whose buffers fit a budget. Any other waits without a buffer, until its client gives up. */
final class TransferScheduler implements Environment.Poller {
    static final long MAX_BUFFER_BYTES = 64 << 20;

    private final RandomGenerator random;
    private final Worker worker;
    private final List<Transfer> activeTransfers = new ArrayList<>();
    private final List<Transfer> waitingTransfers = new ArrayList<>();
    private final List<Transfer> repairs = new ArrayList<>();
    private long bufferBytes;

    /** worker runs the disk operations of the transfers. */
    TransferScheduler(RandomGenerator random, Worker worker) {
        this.random = random;
        this.worker = worker;
    }

    void addTransfer(Transfer transfer) {
        waitingTransfers.add(transfer);
    }

    /** Repairs restore the redundancy, so together they get at least half of the write permits, however many stores run. */
    void addRepair(Transfer transfer) {
        repairs.add(transfer);
        addTransfer(transfer);
    }

    /** The transfer's queued tasks hold its buffers, so its budget returns only once the worker has completed them. */
    void removeTransfer(Transfer transfer) {
        repairs.remove(transfer);
        waitingTransfers.remove(transfer);
        if (activeTransfers.remove(transfer)) {
            long releasedBytes = transfer.getMaxBufferBytes();
            worker.submit(() -> {}, failure -> bufferBytes -= releasedBytes);
        }
    }

    @Override
    public boolean poll() {
        waitingTransfers.removeIf(this::tryActivate);
        if (activeTransfers.size() > 1) {
            // A random start shares the write rate evenly, whatever the period of the poll rounds.
            Collections.rotate(activeTransfers, random.nextInt(activeTransfers.size()));
            if (!repairs.isEmpty() && random.nextBoolean()) {
                activeTransfers.sort(Comparator.comparing(transfer -> !repairs.contains(transfer)));
            }
        }
        boolean hasMore = false;
        for (Transfer transfer : activeTransfers) {
            hasMore |= transfer.poll();
        }
        return hasMore;
    }

    private boolean tryActivate(Transfer transfer) {
        if (bufferBytes + transfer.getMaxBufferBytes() > MAX_BUFFER_BYTES) {
            return false;
        }
        bufferBytes += transfer.getMaxBufferBytes();
        activeTransfers.add(transfer);
        return true;
    }
}
