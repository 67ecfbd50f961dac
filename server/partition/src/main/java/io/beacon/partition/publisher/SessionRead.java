package io.beacon.partition.publisher;

import io.beacon.protocol.Continuations;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.runtime.Connection;
import org.agrona.collections.LongArrayList;

/**
 * The position of one ReadSessionOutcomes. A chain is linked backward, so the read goes back one checkpoint at a time until it meets its
 * cursor. It skips the checkpoint intervals in which the session has no outcome.
 */
final class SessionRead {
    record Key(Connection connection, int requestId) {}

    final Key key;
    final int pairId;
    final int sessionId;

    /** The cursor of the last batch that was sent. */
    long sentCursor;

    long reportedProgressCount;
    int idleTickCount;

    /** Outcomes of the chain after cursor, in descending order. */
    private final LongArrayList targetSequences = new LongArrayList();

    private final long stopTimestampNanos;
    private long minTimestampNanos;
    private long cursor;
    private int remainingCount;

    SessionRead(Key key, ReadSessionOutcomesDecoder request) {
        this.key = key;
        pairId = request.pairId();
        sessionId = request.sessionId();
        cursor = request.cursor();
        sentCursor = cursor;
        minTimestampNanos = request.minTimestampNanos();
        stopTimestampNanos = request.stopTimestampNanos();
        remainingCount = Math.max(1, request.maxOutcomeCount());
        targetSequences.addLong(request.lastSequence());
    }

    boolean isFinished() {
        return targetSequences.isEmpty() || remainingCount == 0;
    }

    long getCursor() {
        return cursor;
    }

    /** Returns the lowest outcome that the read is known to need. Requires that it is not finished. */
    long getTargetSequence() {
        return targetSequences.getLong(targetSequences.size() - 1);
    }

    /** Returns false if the read first needs the predecessor of outcome, which becomes its target. */
    boolean tryAdvance(OutcomeDecoder outcome) {
        boolean predecessorsTooOld = minTimestampNanos > 0 && outcome.timestampNanos() < stopTimestampNanos;
        long previousSequence = Continuations.getPreviousChainSequence(outcome);
        if (previousSequence > cursor && !predecessorsTooOld) {
            targetSequences.addLong(previousSequence);
            return false;
        }
        cursor = outcome.sequence();
        if (cursor == getTargetSequence()) {
            targetSequences.popLong();
        }
        return true;
    }

    /** Returns whether to send the outcome to which the read has just advanced. */
    boolean selectOutcome(OutcomeDecoder outcome) {
        if (minTimestampNanos > 0 && outcome.timestampNanos() < minTimestampNanos) {
            return false;
        }
        minTimestampNanos = 0;
        remainingCount--;
        return true;
    }
}
