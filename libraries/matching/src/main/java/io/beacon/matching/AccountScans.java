package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.SessionExtensions.LISTING_SESSION;
import static io.beacon.matching.SessionExtensions.SCAN_FIRST_ORDER;
import static io.beacon.matching.SessionExtensions.SCAN_LAST_ORDER;
import static io.beacon.matching.SessionExtensions.SCAN_REPEAT_FLAG;
import static io.beacon.matching.SessionExtensions.SESSION_CANCELLATION;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.OutcomeType;
import io.beacon.protocol.codec.TradingStatus;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the section "Scans" of docs/matching-rules.md. A request marks an account's orders in constant time: a
 * cancellation covers the orders whose orderId is below its entrySequence, and a listing those whose parity differs from
 * the account's. The account's scan then yields their pending reports, one order per step.
 */
final class AccountScans {
    static final int MAX_STEPS_PER_ENTRY = 1_024;

    private final PairControls controls;
    private final OrderBook book;
    private final SessionTable sessions;
    private final SessionExtensions extensions;
    private final ScanQueue queue;
    private final OutcomeWriter outcomes;
    private long cancellationHash;
    private BookReader.@Nullable CancellationListener cancellationListener;

    // The other fields describe the current entry, which is budgetEntrySequence.
    private long budgetEntrySequence;
    private long remainingStepCount;
    private int runningAccount;
    private boolean continuingQueue;

    AccountScans(PairControls controls, OrderBook book, SessionTable sessions, OutcomeWriter outcomes) {
        this.controls = controls;
        this.book = book;
        this.sessions = sessions;
        this.outcomes = outcomes;
        extensions = sessions.extensions;
        queue = book.scanQueue;
    }

    void setCancellationListener(BookReader.CancellationListener listener) {
        cancellationListener = listener;
    }

    boolean hasCancellationListener() {
        return cancellationListener != null;
    }

    /** Gives the current entry its full number of steps again. */
    void renewBudget() {
        budgetEntrySequence = 0;
    }

    /** Returns whether the current entry has steps left to take. */
    boolean isActive() {
        return runningAccount != NO_RECORD || continuingQueue;
    }

    /** Returns whether CONTINUE_SCANS has a step to take. */
    boolean hasQueuedWork() {
        return !queue.isEmpty() || isEmptyingBook();
    }

    boolean isScanning(int accountIndex) {
        return (extensions.getField(accountIndex, SCAN_FIRST_ORDER)
                        | extensions.getField(accountIndex, SCAN_REPEAT_FLAG))
                != 0;
    }

    /** side is NO_SIDE for both sides. */
    void cancelAccountOrders(int accountIndex, int side, OutcomeReason reason) {
        for (int cancelledSide = EntryRecord.BUY; cancelledSide <= EntryRecord.SELL; cancelledSide++) {
            if (side == EntryRecord.NO_SIDE || side == cancelledSide) {
                storeCancellation(accountIndex, SessionExtensions.getCancellationOffset(cancelledSide), reason);
                if (cancellationListener != null) {
                    cancellationListener.onSideCancelled(
                            SessionTable.getAccountId(sessions.getAddress(accountIndex)),
                            cancelledSide == EntryRecord.BUY);
                }
            }
        }
        requestScan(accountIndex);
    }

    void cancelSessionOrders(int sessionIndex, OutcomeReason reason) {
        storeCancellation(sessionIndex, SESSION_CANCELLATION, reason);
        long session = sessions.getAddress(sessionIndex);
        if (cancellationListener != null) {
            cancellationListener.onSessionCancelled(
                    SessionTable.getAccountId(session), SessionTable.getSessionId(session));
        }
        requestScan(SessionTable.getAccountIndex(session));
    }

    /** The requester's account must not be scanning. */
    void listAccountOrders(int requesterIndex) {
        int accountIndex = SessionTable.getAccountIndex(sessions.getAddress(requesterIndex));
        SessionTable.toggleListingParity(sessions.getWritableAddress(accountIndex));
        extensions.setField(accountIndex, LISTING_SESSION, requesterIndex);
        requestScan(accountIndex);
    }

    /** Starts CONTINUE_SCANS. */
    void continueQueuedScans() {
        startBudget();
        continuingQueue = hasQueuedWork();
    }

    /** Takes at most workBudget steps of the current entry, and returns the unused budget. */
    int resume(int workBudget) {
        int remainingBudget = workBudget;
        for (; isActive() && remainingBudget > 0; remainingBudget--) {
            if (runningAccount != NO_RECORD) {
                advanceScan(runningAccount);
            } else if (isEmptyingBook()) {
                cancelBestOrder();
            } else {
                runningAccount = queue.removeFirstAccount();
            }
            remainingStepCount--;
            suspendIfDone();
        }
        return remainingBudget;
    }

    /** Uses one of the current entry's steps for the caller. Returns false if none is left. */
    boolean tryConsumeStep() {
        startBudget();
        if (remainingStepCount == 0) {
            return false;
        }
        remainingStepCount--;
        return true;
    }

    /** Takes one step for an account that is scanning. */
    void advanceScan(int accountIndex) {
        int index = extensions.getField(accountIndex, SCAN_FIRST_ORDER);
        if (index == NO_RECORD) {
            startPass(accountIndex);
            return;
        }
        int nextIndex = getInt(book.getAddress(index) + OrderRecord.NEXT_IN_ACCOUNT);
        book.prefetchRemovalOutOfLine(nextIndex);
        extensions.excludeFromScan(accountIndex, index, NO_RECORD, nextIndex);
        appendPendingReports(index);
    }

    /** Returns whether order is cancelled, and in the book only until its CANCELLED. */
    boolean isCancelled(long order) {
        return !queue.isEmpty() && findCancellation(order) != 0;
    }

    /** Returns whether the order with index had a pending report. A cancelled order leaves the book. */
    boolean appendPendingReports(int index) {
        long order = book.getAddress(index);
        int accountIndex = getAccountIndex(order);
        int segmentAndParity = getInt(order + OrderRecord.SEGMENT_AND_PARITY);
        boolean listed = (segmentAndParity ^ SessionTable.getListingParity(sessions.getAddress(accountIndex))) < 0;
        if (listed) {
            putInt(
                    book.getWritableAddress(index) + OrderRecord.SEGMENT_AND_PARITY,
                    segmentAndParity ^ Integer.MIN_VALUE);
            int requester = extensions.getField(accountIndex, LISTING_SESSION);
            long report = outcomes.appendReportFor(requester, OutcomeType.OPEN_ORDER, OutcomeReason.NONE, order, true);
            OutcomeWriter.setEntryType(report, EntryType.LIST_ORDERS.value());
        }
        long cancellation = findCancellation(order);
        if (cancellation != 0) {
            long report = outcomes.appendCancelled(order, OutcomeReason.get((short) (cancellation & 0xFF)), true);
            OutcomeWriter.setEntryType(report, (int) cancellation >>> Byte.SIZE);
            book.removeOrder(index);
        }
        return listed || cancellation != 0;
    }

    long getStateHash() {
        return Hashes.appendValue(cancellationHash, queue.getFirstAccount());
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(cancellationHash);
    }

    void readFields(ByteBuffer fields) {
        cancellationHash = fields.getLong();
    }

    boolean isEmptyingBook() {
        return (isDelisted() || controls.hasUnfundedOrders()) && book.getOrderCount() > 0;
    }

    private boolean isDelisted() {
        return controls.getTradingStatus() == TradingStatus.DELISTED;
    }

    private void cancelBestOrder() {
        int index = book.getBestOrder(book.hasOrderWithin(EntryRecord.BUY, 0) ? EntryRecord.BUY : EntryRecord.SELL);
        book.prefetchRemovalOutOfLine(getInt(book.getAddress(index) + OrderRecord.NEXT_IN_SEGMENT));
        if (!appendPendingReports(index)) {
            OutcomeReason reason = isDelisted() ? OutcomeReason.PAIR_DELISTED : OutcomeReason.INSUFFICIENT_FUNDS;
            outcomes.appendCancelled(book.getAddress(index), reason, true);
            book.removeOrder(index);
        }
    }

    private int getAccountIndex(long order) {
        return SessionTable.getAccountIndex(sessions.getAddress(OrderRecord.getSessionIndex(order)));
    }

    /** Returns the latest cancellation that covers order, or 0. */
    private long findCancellation(long order) {
        long cancellation = Math.max(
                getLong(extensions.getAddress(OrderRecord.getSessionIndex(order)) + SESSION_CANCELLATION),
                getLong(extensions.getAddress(getAccountIndex(order))
                        + SessionExtensions.getCancellationOffset(OrderRecord.getSide(order))));
        return OrderRecord.getOrderId(order) < cancellation >>> Short.SIZE ? cancellation : 0;
    }

    private void storeCancellation(int index, int offset, OutcomeReason reason) {
        long cancellation =
                outcomes.getEntrySequence() << Short.SIZE | outcomes.getEntryType() << Byte.SIZE | reason.value();
        long field = extensions.getWritableAddress(index) + offset;
        putLong(field, Math.max(getLong(field), cancellation)); // An expiry outranks the rest of its entry.
        cancellationHash = Hashes.appendValue(cancellationHash + cancellation, (long) index << Byte.SIZE | offset);
    }

    private void requestScan(int accountIndex) {
        if (isScanning(accountIndex)) {
            extensions.setField(accountIndex, SCAN_REPEAT_FLAG, 1);
            return;
        }
        startBudget();
        startPass(accountIndex);
        runningAccount = accountIndex;
        suspendIfDone();
    }

    private void startPass(int accountIndex) {
        long account = sessions.getAddress(accountIndex);
        extensions.setField(accountIndex, SCAN_FIRST_ORDER, getInt(account + SessionTable.ACCOUNT_FIRST_ORDER));
        extensions.setField(accountIndex, SCAN_LAST_ORDER, getInt(account + SessionTable.ACCOUNT_LAST_ORDER));
        extensions.setField(accountIndex, SCAN_REPEAT_FLAG, 0);
    }

    private void startBudget() {
        if (budgetEntrySequence != outcomes.getEntrySequence()) {
            budgetEntrySequence = outcomes.getEntrySequence();
            remainingStepCount = controls.getRulesVersion() >= 2 ? MAX_STEPS_PER_ENTRY : Long.MAX_VALUE;
        }
    }

    private void suspendIfDone() {
        if (runningAccount == NO_RECORD || !isScanning(runningAccount)) {
            runningAccount = NO_RECORD;
        } else if (remainingStepCount == 0) {
            queue.addAccount(runningAccount);
            runningAccount = NO_RECORD;
        }
        continuingQueue &= remainingStepCount > 0 && hasQueuedWork();
    }
}
