package io.beacon.matching;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.OutcomeReason;

/** Applies CANCEL_ALL_AFTER. */
final class CancelAllAfterHandler extends CommandHandler {
    private final SessionDeadlines deadlines;

    CancelAllAfterHandler(
            PairControls controls,
            SessionTable sessions,
            OrderBook book,
            OutcomeWriter outcomes,
            SessionDeadlines deadlines) {
        super(controls, sessions, book, outcomes);
        this.deadlines = deadlines;
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        if (controls.getRulesVersion() < 4) {
            return rejectEntry(entry, session, OutcomeReason.PAIR_NOT_CONFIGURED);
        }
        long timeoutMillis = EntryRecord.getQuantity(entry);
        if (timeoutMillis < 0 || timeoutMillis > Records.MAX_CANCEL_ALL_AFTER_MILLIS) {
            return rejectEntry(entry, session, OutcomeReason.INVALID_TIMEOUT);
        }
        SessionDeadline deadline = SessionDeadline.createForAccount(
                SessionTable.getAccountIndex(session), (int) timeoutMillis, outcomes.getTimestampNanos());
        if (deadline.running() || deadlines.findDeadline(deadline.key()) != null) {
            deadlines.storeDeadline(deadline);
        }
        outcomes.appendAck(entry, session, OutcomeReason.NONE);
        return false;
    }
}
