package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.OrderRecord.NEXT_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.NEXT_IN_LEVEL;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_LEVEL;
import static io.beacon.matching.OrderRecord.getAccountId;
import static io.beacon.matching.OrderRecord.getClientOrderId;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getSide;
import static io.beacon.matching.OrderRecord.hashOrder;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.SessionTable.ACCOUNT_FIRST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_LAST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_ORDER_COUNT;

import java.nio.ByteBuffer;

/**
 * The resting orders of a pair. Each is in the list of its price level, in the list of its account, and in the index by
 * (accountId, clientOrderId). Parameters named index are record indexes; order and account are addresses.
 */
final class OrderBook {
    private final SessionTable sessions;
    private final RecordPool orders;
    private final RecordPool treeNodes;
    private final RecordPool retentionTables;
    private final HashIndex ordersByClientId;
    /** Bids, then asks. An array lookup avoids an unpredictable branch on the side. */
    private final BookSide[] bookSides;

    private long orderCount;
    private long orderHashSum;
    /** Priority follows orderId except for replaced orders, so the state hash also covers each loss of priority. */
    private long priorityHash;

    private int candidateAccountId;
    private long candidateClientOrderId;
    private long candidateLocator;
    private int candidatePageCount = -1;
    private int candidateIndex;

    OrderBook(PageStore store, SessionTable sessions, long hashSeed) {
        this.sessions = sessions;
        orders = new RecordPool(store, OrderRecord.LENGTH, pageNumber -> {});
        treeNodes = new RecordPool(store, PriceTree.NODE_LENGTH, pageNumber -> {});
        ordersByClientId = new HashIndex(store, orders, OrderRecord.ACCOUNT_ID, OrderRecord.CLIENT_ORDER_ID, hashSeed);
        retentionTables = new RecordPool(store, BookSide.RETENTION_TABLE_LENGTH, pageNumber -> {});
        bookSides = new BookSide[] {
            new BookSide(new PriceTree(treeNodes, EntryRecord.BUY), retentionTables),
            new BookSide(new PriceTree(treeNodes, EntryRecord.SELL), retentionTables)
        };
    }

    long getOrderCount() {
        return orderCount;
    }

    long getStateHash() {
        return Hashes.appendValue(orderHashSum, priorityHash);
    }

    HashIndex getOrdersByClientId() {
        return ordersByClientId;
    }

    long getAddress(int index) {
        return orders.getAddress(index);
    }

    void prefetchOrder(int index, LineLoader loader) {
        orders.prefetchLine(index, loader);
    }

    /**
     * Supplies a lookup that was made in advance, and is used if it is still correct.
     *
     * @param locator the key's locator when the index had indexPageCount pages
     * @param index any order record, or NO_RECORD
     */
    void setCandidate(int accountId, long clientOrderId, long locator, int indexPageCount, int index) {
        candidateAccountId = accountId;
        candidateClientOrderId = clientOrderId;
        candidateLocator = locator;
        candidatePageCount = indexPageCount;
        candidateIndex = index;
    }

    /** Returns the index of the open order, or NO_RECORD. */
    int findOrder(int accountId, long clientOrderId) {
        if (candidateIndex != NO_RECORD) {
            long order = orders.getAddress(candidateIndex);
            if (getClientOrderId(order) == clientOrderId
                    && getAccountId(order) == accountId
                    && OrderRecord.getSessionIndex(order) != NO_RECORD) {
                return candidateIndex;
            }
        }
        return ordersByClientId.findRecord(locateKey(accountId, clientOrderId), accountId, clientOrderId);
    }

    static int getOppositeSide(int side) {
        return EntryRecord.BUY + EntryRecord.SELL - side;
    }

    /** Returns the tree key of a positive price: price - 1 for a bid, and Long.MAX_VALUE - price for an ask. */
    static long getKey(int side, long price) {
        long askMask = (long) EntryRecord.BUY - side;
        return ((price + ~askMask) ^ askMask) & Long.MAX_VALUE;
    }

    /** Returns whether side has an order whose key is at least minimumKey. */
    boolean hasOrderWithin(int side, long minimumKey) {
        return getBookSide(side).getBestKey() >= minimumKey;
    }

    /** Returns whether an order on side with the limit price would cross. */
    boolean isCrossing(int side, long price) {
        int oppositeSide = getOppositeSide(side);
        return hasOrderWithin(oppositeSide, getKey(oppositeSide, price));
    }

    /** Returns the index of the order with the highest priority on side, which must not be empty. */
    int getBestOrder(int side) {
        return getBookSide(side).getBestOrder();
    }

    /** Returns the index of the order that follows order in price-time priority, or NO_RECORD. */
    int findNextOrder(long order) {
        int next = getInt(order + NEXT_IN_LEVEL);
        if (next != NO_RECORD) {
            return next;
        }
        int side = getSide(order);
        return getBookSide(side).findFirstOrderAfter(getKey(side, getPrice(order)));
    }

    BookSide getBookSide(int side) {
        return bookSides[side - EntryRecord.BUY];
    }

    /** Adds a copy of the order at source, as the last of its level and of its account. */
    void addOrder(long source) {
        int index = orders.allocateRecord();
        long order = orders.getWritableAddress(index);
        OrderRecord.copyOrder(source, order);
        int side = getSide(source);
        long level = treeNodes.prepareWrite(getBookSide(side).findOrAddLevel(getKey(side, getPrice(source))));
        int previous = getInt(level + PriceTree.LEVEL_LAST_ORDER);
        putInt(order + PREVIOUS_IN_LEVEL, previous);
        putInt(order + NEXT_IN_LEVEL, NO_RECORD);
        putInt(getLinkAddress(previous, NEXT_IN_LEVEL, level + PriceTree.LEVEL_FIRST_ORDER), index);
        putInt(level + PriceTree.LEVEL_LAST_ORDER, index);
        appendToAccount(order, index);
        ordersByClientId.addRecord(locateOrder(source), index);
        orderHashSum += hashOrder(source);
        orderCount++;
    }

    void removeOrder(int index) {
        long order = orders.getAddress(index);
        removeFromLevel(order);
        removeFromAccount(order);
        ordersByClientId.removeRecord(locateOrder(order), index);
        orderHashSum -= hashOrder(order);
        orderCount--;
        // A free record keeps its key, so findOrder recognizes it by its session.
        putInt(orders.getWritableAddress(index) + OrderRecord.SESSION_INDEX, NO_RECORD);
        orders.freeRecord(index);
    }

    /** Removes an order that loses its priority, and copies it to destination. */
    void extractOrder(int index, long destination) {
        OrderRecord.copyOrder(orders.getAddress(index), destination);
        priorityHash = Hashes.appendValue(priorityHash + orderHashSum, OrderRecord.getOrderId(destination));
        removeOrder(index);
    }

    /** Adds to the filled quantity. The caller removes the order if nothing remains. */
    void fillOrder(int index, long quantity) {
        long order = orders.getWritableAddress(index);
        orderHashSum -= hashOrder(order);
        OrderRecord.addFilledQuantity(order, quantity);
        orderHashSum += hashOrder(order);
    }

    /** Changes an order without a loss of priority. */
    void amendOrder(int index, long clientOrderId, long quantity) {
        long order = orders.getWritableAddress(index);
        orderHashSum -= hashOrder(order);
        if (clientOrderId != getClientOrderId(order)) {
            ordersByClientId.removeRecord(locateOrder(order), index);
            putLong(order + OrderRecord.CLIENT_ORDER_ID, clientOrderId);
            ordersByClientId.addRecord(locateOrder(order), index);
        }
        putLong(order + OrderRecord.QUANTITY, quantity);
        orderHashSum += hashOrder(order);
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(orderCount).putLong(orderHashSum).putLong(priorityHash);
        orders.writeFields(fields);
        treeNodes.writeFields(fields);
        retentionTables.writeFields(fields);
        ordersByClientId.writeFields(fields);
        for (BookSide bookSide : bookSides) {
            bookSide.writeFields(fields);
        }
    }

    void readFields(ByteBuffer fields) {
        orderCount = fields.getLong();
        orderHashSum = fields.getLong();
        priorityHash = fields.getLong();
        orders.readFields(fields);
        treeNodes.readFields(fields);
        retentionTables.readFields(fields);
        ordersByClientId.readFields(fields);
        for (BookSide bookSide : bookSides) {
            bookSide.readFields(fields);
        }
    }

    private long locateOrder(long order) {
        return locateKey(getAccountId(order), getClientOrderId(order));
    }

    private long locateKey(int accountId, long clientOrderId) {
        boolean isCandidate = clientOrderId == candidateClientOrderId
                && accountId == candidateAccountId
                && candidatePageCount == ordersByClientId.getPageCount();
        return isCandidate ? candidateLocator : ordersByClientId.locateKey(accountId, clientOrderId);
    }

    private long getWritableAccount(long order) {
        return sessions.getWritableAccount(sessions.getAddress(OrderRecord.getSessionIndex(order)));
    }

    private void appendToAccount(long order, int index) {
        long account = getWritableAccount(order);
        int previous = getInt(account + ACCOUNT_LAST_ORDER);
        putInt(order + PREVIOUS_IN_ACCOUNT, previous);
        putInt(order + NEXT_IN_ACCOUNT, NO_RECORD);
        putInt(getLinkAddress(previous, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER), index);
        putInt(account + ACCOUNT_LAST_ORDER, index);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) + 1);
    }

    private void removeFromAccount(long order) {
        long account = getWritableAccount(order);
        int previous = getInt(order + PREVIOUS_IN_ACCOUNT);
        int next = getInt(order + NEXT_IN_ACCOUNT);
        putInt(getLinkAddress(previous, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER), next);
        putInt(getLinkAddress(next, PREVIOUS_IN_ACCOUNT, account + ACCOUNT_LAST_ORDER), previous);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) - 1);
    }

    private void removeFromLevel(long order) {
        int previous = getInt(order + PREVIOUS_IN_LEVEL);
        int next = getInt(order + NEXT_IN_LEVEL);
        if (Math.min(previous, next) != NO_RECORD) {
            // An order between two others is removed without finding its level.
            putInt(orders.getWritableAddress(previous) + NEXT_IN_LEVEL, next);
            putInt(orders.getWritableAddress(next) + PREVIOUS_IN_LEVEL, previous);
            return;
        }
        BookSide bookSide = getBookSide(getSide(order));
        long key = getKey(getSide(order), getPrice(order));
        long level = treeNodes.prepareWrite(bookSide.findOrAddLevel(key));
        putInt(getLinkAddress(previous, NEXT_IN_LEVEL, level + PriceTree.LEVEL_FIRST_ORDER), next);
        putInt(getLinkAddress(next, PREVIOUS_IN_LEVEL, level + PriceTree.LEVEL_LAST_ORDER), previous);
        bookSide.onOrderRemoved(level, key);
    }

    /** Returns the writable address of the neighbor's link, or listEnd if there is no neighbor. It has no branch. */
    private long getLinkAddress(int neighborIndex, int linkOffset, long listEnd) {
        long link = orders.getWritableAddress(neighborIndex) + linkOffset;
        long absentMask = (neighborIndex - 1L) >> 63;
        return link ^ ((link ^ listEnd) & absentMask);
    }
}
