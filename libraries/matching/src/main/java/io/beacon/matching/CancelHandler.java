package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.codec.OutcomeReason;

/** Applies CANCEL. */
final class CancelHandler extends CommandHandler {

    CancelHandler(PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes) {
        super(controls, sessions, book, outcomes);
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        int index = findTargetOrder(entry, sessionIndex, session, locator);
        OutcomeReason reason = controls.checkCancelAllowed();
        if (reason != NONE || index == NO_RECORD) {
            return rejectEntry(entry, session, reason != NONE ? reason : OutcomeReason.UNKNOWN_ORDER);
        }
        long order = book.getAddress(index);
        OutcomeWriter.setRemainingQuantity(acceptChange(entry, session, order, true), 0);
        if (OrderRecord.getSessionIndex(order) != sessionIndex) {
            outcomes.appendCancelled(order, OutcomeReason.REQUESTED, true);
        }
        book.removeOrder(index, order, sessions.getAccount(sessionIndex, session), locator);
        return false;
    }
}
