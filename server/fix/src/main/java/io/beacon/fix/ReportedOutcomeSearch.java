package io.beacon.fix;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.replay.LogReader;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads a session's log to find the last undecided outcome of a {@link PairRebuild} that the session has reported. The log has
 * every reported outcome, and a sequence with its timestamp identifies an outcome among those of all histories.
 *
 * <p>The search for the end of a rebuild reads backward, one checkpoint interval at a time, so its cost follows the size of the loss.
 * The searches during a rebuild read forward, and each continues at the previous one's last match.
 */
final class ReportedOutcomeSearch {
    private final PairRebuild rebuild;
    private final SessionLog log;
    private final Runnable progressListener;
    private final boolean backward;
    private final Long2LongHashMap timestampsBySequence = new Long2LongHashMap(-1);
    private final long firstSequence;
    private final long lastSequence;
    private final OutcomeDecoder outcome = new OutcomeDecoder();

    private @Nullable LogReader reader;
    private long previousCheckpointSequence;
    private long matchedSequence;

    /** The cursor of a login in the current interval, up to which the pair's outcomes need no report. */
    private long skippedSequence;

    private long skippedTimestampNanos;

    /** The lowest corrected cursor so far, and in the intervals that follow the current one. */
    private long minCorrectedSequence = Long.MAX_VALUE;

    private long laterCorrectedSequence = Long.MAX_VALUE;

    /** Whether the earlier entries of the log can have no undecided outcome. */
    private boolean lowerBoundFound;

    /** Starts the search. Requires that rebuild has an undecided outcome. */
    ReportedOutcomeSearch(PairRebuild rebuild, SessionLog log, Runnable progressListener) {
        this.rebuild = rebuild;
        this.log = log;
        this.progressListener = progressListener;
        backward = !rebuild.hasBacklog();
        rebuild.undecidedOutcomes.forEach(
                undecided -> timestampsBySequence.put(undecided.sequence(), undecided.timestampNanos()));
        firstSequence = rebuild.undecidedOutcomes.getFirst().sequence();
        lastSequence = rebuild.undecidedOutcomes.getLast().sequence();
        readInterval(
                backward ? log.getCheckpointSequence() : rebuild.matchedTransactionSequence,
                log.getTransactionSequence() - 1);
    }

    boolean isRunning() {
        return reader != null;
    }

    void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private void readInterval(long firstEntrySequence, long lastEntrySequence) {
        TransactionDecoder decoder = new TransactionDecoder(new TransactionDecoder.RecordHandler() {
            @Override
            public void onRecord(RecordType type, RecordBuffer record, long transactionSequence) {
                checkRecord(type, record, transactionSequence);
            }

            @Override
            public boolean readsCheckpoints() {
                return false;
            }
        });
        reader = log.openReader(
                firstEntrySequence,
                lastEntrySequence,
                (sequence, entries, offset) -> {
                    if (!isRunning()) {
                        return;
                    }
                    if (sequence == firstEntrySequence) {
                        previousCheckpointSequence = LogEntries.getCheckpointSequence(entries, offset);
                    }
                    progressListener.run();
                    decoder.onEntry(sequence, entries, offset);
                    if (matchedSequence == lastSequence) {
                        finishSearch();
                    }
                },
                () -> finishInterval(firstEntrySequence));
    }

    private void finishInterval(long firstEntrySequence) {
        if (!isRunning()) {
            return;
        }
        if (!backward || lowerBoundFound || firstEntrySequence == 1) {
            finishSearch();
        } else {
            closeReader();
            laterCorrectedSequence = minCorrectedSequence;
            readInterval(previousCheckpointSequence, firstEntrySequence - 1);
        }
    }

    private void finishSearch() {
        closeReader();
        if (skippedTimestampNanos != Cursors.NO_TIMESTAMP) {
            // Timestamps can decrease. If a reported outcome can follow the undecided ones, a timestamp counts only if
            // it proves that the current history lacks the login's cursor.
            boolean loginCursorDecided = backward || skippedSequence == rebuild.lostCursor;
            rebuild.loginCursor = skippedSequence;
            rebuild.maxSkippedTimestampNanos =
                    skippedTimestampNanos + (loginCursorDecided ? 0 : rebuild.maxTimestampDecreaseNanos);
        }
        rebuild.applySearchResult(Math.max(matchedSequence, findLastSkippedSequence()), lastSequence);
    }

    /** The log has none of the outcomes that a login has skipped. If its cursor is lost too, only their timestamps remain. */
    private long findLastSkippedSequence() {
        return rebuild.undecidedOutcomes.stream()
                .filter(undecided ->
                        undecided.sequence() > matchedSequence && rebuild.isNewerThanLoginCursor(undecided.fields()))
                .mapToLong(undecided -> undecided.sequence() - 1)
                .reduce(skippedSequence, Math::min);
    }

    private void checkRecord(RecordType type, RecordBuffer record, long transactionSequence) {
        if (type == RecordType.OUTCOME && record.readInt() == rebuild.pairId) {
            outcome.wrap(record.bytes, record.position);
            checkCursor(outcome.sequence(), outcome.timestampNanos(), transactionSequence);
        } else if (type == RecordType.CURSOR_CORRECTION && record.readInt() == rebuild.pairId) {
            long sequence = record.readLong();
            skippedSequence = Math.min(skippedSequence, sequence);
            minCorrectedSequence = Math.min(minCorrectedSequence, sequence);
            checkCursor(sequence, record.readLong(), transactionSequence);
        } else if (type == RecordType.CORE_LOGIN) {
            LoginRecord.decodeLogin(record).cursors().stream()
                    .filter(cursor -> cursor.pairId() == rebuild.pairId && cursor.sequence() > 0)
                    .forEach(cursor -> {
                        skippedSequence = Math.min(cursor.sequence(), laterCorrectedSequence);
                        skippedTimestampNanos = cursor.timestampNanos();
                        checkCursor(cursor.sequence(), cursor.timestampNanos(), transactionSequence);
                        lowerBoundFound = true;
                    });
        }
    }

    private void checkCursor(long sequence, long timestampNanos, long transactionSequence) {
        boolean matched = timestampsBySequence.get(sequence) == timestampNanos;
        if (matched && sequence > matchedSequence) {
            matchedSequence = sequence;
            rebuild.matchedTransactionSequence = transactionSequence;
        }
        lowerBoundFound |= matched || sequence < firstSequence;
    }
}
