package io.beacon.journal.recovery;

import io.beacon.journal.LogPosition;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.Promise;
import io.beacon.runtime.RunClock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The logs of one peer that end after this replica's. A committed entry that this voter lacks is on both peers, which learn of the
 * commit only if the writer survives it. So only reaching every end of one voting peer proves that no committed entry is missing.
 */
final class PeerLogEnds {
    private record Report(LogPosition end, Promise promise, long requestNanos) {}

    private static final class Tail {
        private final PairLog log;
        private Report oldest;
        private Report newest;

        /** The log has reached the end that the peer had at this time. */
        private long coveredNanos;

        Tail(PairLog log, Report report, long coveredNanos) {
            this.log = log;
            this.coveredNanos = coveredNanos;
            oldest = report;
            newest = report;
        }
    }

    private final JournalStorage storage;
    private final CatchUp catchUp;
    private final Map<Integer, Tail> tailsByPairId = new LinkedHashMap<>();

    /** When the last request was sent that the peer answered as a voter, leaving no changed log unreported. */
    private long completeNanos = RunClock.NEVER;

    PeerLogEnds(JournalStorage storage, CatchUp catchUp) {
        this.storage = storage;
        this.catchUp = catchUp;
    }

    /** Returns the latest time at which the peer voted and had no log that ends after this replica's current one. */
    long getCoveredNanos() {
        return tailsByPairId.values().stream()
                .mapToLong(tail -> tail.coveredNanos)
                .reduce(completeNanos, Math::min);
    }

    int getTailCount() {
        return tailsByPairId.size();
    }

    long countMissingEntries() {
        return tailsByPairId.values().stream()
                .mapToLong(tail -> Math.max(1, tail.newest.end().sequence() - tail.log.getLastSequence()))
                .sum();
    }

    void recordEnd(PairLog log, LogPosition end, Promise promise, long requestNanos) {
        if (end.isAfter(log.getEnd())) {
            Report report = new Report(end, promise, requestNanos);
            tailsByPairId.computeIfAbsent(log.getPairId(), pairId -> new Tail(log, report, completeNanos)).newest =
                    report;
        } else {
            tailsByPairId.remove(log.getPairId());
        }
    }

    void recordCompleteResponse(long requestNanos) {
        completeNanos = requestNanos;
    }

    /** For a new connection, on which the peer lists every log again. */
    void clearEnds() {
        completeNanos = getCoveredNanos();
        tailsByPairId.clear();
    }

    void removeReachedEnds() {
        tailsByPairId.values().removeIf(tail -> !tail.newest.end().isAfter(tail.log.getEnd()));
        for (Tail tail : tailsByPairId.values()) {
            if (!tail.oldest.end().isAfter(tail.log.getEnd())) {
                tail.coveredNanos = tail.oldest.requestNanos();
                tail.oldest = tail.newest;
            }
        }
    }

    /** Copies the logs that have not reached an end that was requested by overdueNanos. This replica must vote. */
    void copyTails(long overdueNanos) {
        for (Tail tail : tailsByPairId.values()) {
            if (tail.oldest.requestNanos() <= overdueNanos && !catchUp.isCopying(tail.log.getPairId())) {
                copyTail(tail.log, tail.newest);
            }
        }
    }

    /** The promise excludes the writers of earlier epochs, whose appends would replace the copied entries. */
    private void copyTail(PairLog log, Report report) {
        Promise merged = log.getPromise().mergePromise(report.promise());
        if (log.getPromise().epoch() <= report.end().epoch() && !merged.equals(log.getPromise())) {
            storage.storePromise(log, merged);
        }
        catchUp.copyLaterLog(log, report.end());
    }
}
