package io.beacon.fix;

import io.beacon.protocol.Cursors;
import io.beacon.protocol.codec.OutcomeDecoder;
import java.util.function.IntToLongFunction;

/**
 * Creates the ExecIDs of a session, and the suffixes of its OrderIDs. A restore or an accepted loss makes the journal reuse sequences, so an identifier that a discarded
 * history may have used has a suffix that names its own history.
 */
final class ReportIds {
    private final FixSession session;
    private final IntToLongFunction firstAmbiguousSequenceByPairId;

    ReportIds(FixSession session, IntToLongFunction firstAmbiguousSequenceByPairId) {
        this.firstAmbiguousSequenceByPairId = firstAmbiguousSequenceByPairId;
        this.session = session;
    }

    /** Returns "" for 0. */
    static String formatSuffix(long historyTag) {
        return historyTag == 0 ? "" : "-" + Long.toUnsignedString(historyTag, Character.MAX_RADIX);
    }

    /** Returns the outcome's timestamp, which also identifies the history of a cursor, or 0 if its sequence was never used before. */
    private long getHistoryTag(int pairId, OutcomeDecoder outcome) {
        return Cursors.isUnambiguous(outcome.sequence(), firstAmbiguousSequenceByPairId.applyAsLong(pairId))
                ? 0
                : outcome.timestampNanos();
    }

    /** Returns the {@link Order#historyTag} of the order that outcome accepts, and 0 for any other outcome. */
    long selectOrderTag(int pairId, OutcomeDecoder outcome) {
        return TradingState.isPlacement(outcome) ? getHistoryTag(pairId, outcome) : 0;
    }

    String formatOutcomeId(int pairId, OutcomeDecoder outcome) {
        return pairId + "-" + outcome.sequence() + formatSuffix(getHistoryTag(pairId, outcome));
    }

    String formatAnswerId() {
        return formatSessionScopedId(
                "R", Long.toString(session.getTradingState().getAnswerCount()));
    }

    String formatCorrectionId(Order order) {
        return formatSessionScopedId("L", session.getLog().getTransactionSequence() + "-" + order.number);
    }

    String formatRestatementId(Order order) {
        return formatSessionScopedId("S", session.getLog().getTransactionSequence() + "-" + order.number);
    }

    private String formatSessionScopedId(String prefix, String position) {
        LogHistory history = session.getHistory();
        return prefix + session.getSessionId() + "-" + position
                + formatSuffix(history.rolledBack() ? history.generation() + history.restoreCount() : 0);
    }
}
