package io.beacon.feed;

import io.beacon.matching.BookReader;
import java.util.LinkedHashMap;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;

/**
 * Finds the orders that an entry has cancelled without reporting them yet.
 *
 * <p>A cancellation covers all of a session's orders on a side or none, and a cancelled order never moves. The n live orders
 * of a session and side are therefore its newest n in the account's list. This class counts them, so its search ends at the
 * oldest newly cancelled order, and a cancellation that selects nothing costs nothing.
 */
final class PendingCancellations implements BookReader.CancellationListener {
    /** The numbers of live orders on one side. */
    private static final class OrderCounts {
        final Int2IntCounterMap byAccountId = new Int2IntCounterMap(0);
        final Int2IntCounterMap bySessionId = new Int2IntCounterMap(0);
    }

    /** The orders of one account that the current entry cancels. */
    private static final class Selection {
        final int accountId;
        final IntHashSet sessionIds = new IntHashSet();
        boolean allBids;
        boolean allAsks;

        Selection(int accountId) {
            this.accountId = accountId;
        }

        boolean coversSide(boolean buy) {
            return buy ? allBids : allAsks;
        }
    }

    private final BookReader reader;
    private final BookReader.OrderVisitor onCancelled;
    private final OrderCounts bidCounts = new OrderCounts();
    private final OrderCounts askCounts = new OrderCounts();
    private final LinkedHashMap<Integer, Selection> selectionsByAccountId = new LinkedHashMap<>();

    /** The orders that the search of the first selection has yet to find, or 0 before it starts. */
    private int remainingOrderCount;

    PendingCancellations(BookReader reader, BookReader.OrderVisitor onCancelled) {
        this.reader = reader;
        this.onCancelled = onCancelled;
    }

    @Override
    public void onSideCancelled(int accountId, boolean buy) {
        Selection selection = selectionsByAccountId.computeIfAbsent(accountId, Selection::new);
        selection.allBids |= buy;
        selection.allAsks |= !buy;
    }

    @Override
    public void onSessionCancelled(int accountId, int sessionId) {
        selectionsByAccountId
                .computeIfAbsent(accountId, Selection::new)
                .sessionIds
                .add(sessionId);
    }

    /** countChange is 1 for a live order that enters the book, and -1 for one that leaves it. */
    void changeOrderCount(int accountId, int sessionId, boolean buy, int countChange) {
        getCounts(buy).byAccountId.addAndGet(accountId, countChange);
        getCounts(buy).bySessionId.addAndGet(sessionId, countChange);
    }

    void clearOrderCounts() {
        for (OrderCounts counts : List.of(bidCounts, askCounts)) {
            counts.byAccountId.clear();
            counts.bySessionId.clear();
        }
    }

    void clearSelections() {
        selectionsByAccountId.clear();
    }

    boolean isEmpty() {
        return selectionsByAccountId.isEmpty();
    }

    /** Takes at most maxStepCount steps. The cancelling entry or expiry must be complete, counted, and the last one applied. */
    void reportCancelledOrders(int maxStepCount) {
        for (int stepCount = 0; stepCount < maxStepCount && !isEmpty(); stepCount++) {
            Selection selection = selectionsByAccountId.values().iterator().next();
            if (remainingOrderCount == 0) {
                remainingOrderCount = countOrders(selection, true) + countOrders(selection, false);
                reader.selectAccount(selection.accountId);
            } else {
                reader.visitPreviousAccountOrder((buy, price, quantity) -> visitOrder(selection, buy, price, quantity));
            }
            if (remainingOrderCount == 0) {
                selectionsByAccountId.remove(selection.accountId);
            }
        }
    }

    private int countOrders(Selection selection, boolean buy) {
        OrderCounts counts = getCounts(buy);
        return selection.coversSide(buy)
                ? counts.byAccountId.get(selection.accountId)
                : selection.sessionIds.stream()
                        .mapToInt(counts.bySessionId::get)
                        .sum();
    }

    private void visitOrder(Selection selection, boolean buy, long price, long remainingQuantity) {
        int sessionId = reader.getSessionId();
        if ((selection.coversSide(buy) || selection.sessionIds.contains(sessionId))
                && getCounts(buy).bySessionId.get(sessionId) > 0) {
            changeOrderCount(selection.accountId, sessionId, buy, -1);
            remainingOrderCount--;
            onCancelled.visitOrder(buy, price, remainingQuantity);
        }
    }

    private OrderCounts getCounts(boolean buy) {
        return buy ? bidCounts : askCounts;
    }
}
