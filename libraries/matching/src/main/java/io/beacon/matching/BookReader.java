package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.lang.ref.Reference;
import java.util.function.LongConsumer;

/** Reads the resting orders of a state without changing it. Used between entries or {@link #isAfterExpiry after an expiry}, on the state's thread. */
public final class BookReader {
    public interface OrderVisitor {
        void visitOrder(boolean buy, long price, long remainingQuantity);
    }

    /** Receives each cancellation of several orders while its entry is applied, before any of their reports. */
    public interface CancellationListener {
        void onSideCancelled(int accountId, boolean buy);

        void onSessionCancelled(int accountId, int sessionId);
    }

    private final PairState state;
    private final OrderBook book;
    private int nextSide = EntryRecord.BUY;
    private int nextOrder = NO_RECORD;
    private int previousAccountOrder = NO_RECORD;
    private long visitedOrder;

    public BookReader(PairState state) {
        this.state = state;
        book = state.getBook();
    }

    /** Replaces the state's listener. */
    public void setCancellationListener(CancellationListener listener) {
        state.getScans().setCancellationListener(listener);
    }

    /** Returns whether the last outcomes are those of deadlines that expire before an entry. */
    public boolean isBeforeOwnEffect() {
        return state.getProcessor().isBeforeOwnEffect();
    }

    /** Returns whether that expiry is complete. A state with a cancellation listener ends a call of applyEntries there. */
    public boolean isAfterExpiry() {
        return state.getProcessor().isAfterExpiry();
    }

    /** listener receives the order's price for each FILL of an uncross, in their order, while the entry is applied. */
    public void setAuctionFillListener(LongConsumer listener) {
        state.getUncross().setLimitPriceListener(listener);
    }

    /** Returns whether the book has orders, and a delisting or the start of the funds check has cancelled all of them. */
    public boolean isBookCancelled() {
        return state.getScans().isEmptyingBook();
    }

    /**
     * Visits the next maxOrderCount orders: the bids and then the asks, in priority order. Returns false once it has
     * visited them all. It skips the orders that an account's scan has yet to report as cancelled, but not those of a cancelled
     * book. No entry may be applied between the first call and the last.
     */
    public boolean visitNextOrders(int maxOrderCount, OrderVisitor visitor) {
        state.requireOpen();
        try {
            for (int count = 0; count < maxOrderCount; count++) {
                while (nextOrder == NO_RECORD) {
                    if (nextSide > EntryRecord.SELL) {
                        return false;
                    }
                    nextOrder = book.hasOrderWithin(nextSide, 0) ? book.getBestOrder(nextSide) : NO_RECORD;
                    nextSide++;
                }
                long order = book.getAddress(nextOrder);
                if (!state.getScans().isCancelled(order)) {
                    visitRecord(nextOrder, visitor);
                }
                nextOrder = book.findNextOrder(order);
            }
            return true;
        } finally {
            Reference.reachabilityFence(state);
        }
    }

    /** Visits the account's open order with clientOrderId, if there is one. */
    public void visitOrder(int accountId, long clientOrderId, OrderVisitor visitor) {
        state.requireOpen();
        try {
            int index = book.findOrder(accountId, clientOrderId);
            if (index != NO_RECORD) {
                visitRecord(index, visitor);
            }
        } finally {
            Reference.reachabilityFence(state);
        }
    }

    /** Makes {@link #visitPreviousAccountOrder} start at the account's newest order. */
    public void selectAccount(int accountId) {
        state.requireOpen();
        try {
            int accountIndex = book.sessions.findAccount(accountId);
            previousAccountOrder = accountIndex == NO_RECORD
                    ? NO_RECORD
                    : getInt(book.sessions.getAddress(accountIndex) + SessionTable.ACCOUNT_LAST_ORDER);
        } finally {
            Reference.reachabilityFence(state);
        }
    }

    /** Visits one more order of the selected account, cancelled or not. No entry may have been applied since the selection. */
    public void visitPreviousAccountOrder(OrderVisitor visitor) {
        state.requireOpen();
        if (previousAccountOrder == NO_RECORD) {
            throw new IllegalStateException("the selected account has no further order: pairId=" + state.getPairId());
        }
        try {
            previousAccountOrder = getInt(visitRecord(previousAccountOrder, visitor) + OrderRecord.PREVIOUS_IN_ACCOUNT);
        } finally {
            Reference.reachabilityFence(state);
        }
    }

    /** This and the next three methods describe the order that is being visited. Only a visitor may call them. */
    public long getOrderId() {
        return OrderRecord.getOrderId(visitedOrder);
    }

    public long getClientOrderId() {
        return OrderRecord.getClientOrderId(visitedOrder);
    }

    public int getAccountId() {
        return book.getAccountId(visitedOrder);
    }

    public int getSessionId() {
        return SessionTable.getSessionId(book.sessions.getAddress(OrderRecord.getSessionIndex(visitedOrder)));
    }

    /** Returns the order's address. */
    private long visitRecord(int index, OrderVisitor visitor) {
        long order = book.getAddress(index);
        visitedOrder = order;
        visitor.visitOrder(
                OrderRecord.getSide(order) == EntryRecord.BUY,
                OrderRecord.getPrice(order),
                OrderRecord.getRemainingQuantity(order));
        return order;
    }
}
