package io.beacon.matching;

import static io.beacon.matching.RecordPool.NO_RECORD;

import java.lang.ref.Reference;

/** Reads the resting orders of a state without changing it. Used between entries, on the state's thread. */
public final class BookReader {
    public interface OrderVisitor {
        void visitOrder(boolean buy, long price, long remainingQuantity);
    }

    private final PairState state;
    private final OrderBook book;
    private int nextSide = EntryRecord.BUY;
    private int nextOrder = NO_RECORD;
    private long visitedOrder;

    public BookReader(PairState state) {
        this.state = state;
        book = state.getBook();
    }

    /**
     * Visits the next maxOrderCount orders: the bids and then the asks, in priority order. Returns false once it has
     * visited them all. No entry may be applied between the first call and the last.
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
                nextOrder = book.findNextOrder(visitRecord(nextOrder, visitor));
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

    /** This and the next two methods describe the order that is being visited. Only a visitor may call them. */
    public long getOrderId() {
        return OrderRecord.getOrderId(visitedOrder);
    }

    public long getClientOrderId() {
        return OrderRecord.getClientOrderId(visitedOrder);
    }

    public int getAccountId() {
        return book.getAccountId(visitedOrder);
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
