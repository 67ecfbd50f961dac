package io.beacon.journal.recovery;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.LogPosition;
import io.beacon.journal.ReceivedEntries;
import io.beacon.journal.client.PeerRelay;
import io.beacon.journal.replica.PeerRoutes;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.codec.BooleanType;
import io.beacon.protocol.codec.JournalReadEncoder;
import io.beacon.protocol.codec.JournalReadResultDecoder;
import io.beacon.runtime.Environment;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Copies logs from the peers. Each copy has a target entry; any peer that holds the target holds the same log up to it.
 * The pairs take turns, one read at a time each.
 */
public final class CatchUp {
    private static final class Copy {
        private final PairLog log;
        private LogPosition target;
        private Runnable onComplete;
        /** The log is known to equal the target's log up to here. */
        private long matchSequence;

        /** Whether the target is a peer's end, which the writer of the log's promise may not have adopted. */
        private boolean optional;

        private int route;
        private int failureCount;
        private long requestNanos;
        /** At most half of a full read, so that one long log leaves room for the short ones. */
        private long chargedEntryCount;

        Copy(PairLog log, LogPosition target, Runnable onComplete) {
            this.log = log;
            this.target = target;
            this.onComplete = onComplete;
        }

        /** Entries that this replica has acknowledged can be replaced only by a log with a later end. */
        boolean isObsolete() {
            return optional && !target.isAfter(log.getEnd());
        }
    }

    /** Beyond this many outstanding reads, all together are charged at most the entries of one full read. That bounds a peer's work. */
    private static final int MAX_LARGE_READ_COUNT = 4;

    private static final int MAX_OUTSTANDING_READ_COUNT = 64;
    private static final long MIN_READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int MAX_TIMEOUT_SHIFT = 5;

    /** A relayed result shares its connections with appends and acknowledgements. */
    private static final int MAX_RELAYED_ENTRY_COUNT = 4096;

    private final Environment environment;
    private final JournalStorage storage;
    private final PeerRoutes routes;
    private final int readEntryCount;
    private final MessageBuffer message = new MessageBuffer();
    private final JournalReadEncoder readEncoder = new JournalReadEncoder();
    private final Map<Integer, Copy> copiesByPairId = new LinkedHashMap<>();
    // Each copy is in exactly one of the next three collections.
    private final ArrayDeque<Copy> readyCopies = new ArrayDeque<>();
    private final ArrayDeque<Copy> delayedCopies = new ArrayDeque<>();
    private final Map<Long, Copy> copiesByRequestId = new LinkedHashMap<>();

    public CatchUp(Environment environment, JournalStorage storage, PeerRoutes routes, JournalSettings settings) {
        this.environment = environment;
        this.storage = storage;
        this.routes = routes;
        readEntryCount = settings.readEntryCount();
    }

    /** Starts to copy a log, or changes the target of the running copy. onComplete runs once the log holds target. */
    public void copyLog(PairLog log, LogPosition target, Runnable onComplete) {
        Copy copy = copiesByPairId.get(log.getPairId());
        if (copy == null || copy.optional) {
            copy = startCopy(log, target, onComplete);
        }
        copy.target = target;
        copy.onComplete = onComplete;
    }

    /** Replaces the running copy with one of a peer's log, committed or not. It ends once the log does not end before peerEnd. */
    void copyLaterLog(PairLog log, LogPosition peerEnd) {
        startCopy(log, peerEnd, () -> {}).optional = true;
    }

    private Copy startCopy(PairLog log, LogPosition target, Runnable onComplete) {
        cancelCopy(log.getPairId());
        Copy copy = new Copy(log, target, onComplete);
        copiesByPairId.put(log.getPairId(), copy);
        readyCopies.add(copy);
        return copy;
    }

    /**
     * Returns the running copy's target if it precedes probed in the same epoch, so that every log with probed holds it, or
     * else probed. A copy that followed each probe of a busy pair would never complete.
     */
    public LogPosition selectTarget(PairLog log, LogPosition probed) {
        Copy copy = copiesByPairId.get(log.getPairId());
        if (copy == null || copy.failureCount > 0 || probed.epoch() == Epochs.NONE) {
            return probed;
        }
        return copy.target.epoch() == probed.epoch() && copy.target.sequence() < probed.sequence()
                ? copy.target
                : probed;
    }

    /** Returns whether the pair has a copy whose target some peer may still hold. */
    boolean isCopying(int pairId) {
        Copy copy = copiesByPairId.get(pairId);
        return copy != null && copy.failureCount < PeerRoutes.ROUTE_COUNT;
    }

    public void cancelCopy(int pairId) {
        Copy copy = copiesByPairId.remove(pairId);
        if (copy != null) {
            readyCopies.remove(copy);
            delayedCopies.remove(copy);
            copiesByRequestId.values().remove(copy);
        }
    }

    void cancelCopies() {
        List.copyOf(copiesByPairId.keySet()).forEach(this::cancelCopy);
    }

    /** Returns whether some copy has failed on every route since it last made progress. */
    boolean hasUnavailableTarget() {
        return copiesByPairId.values().stream().anyMatch(copy -> copy.failureCount >= PeerRoutes.ROUTE_COUNT);
    }

    public void sendReads() {
        while (!readyCopies.isEmpty() && canSendRead() && storage.hasCapacity()) {
            advanceCopy(readyCopies.remove());
        }
    }

    private boolean canSendRead() {
        if (copiesByRequestId.size() >= MAX_OUTSTANDING_READ_COUNT) {
            return false;
        }
        long entryCount = 0;
        for (Copy copy : copiesByRequestId.values()) {
            entryCount += copy.chargedEntryCount;
        }
        return copiesByRequestId.size() < MAX_LARGE_READ_COUNT || entryCount < readEntryCount;
    }

    public void onTimer() {
        readyCopies.addAll(delayedCopies);
        delayedCopies.clear();
        long nowNanos = environment.getMonotonicNanos();
        copiesByRequestId.values().removeIf(copy -> {
            long timeoutNanos = MIN_READ_TIMEOUT_NANOS << Math.min(copy.failureCount / 2, MAX_TIMEOUT_SHIFT);
            boolean expired = nowNanos - copy.requestNanos > timeoutNanos || !routes.isConnected(copy.route, copy.log);
            if (expired) {
                routes.onTimeout(copy.route);
                switchRoute(copy);
            }
            return expired;
        });
    }

    public void onReadResult(JournalReadResultDecoder result, ReceivedEntries entries) {
        Copy copy = copiesByRequestId.remove(result.requestId());
        if (copy == null) {
            return;
        }
        int sourceIndex = PeerRelay.getDestinationIndex(result.requestId());
        if (result.diskGenerations(sourceIndex)
                < storage.getState().getDiskGenerations().getGeneration(sourceIndex)) {
            switchRoute(copy); // A peer that only a writer reaches may not know that its disk is discarded.
            return;
        }
        if (result.failed() != BooleanType.FALSE) {
            adoptCommit(copy.log, result);
            switchRoute(copy);
            return;
        }
        long previousSequence = result.firstSequence() - 1;
        if (copy.isObsolete()
                || storage.isSuspended(copy.log)
                || (copy.optional && previousSequence < copy.log.getCommittedSequence())) {
            delayedCopies.add(copy); // In the last case, the peer's log may conflict with the newly committed entries.
            return;
        }
        // The peer may have forgotten the epoch of a committed entry.
        if ((result.previousEpoch() == Epochs.NONE && previousSequence <= copy.log.getCommittedSequence())
                || copy.log.holdsEntry(previousSequence, result.previousEpoch())) {
            storage.storeEntries(copy.log, previousSequence, entries, result.committedSequence());
            copy.matchSequence = previousSequence + entries.getEntryCount();
            copy.failureCount = 0;
            routes.setPreferredRoute(copy.route);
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
        if (copy.failureCount == 0) {
            copy.route = routes.getPreferredRoute();
        }
        if (copy.isObsolete() || log.holdsEntry(target.sequence(), target.epoch())) {
            copiesByPairId.remove(log.getPairId());
            copy.onComplete.run();
        } else if (target.sequence() <= log.getCommittedSequence() || !routes.isConnected(copy.route, copy.log)) {
            // In the first case the target conflicts with a committed entry; a newer target or promise will follow.
            switchRoute(copy);
        } else {
            long matchSequence = copy.matchSequence < target.sequence() ? copy.matchSequence : 0;
            long previousSequence = Math.max(matchSequence, log.getCommittedSequence());
            copy.chargedEntryCount = Math.min(target.sequence() - previousSequence, readEntryCount / 2);
            long requestId = routes.createRequestId(copy.route);
            message.beginMessage(readEncoder)
                    .requestId(requestId)
                    .pairId(log.getPairId())
                    .maxEntryCount(routes.isRelayed(copy.route) ? MAX_RELAYED_ENTRY_COUNT : readEntryCount)
                    .firstSequence(previousSequence + 1)
                    .targetSequence(target.sequence())
                    .targetEpoch(target.epoch());
            routes.sendMessage(copy.route, log, message);
            copy.requestNanos = environment.getMonotonicNanos();
            copiesByRequestId.put(requestId, copy);
        }
    }

    private void switchRoute(Copy copy) {
        copy.route = (copy.route + 1) % PeerRoutes.ROUTE_COUNT;
        copy.failureCount++;
        (copy.failureCount % PeerRoutes.ROUTE_COUNT == 0 ? delayedCopies : readyCopies).add(copy);
    }
}
