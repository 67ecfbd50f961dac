package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

import io.beacon.protocol.Records;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Yields the pending reports that must precede the ack of a command, one order per step. It holds a copy of the entry. */
final class PrecedingReports {
    private final PairControls controls;
    private final SessionTable sessions;
    private final OrderBook book;
    private final AccountScans scans;
    private final FundsHandler fundsHandler;
    private final UnsafeBuffer record = new UnsafeBuffer(ByteBuffer.allocateDirect(Records.ENTRY_LENGTH));
    private final long entry = record.addressOffset();
    private int sessionIndex;

    PrecedingReports(
            PairControls controls,
            SessionTable sessions,
            OrderBook book,
            AccountScans scans,
            FundsHandler fundsHandler) {
        this.fundsHandler = fundsHandler;
        this.controls = controls;
        this.sessions = sessions;
        this.book = book;
        this.scans = scans;
    }

    void holdCommand(long command, int commandSessionIndex) {
        NativeMemory.copyBytes(command, entry, Records.ENTRY_LENGTH);
        sessionIndex = commandSessionIndex;
    }

    boolean isActive() {
        return sessionIndex != NO_RECORD;
    }

    /** Returns the address of the held entry. */
    long releaseCommand() {
        sessionIndex = NO_RECORD;
        return entry;
    }

    /** Takes one step, or returns false if the command can be applied. */
    boolean tryStep() {
        long session = sessions.getAddress(sessionIndex);
        int accountId = SessionTable.getAccountId(session);
        if (Records.isFundsCommand(EntryRecord.getRawEntryType(entry))) {
            return tryEndScan(fundsHandler.findAccountToScan(entry, accountId));
        }
        if (EntryRecord.getEntryType(entry) == EntryType.CANCEL_ALL_AFTER) {
            return false;
        }
        int accountIndex = SessionTable.getAccountIndex(session);
        int index = book.findOrder(accountId, EntryRecord.getClientOrderId(entry));
        if (tryReportOrder(index)) {
            return true;
        }
        return switch (EntryRecord.getEntryType(entry)) {
            case NEW_ORDER ->
                tryReportCrossedOrder(EntryRecord.getSide(entry))
                        || tryLowerOrderCounts(accountIndex)
                        || tryReleaseFunds(session, EntryRecord.getSide(entry));
            case REPLACE ->
                index != NO_RECORD
                        && (tryReportOrder(book.findOrder(accountId, EntryRecord.getRelatedId(entry)))
                                || tryReportCrossedOrder(OrderRecord.getSide(book.getAddress(index)))
                                || tryReleaseFunds(session, OrderRecord.getSide(book.getAddress(index))));
            case LIST_ORDERS ->
                EntryRecord.getClientOrderId(entry) == 0
                        && tryAdvanceScan(
                                accountIndex, getAccountOrderCount(accountIndex) > AccountScans.MAX_STEPS_PER_ENTRY);
            default -> false;
        };
    }

    private boolean tryEndScan(int accountId) {
        int accountIndex = accountId == FundsHandler.NO_ACCOUNT ? NO_RECORD : sessions.findAccount(accountId);
        return accountIndex != NO_RECORD && tryTakeUncountedStep(accountIndex);
    }

    private boolean tryReleaseFunds(long session, int side) {
        FundsLedger funds = book.getFunds();
        return funds != null
                && (side == EntryRecord.BUY || side == EntryRecord.SELL)
                && !funds.coversEntry(SessionTable.getAccountId(session), side, entry)
                && tryTakeUncountedStep(SessionTable.getAccountIndex(session));
    }

    private boolean tryTakeUncountedStep(int accountIndex) {
        boolean scanning = scans.isScanning(accountIndex);
        if (scanning) {
            scans.advanceScan(accountIndex);
        }
        return scanning;
    }

    private boolean tryReportOrder(int index) {
        return index != NO_RECORD && scans.appendPendingReports(index);
    }

    private boolean tryReportCrossedOrder(int side) {
        long price = EntryRecord.getPrice(entry);
        if (side < EntryRecord.BUY || side > EntryRecord.SELL || !isCrossing(side, price)) {
            return false;
        }
        int index = book.getBestOrder(OrderBook.getOppositeSide(side));
        if (!scans.isCancelled(book.getAddress(index))) {
            return false;
        }
        book.prefetchRemovalOutOfLine(getInt(book.getAddress(index) + OrderRecord.NEXT_IN_SEGMENT));
        return tryReportOrder(index);
    }

    private boolean isCrossing(int side, long price) {
        return price > 0
                ? book.isCrossing(side, price)
                : price == 0
                        && controls.getRulesVersion() >= 3
                        && book.hasOrderWithin(OrderBook.getOppositeSide(side), 0);
    }

    private int getAccountOrderCount(int accountIndex) {
        return getInt(sessions.getAddress(accountIndex) + SessionTable.ACCOUNT_ORDER_COUNT);
    }

    private boolean tryLowerOrderCounts(int accountIndex) {
        OutcomeReason reason = controls.checkOrderCounts(getAccountOrderCount(accountIndex), book.getOrderCount());
        if (reason == OutcomeReason.BOOK_FULL && !book.scanQueue.isEmpty() && tryAdmitStep(false)) {
            if (scans.isScanning(book.scanQueue.getFirstAccount())) {
                scans.advanceScan(book.scanQueue.getFirstAccount());
            } else {
                book.scanQueue.removeFirstAccount();
            }
            return true;
        }
        return reason == OutcomeReason.ACCOUNT_ORDER_LIMIT && tryAdvanceScan(accountIndex, false);
    }

    /** counted is whether the step counts toward the entry's limit. Before rules version 3, every step does. */
    private boolean tryAdmitStep(boolean counted) {
        return (!counted && controls.getRulesVersion() >= 3) || scans.tryConsumeStep();
    }

    private boolean tryAdvanceScan(int accountIndex, boolean counted) {
        return scans.isScanning(accountIndex) && tryAdmitStep(counted) && tryTakeUncountedStep(accountIndex);
    }
}
