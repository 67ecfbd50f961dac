package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.codec.OutcomeReason.NONE;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/** Applies LIST_ORDERS. */
final class ListOrdersHandler extends CommandHandler {
    private final AccountScans scans;

    ListOrdersHandler(
            PairControls controls, SessionTable sessions, OrderBook book, OutcomeWriter outcomes, AccountScans scans) {
        super(controls, sessions, book, outcomes);
        this.scans = scans;
    }

    @Override
    boolean applyCommandOutOfLine(long entry, int sessionIndex, long session, long locator) {
        boolean listsAll = EntryRecord.getClientOrderId(entry) == 0;
        int index = findExistingOrder(entry, sessionIndex, session, locator);
        OutcomeReason reason = controls.checkConfigured();
        if (reason == NONE && !listsAll && index == NO_RECORD) {
            reason = OutcomeReason.UNKNOWN_ORDER;
        } else if (reason == NONE && listsAll && scans.isScanning(SessionTable.getAccountIndex(session))) {
            reason = OutcomeReason.REPORTS_PENDING;
        }
        long ack = outcomes.appendAck(entry, session, reason);
        if (reason != NONE) {
            return false;
        }
        if (listsAll) {
            OutcomeWriter.setRemainingQuantity(
                    ack, getInt(sessions.getAccount(session) + SessionTable.ACCOUNT_ORDER_COUNT));
            scans.listAccountOrders(sessionIndex);
        } else {
            OutcomeWriter.setRemainingQuantity(ack, 1);
            outcomes.appendReportFor(sessionIndex, OutcomeType.OPEN_ORDER, NONE, book.getAddress(index), true);
        }
        return true;
    }
}
