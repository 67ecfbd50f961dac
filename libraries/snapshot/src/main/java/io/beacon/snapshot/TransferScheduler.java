package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import io.beacon.snapshot.CheckpointServer.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs the transfers whose buffers fit a budget. Any other waits without a buffer, until its client gives up. */
final class TransferScheduler implements Environment.Poller {
    static final long MAX_BUFFER_BYTES = 64 << 20;

    private final RandomGenerator random;
    private final List<Transfer> activeTransfers = new ArrayList<>();
    private final List<Transfer> waitingTransfers = new ArrayList<>();
    private long bufferBytes;

    TransferScheduler(RandomGenerator random) {
        this.random = random;
    }

    void addTransfer(Transfer transfer) {
        waitingTransfers.add(transfer);
    }

    void removeTransfer(Transfer transfer) {
        waitingTransfers.remove(transfer);
        if (activeTransfers.remove(transfer)) {
            bufferBytes -= transfer.getMaxBufferBytes();
        }
    }

    @Override
    public boolean poll() {
        waitingTransfers.removeIf(this::tryActivate);
        if (activeTransfers.size() > 1) {
            // A random start shares the write rate evenly, whatever the period of the poll rounds.
            Collections.rotate(activeTransfers, random.nextInt(activeTransfers.size()));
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
