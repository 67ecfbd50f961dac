package io.beacon.journal;

import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Copies logs from the peers. Each copy has a target entry; any peer that holds the target holds the same log up to it.
 * The pairs take turns, one read at a time each.
 */
final class CatchUp {
    private static final class Copy {
        private final PairLog log;
        private LogPosition target;
        private Runnable onComplete;
        /** The log is known to equal the target's log up to here. */
        private long matchSequence;

        private int peerIndex;
        private int failureCount;
        private long requestNanos;

        Copy(PairLog log, LogPosition target, Runnable onComplete, int peerIndex) {
            this.log = log;
            this.target = target;
            this.onComplete = onComplete;
            this.peerIndex = peerIndex;
        }
    }

    private static final int MAX_OUTSTANDING_READ_COUNT = 4;
    private static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_TIMEOUT_SHIFT = 5;

    private final Environment environment;
    private final JournalStorage storage;
    private final ReplicaLinks peers;
    private final int readEntryCount;
    private final MessageBuffer message = new MessageBuffer();
    private final JournalReadEncoder readEncoder = new JournalReadEncoder();
    private final Map<Integer, Copy> copiesByPairId = new LinkedHashMap<>();
    // Each copy is in exactly one of the next three collections.
    private final ArrayDeque<Copy> readyCopies = new ArrayDeque<>();
    private final ArrayDeque<Copy> delayedCopies = new ArrayDeque<>();
    private final Map<Long, Copy> copiesByRequestId = new LinkedHashMap<>();
    private long nextRequestId = 1;
    private int lastAnsweringPeerIndex;

    CatchUp(Environment environment, JournalStorage storage, ReplicaLinks peers, JournalSettings settings) {
        this.environment = environment;
        this.storage = storage;
        this.peers = peers;
        readEntryCount = settings.readEntryCount();
    }

    /** Starts to copy a log, or changes the target of the running copy. onComplete runs once the log holds target. */
    void copyLog(PairLog log, LogPosition target, Runnable onComplete) {
        Copy copy = copiesByPairId.get(log.getPairId());
        if (copy == null) {
            copy = new Copy(log, target, onComplete, lastAnsweringPeerIndex);
            copiesByPairId.put(log.getPairId(), copy);
            readyCopies.add(copy);
        }
        copy.target = target;
        copy.onComplete = onComplete;
    }

    /** Returns whether the pair has a copy whose target some peer may still hold. */
    boolean isCopying(int pairId) {
        Copy copy = copiesByPairId.get(pairId);
        return copy != null && copy.failureCount < peers.getLinkCount();
    }

    void cancelCopy(int pairId) {
        Copy copy = copiesByPairId.remove(pairId);
        if (copy != null) {
            readyCopies.remove(copy);
            delayedCopies.remove(copy);
            copiesByRequestId.values().remove(copy);
        }
    }

    /** Returns whether some copy has failed on both peers since it last made progress. */
    boolean hasUnavailableTarget() {
        return copiesByPairId.values().stream().anyMatch(copy -> copy.failureCount >= peers.getLinkCount());
    }

    void sendReads() {
        while (!readyCopies.isEmpty()
                && copiesByRequestId.size() < MAX_OUTSTANDING_READ_COUNT
                && storage.hasCapacity()) {
            advanceCopy(readyCopies.remove());
        }
    }

    void onTimer() {
        readyCopies.addAll(delayedCopies);
        delayedCopies.clear();
        long nowNanos = environment.getMonotonicNanos();
        copiesByRequestId.values().removeIf(copy -> {
            long timeoutNanos = MIN_READ_TIMEOUT_NANOS << Math.min(copy.failureCount, MAX_TIMEOUT_SHIFT);
            boolean expired = nowNanos - copy.requestNanos > timeoutNanos || !peers.isConnected(copy.peerIndex);
            if (expired) {
                switchPeer(copy);
            }
            return expired;
        });
    }

    void onReadResult(JournalReadResultDecoder result, ReceivedEntries entries) {
        Copy copy = copiesByRequestId.remove(result.requestId());
        if (copy == null) {
            return;
        }
        if (result.failed() != BooleanType.FALSE) {
            adoptCommit(copy.log, result);
            switchPeer(copy);
            return;
        }
        long previousSequence = result.firstSequence() - 1;
        // The peer may have forgotten the epoch of a committed entry.
        if ((result.previousEpoch() == Epochs.NONE && previousSequence <= copy.log.getCommittedSequence())
                || copy.log.holdsEntry(previousSequence, result.previousEpoch())) {
            storage.storeEntries(copy.log, previousSequence, entries, result.committedSequence());
            copy.matchSequence = previousSequence + entries.getEntryCount();
            copy.failureCount = 0;
            lastAnsweringPeerIndex = copy.peerIndex;
            readyCopies.add(copy);
        } else {
            // The target has changed to a log that diverges earlier.
            copy.matchSequence = 0;
            delayedCopies.add(copy);
        }
    }

    /**
     * The peer may have a damaged copy of entries that this log holds without knowing that they are committed. Learning
     * that lets the next read start after them, and lets the peer repair its file from this replica.
     */
    private static void adoptCommit(PairLog log, JournalReadResultDecoder result) {
        long limitSequence = Math.min(log.getLastSequence(), result.epochCommittedSequence());
        long sequence = log.getEpochHistory().getEpochEnd(result.firstSequence(), limitSequence);
        if (sequence >= result.firstSequence() && log.holdsEntry(sequence, result.firstEpoch())) {
            log.advanceCommit(sequence);
        }
    }

    private void advanceCopy(Copy copy) {
        PairLog log = copy.log;
        LogPosition target = copy.target;
        if (log.holdsEntry(target.sequence(), target.epoch())) {
            copiesByPairId.remove(log.getPairId());
            copy.onComplete.run();
        } else if (target.sequence() <= log.getCommittedSequence() || !peers.isConnected(copy.peerIndex)) {
            // In the first case the target conflicts with a committed entry; a newer target or promise will follow.
            switchPeer(copy);
        } else {
            long matchSequence = copy.matchSequence < target.sequence() ? copy.matchSequence : 0;
            message.beginMessage(readEncoder)
                    .requestId(nextRequestId)
                    .pairId(log.getPairId())
                    .maxEntryCount(readEntryCount)
                    .firstSequence(Math.max(matchSequence, log.getCommittedSequence()) + 1)
                    .targetSequence(target.sequence())
                    .targetEpoch(target.epoch());
            peers.sendMessage(copy.peerIndex, message);
            copy.requestNanos = environment.getMonotonicNanos();
            copiesByRequestId.put(nextRequestId++, copy);
        }
    }

    private void switchPeer(Copy copy) {
        copy.peerIndex = (copy.peerIndex + 1) % peers.getLinkCount();
        copy.failureCount++;
        (copy.failureCount % peers.getLinkCount() == 0 ? delayedCopies : readyCopies).add(copy);
    }
}
