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
    private static final int ROUND_COUNT = 8;

    private final RandomGenerator random;
    private final Worker worker;
    private final List<Transfer> activeTransfers = new ArrayList<>();
    private final List<Transfer> waitingTransfers = new ArrayList<>();
    private final List<Transfer> copies = new ArrayList<>();
    private final List<Transfer> firstStores = new ArrayList<>();
    private long bufferBytes;

    /** worker runs the disk operations of the transfers. */
    TransferScheduler(RandomGenerator random, Worker worker) {
        this.random = random;
        this.worker = worker;
    }

    void addTransfer(Transfer transfer) {
        waitingTransfers.add(transfer);
    }

    /** Copies restore the redundancy, so together they get at least half of the write permits, however many stores run. */
    void addCopy(Transfer transfer) {
        copies.add(transfer);
        addTransfer(transfer);
    }

    /** The stores of pairs without a checkpoint on this server precede all other stores, which only shorten a replay. */
    void addFirstStore(Transfer transfer) {
        firstStores.add(transfer);
        addTransfer(transfer);
    }

    /** The transfer's queued tasks hold its buffers, so its budget returns only once the worker has completed them. */
    void removeTransfer(Transfer transfer) {
        copies.remove(transfer);
        firstStores.remove(transfer);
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
            prioritizeRepairs();
        }
        boolean hasMore = false;
        for (Transfer transfer : activeTransfers) {
            hasMore |= transfer.poll();
        }
        return hasMore;
    }

    /** Ordinary stores keep their random position in one round of ROUND_COUNT, so that a long repair does not make them time out. */
    private void prioritizeRepairs() {
        int round = copies.isEmpty() && firstStores.isEmpty() ? 0 : random.nextInt(ROUND_COUNT);
        if (round > 0) {
            boolean copiesFirst = round >= ROUND_COUNT / 2;
            moveToFront(copiesFirst ? firstStores : copies);
            moveToFront(copiesFirst ? copies : firstStores);
        }
    }

    private void moveToFront(List<Transfer> transfers) {
        activeTransfers.sort(Comparator.comparing(transfer -> !transfers.contains(transfer)));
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
