package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;

/** Cancels or lists the orders of one account in the order in which they entered the book, one order per step. */
final class AccountScan {
    private final OrderBook book;
    private final SessionTable sessions;
    private final OutcomeWriter outcomes;
    private int nextIndex;
    /** NONE for a listing. */
    private OutcomeReason cancelReason = OutcomeReason.NONE;

    private int sideFilter;
    /** The requester of a listing, or the only session whose orders are cancelled, or NO_RECORD for all sessions. */
    private int sessionIndex;

    AccountScan(OrderBook book, SessionTable sessions, OutcomeWriter outcomes) {
        this.book = book;
        this.sessions = sessions;
        this.outcomes = outcomes;
    }

    boolean isActive() {
        return nextIndex != NO_RECORD;
    }

    /** side is NO_SIDE for both sides. */
    void startAccountCancel(long account, int side, OutcomeReason reason) {
        start(account, reason, side, NO_RECORD);
    }

    void startSessionCancel(int ownerIndex, OutcomeReason reason) {
        start(sessions.getAccount(sessions.getAddress(ownerIndex)), reason, EntryRecord.NO_SIDE, ownerIndex);
    }

    void startListing(int requesterIndex) {
        start(
                sessions.getAccount(sessions.getAddress(requesterIndex)),
                OutcomeReason.NONE,
                EntryRecord.NO_SIDE,
                requesterIndex);
    }

    /** Visits at most workBudget orders and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && remainingBudget > 0; remainingBudget--) {
            int index = nextIndex;
            long order = book.getAddress(index);
            nextIndex = getInt(order + OrderRecord.NEXT_IN_ACCOUNT);
            if (cancelReason == OutcomeReason.NONE) {
                outcomes.appendReportFor(
                        sessions.getAddress(sessionIndex), OutcomeType.OPEN_ORDER, cancelReason, order, true);
            } else if ((sideFilter == EntryRecord.NO_SIDE || sideFilter == OrderRecord.getSide(order))
                    && (sessionIndex == NO_RECORD || sessionIndex == OrderRecord.getSessionIndex(order))) {
                outcomes.appendCancelled(order, cancelReason, true);
                book.removeOrder(index);
            }
        }
        return remainingBudget;
    }

    private void start(long account, OutcomeReason cancelReason, int sideFilter, int sessionIndex) {
        nextIndex = getInt(account + SessionTable.ACCOUNT_FIRST_ORDER);
        this.cancelReason = cancelReason;
        this.sideFilter = sideFilter;
        this.sessionIndex = sessionIndex;
    }
}
