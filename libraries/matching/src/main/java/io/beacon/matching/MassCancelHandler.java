package io.beacon.matching;

import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.codec.OutcomeReason;

/** Applies MASS_CANCEL. */
final class MassCancelHandler extends CommandHandler {
    private final AccountScans scans;

    MassCancelHandler(
            PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes, AccountScans scans) {
        super(controls, sessions, book, outcomes);
        this.scans = scans;
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        int side = EntryRecord.getSide(entry);
        OutcomeReason reason = controls.checkCancelAllowed();
        if (reason == NONE && side > SELL) {
            reason = OutcomeReason.INVALID_SIDE;
        }
        outcomes.appendAck(entry, session, reason);
        if (reason == NONE) {
            scans.cancelAccountOrders(SessionTable.getAccountIndex(session), side, OutcomeReason.MASS_CANCEL);
        }
        return true;
    }
}
