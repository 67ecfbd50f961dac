package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;

/**
 * Finds from sums, without visiting the orders, that a FILL_OR_KILL order cannot be filled. It finds every such order,
 * unless cancelled orders whose reports are pending hide the shortfall.
 */
final class LiquidityCheck {
    private final SessionTable sessions;
    private final OrderBook book;
    private final AccountScans scans;
    private final QuantitySum available = new QuantitySum();
    private final QuantitySum required = new QuantitySum();

    LiquidityCheck(SessionTable sessions, OrderBook book, AccountScans scans) {
        this.sessions = sessions;
        this.book = book;
        this.scans = scans;
    }

    boolean isUnfillable(long taker, int makerSide, long limitKey) {
        required.clear();
        required.addQuantity(OrderRecord.getQuantity(taker));
        if (isInsufficientFrom(makerSide, limitKey)) {
            return true;
        }
        long account = sessions.getAccount(sessions.getAddress(OrderRecord.getSessionIndex(taker)));
        if (getInt(account + SessionTable.ACCOUNT_ORDER_COUNT) == 0) {
            return false;
        }
        if (!SessionTable.isIndexed(account, makerSide)) {
            book.accountLevels.indexSide(sessions.prepareWrite(account), makerSide);
        }
        if (OrderRecord.getSelfTradePrevention(taker) == EntryRecord.CANCEL_MAKER) {
            book.accountLevels.sumLevelsFrom(account, makerSide, limitKey, required);
            return available.isBelow(required);
        }
        long ownKey = book.accountLevels.findBestKey(account, makerSide);
        return ownKey >= limitKey
                && isInsufficientFrom(makerSide, ownKey + 1)
                && isBlockedInLevel(account, makerSide, ownKey);
    }

    /** Sets available to the quantity of the levels from minKey. */
    private boolean isInsufficientFrom(int side, long minKey) {
        available.clear();
        book.getBookSide(side).getTree().sumLevelsFrom(minKey, available);
        return available.isBelow(required);
    }

    private boolean isBlockedInLevel(long account, int side, long ownKey) {
        long level = book.getBookSide(side).findOrAddLevel(ownKey);
        boolean isLongLevel = QuantitySum.getOrderCount(level + PriceTree.LEVEL_SUM) > LevelSegments.MAX_ORDER_COUNT;
        long order = book.getAddress(
                isLongLevel
                        ? book.accountLevels.findBestOrder(account, side)
                        : getInt(level + PriceTree.LEVEL_FIRST_ORDER));
        while (book.getAccountId(order) != SessionTable.getAccountId(account)) {
            order = book.getAddress(getInt(order + OrderRecord.NEXT_IN_LEVEL));
        }
        book.segments.sumQuantityAhead(level, order, available, required);
        return available.isBelow(required) && !scans.isCancelled(order);
    }
}
