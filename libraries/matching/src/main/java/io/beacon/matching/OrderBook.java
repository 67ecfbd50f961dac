package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.OrderRecord.NEXT_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.NEXT_IN_LEVEL;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_LEVEL;
import static io.beacon.matching.OrderRecord.getClientOrderId;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getSide;
import static io.beacon.matching.OrderRecord.hashOrder;
import static io.beacon.matching.PriceTree.LEVEL_FIRST_ORDER;
import static io.beacon.matching.PriceTree.LEVEL_LAST_ORDER;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.SessionTable.ACCOUNT_FIRST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_LAST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_ORDER_COUNT;

import java.nio.ByteBuffer;

/**
 * The resting orders of a pair. Each is in the list of its price level, in the list of its account, and in the index by
 * (accountId, clientOrderId). Parameters named index are record indexes; order and account are addresses.
 */
final class OrderBook extends RecordPool {
    /** A FILL_OR_KILL order visits a smaller book faster than its other commands could maintain the sums. */
    static final int MIN_SUMMED_ORDER_COUNT = 8_192;

    final SessionTable sessions;
    final LevelSegments segments;
    final ScanQueue scanQueue;
    private final PageStore store;
    private final TreeNodes treeNodes;
    private final HashIndex ordersByClientId;
    /** Bids, then asks. An array lookup avoids an unpredictable branch on the side. */
    private final BookSide[] bookSides;

    private long orderCount;
    private boolean summed;
    private long orderHashSum;
    /** Priority follows orderId except for replaced orders, so the state hash also covers each loss of priority. */
    private long priorityHash;

    OrderBook(PageStore store, SessionTable sessions, long hashSeed) {
        super(store, OrderRecord.LENGTH);
        this.store = store;
        this.sessions = sessions;
        treeNodes = new TreeNodes(store);
        ordersByClientId =
                new HashIndex(store, this, OrderRecord.SESSION_INDEX, OrderRecord.CLIENT_ORDER_ID, hashSeed, sessions);
        segments = new LevelSegments(store, this);
        scanQueue = new ScanQueue(sessions.extensions);
        bookSides = new BookSide[] {new BookSide(new PriceTree(treeNodes)), new BookSide(new PriceTree(treeNodes))};
    }

    long getOrderCount() {
        return orderCount;
    }

    /** Returns whether the levels and segments have sums. */
    boolean isSummed() {
        return summed;
    }

    long getStateHash() {
        return Hashes.appendValue(orderHashSum, priorityHash);
    }

    HashIndex getOrdersByClientId() {
        return ordersByClientId;
    }

    /** Returns the locator of an order's key, which is valid until an order is added or renamed. */
    long locateKey(int accountId, long clientOrderId) {
        return ordersByClientId.locateKey(accountId, clientOrderId);
    }

    /** Returns the index of the open order, or NO_RECORD. sessionIndex is a session of the account, or NO_RECORD. */
    int findOrder(long locator, int sessionIndex, int accountId, long clientOrderId) {
        return ordersByClientId.findRecord(locator, accountId, clientOrderId, sessionIndex);
    }

    int findOrder(int accountId, long clientOrderId) {
        return findOrder(locateKey(accountId, clientOrderId), NO_RECORD, accountId, clientOrderId);
    }

    static int getOppositeSide(int side) {
        return EntryRecord.BUY + EntryRecord.SELL - side;
    }

    /** Returns the tree key of a positive price: price - 1 for a bid, and Long.MAX_VALUE - price for an ask. */
    static long getKey(int side, long price) {
        long askMask = (long) EntryRecord.BUY - side;
        return ((price + ~askMask) ^ askMask) & Long.MAX_VALUE;
    }

    static long getOrderKey(long order) {
        return getKey(getSide(order), getPrice(order));
    }

    long getAccount(long order) {
        return sessions.getAccount(sessions.getAddress(OrderRecord.getSessionIndex(order)));
    }

    int getAccountId(long order) {
        return SessionTable.getAccountId(sessions.getAddress(OrderRecord.getSessionIndex(order)));
    }

    /** Returns whether side has an order whose key is at least minimumKey. */
    boolean hasOrderWithin(int side, long minimumKey) {
        return getBookSide(side).getBestKey() >= minimumKey;
    }

    /** Returns the best price of side, or 0 if it is empty. */
    long getBestPrice(int side) {
        long key = getBookSide(side).getBestKey();
        return side == EntryRecord.BUY || key == BookSide.NO_KEY ? key + 1 : Long.MAX_VALUE - key;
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

    /** Returns the index of a writable record, which the caller fills and passes to addOrder. */
    int allocateOrder() {
        int index = allocateRecord();
        prepareLineWrite(index);
        return index;
    }

    /** Adds an allocated order, as the last of its level and of its account. */
    void addOrder(int index, long order, long account, long locator) {
        orderHashSum += hashOrder(order);
        orderCount++;
        linkOrder(index, order, account);
        ordersByClientId.addRecord(locator, index);
    }

    void addOrderCopy(long source) {
        int index = allocateOrder();
        long order = getAddress(index);
        OrderRecord.copyOrder(source, order);
        addOrder(index, order, getAccount(order), locateOrder(order));
    }

    void removeOrder(int index, long order, long account, long locator) {
        orderHashSum -= hashOrder(order);
        orderCount--;
        ordersByClientId.removeRecord(locator, index);
        unlinkOrder(index, order, account);
        freeRecord(index, order);
        putInt(order + OrderRecord.SESSION_INDEX, NO_RECORD);
    }

    void removeOrder(int index) {
        long order = getAddress(index);
        removeOrder(index, order, getAccount(order), locateOrder(order));
    }

    /** Removes an order that loses its priority, and copies it to destination. */
    void extractOrder(int index, long destination) {
        OrderRecord.copyOrder(getAddress(index), destination);
        hashPriorityLoss(destination);
        removeOrder(index);
    }

    /** Adds to the filled quantity. The caller removes the order if nothing remains. */
    void fillOrder(int index, long quantity) {
        long order = getWritableAddress(index);
        orderHashSum -= hashOrder(order);
        OrderRecord.addFilledQuantity(order, quantity);
        reduceQuantity(order, quantity);
        orderHashSum += hashOrder(order);
    }

    /** Changes an order in place. A new price, which must not cross, or a higher quantity loses the priority. */
    void changeOrder(int index, long account, long clientOrderId, long price, long quantity) {
        long order = getWritableAddress(index);
        boolean losesPriority = price != getPrice(order) || quantity > OrderRecord.getQuantity(order);
        if (losesPriority) {
            hashPriorityLoss(order);
            unlinkOrder(index, order, account);
        } else {
            reduceQuantity(order, OrderRecord.getQuantity(order) - quantity);
        }
        orderHashSum -= hashOrder(order);
        if (clientOrderId != getClientOrderId(order)) {
            renameOrder(index, order, clientOrderId);
        }
        putLong(order + OrderRecord.PRICE, price);
        putLong(order + OrderRecord.QUANTITY, quantity);
        orderHashSum += hashOrder(order);
        if (losesPriority) {
            linkOrder(index, order, account);
        }
    }

    @Override
    void writeFields(ByteBuffer fields) {
        fields.putLong(orderCount).putLong(orderHashSum).putLong(priorityHash).putInt(summed ? 1 : 0);
        super.writeFields(fields);
        treeNodes.writeFields(fields);
        segments.writeFields(fields);
        scanQueue.writeFields(fields);
        ordersByClientId.writeFields(fields);
        for (BookSide bookSide : bookSides) {
            bookSide.writeFields(fields);
        }
    }

    @Override
    void readFields(ByteBuffer fields) {
        orderCount = fields.getLong();
        orderHashSum = fields.getLong();
        priorityHash = fields.getLong();
        summed = fields.getInt() != 0;
        super.readFields(fields);
        treeNodes.readFields(fields);
        segments.readFields(fields);
        scanQueue.readFields(fields);
        ordersByClientId.readFields(fields);
        for (BookSide bookSide : bookSides) {
            bookSide.readFields(fields);
        }
    }

    private long locateOrder(long order) {
        return locateKey(getAccountId(order), getClientOrderId(order));
    }

    private void hashPriorityLoss(long order) {
        priorityHash = Hashes.appendValue(priorityHash + orderHashSum, OrderRecord.getOrderId(order));
    }

    private void renameOrder(int index, long order, long clientOrderId) {
        ordersByClientId.removeRecord(locateOrder(order), index);
        putLong(order + OrderRecord.CLIENT_ORDER_ID, clientOrderId);
        ordersByClientId.addRecord(locateOrder(order), index);
    }

    /** Appends a writable order to the lists of its level and of its account. */
    private void linkOrder(int index, long order, long account) {
        int side = getSide(order);
        BookSide bookSide = getBookSide(side);
        long key = getKey(side, getPrice(order));
        long level = bookSide.findOrAddLevel(key);
        int lastInLevel = getInt(level + LEVEL_LAST_ORDER);
        int lastInAccount = getInt(account + ACCOUNT_LAST_ORDER);
        if (store.hasOpenSnapshot()) {
            treeNodes.prepareWrite(level);
            prepareListWrites(account, lastInLevel, NO_RECORD, lastInAccount, NO_RECORD);
        }
        putInt(order + OrderRecord.SEGMENT_AND_PARITY, SessionTable.getListingParity(account));
        putInt(order + PREVIOUS_IN_LEVEL, lastInLevel);
        putInt(order + NEXT_IN_LEVEL, NO_RECORD);
        replaceLink(lastInLevel, NEXT_IN_LEVEL, level + LEVEL_FIRST_ORDER, NO_RECORD, index);
        putInt(level + LEVEL_LAST_ORDER, index);
        bookSide.onOrderAdded(key, (lastInLevel - 1) >>> 31);
        putInt(order + PREVIOUS_IN_ACCOUNT, lastInAccount);
        putInt(order + NEXT_IN_ACCOUNT, NO_RECORD);
        replaceLink(lastInAccount, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER, NO_RECORD, index);
        putInt(account + ACCOUNT_LAST_ORDER, index);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) + 1);
        if (summed) {
            addToSums(order, level);
        } else if (orderCount >= MIN_SUMMED_ORDER_COUNT) {
            computeSums();
        }
    }

    private void computeSums() {
        summed = true;
        for (int side = EntryRecord.BUY; side <= EntryRecord.SELL; side++) {
            int index = hasOrderWithin(side, 0) ? getBestOrder(side) : NO_RECORD;
            for (; index != NO_RECORD; index = findNextOrder(getAddress(index))) {
                long order = getWritableAddress(index);
                long level = getBookSide(side).findOrAddLevel(getOrderKey(order));
                addToSums(order, treeNodes.prepareWrite(level));
            }
        }
    }

    /** order and level are writable, and no later order of the level is in the sums. */
    private void addToSums(long order, long level) {
        int side = getSide(order);
        long quantity = OrderRecord.getRemainingQuantity(order);
        // The address of NO_RECORD is a page header, which has zeros here.
        int segmentIndex = OrderRecord.getSegmentIndex(getAddress(getInt(order + PREVIOUS_IN_LEVEL)));
        if (segmentIndex != NO_RECORD
                || QuantitySum.getOrderCount(level + PriceTree.LEVEL_SUM) >= LevelSegments.MAX_ORDER_COUNT) {
            long field = order + OrderRecord.SEGMENT_AND_PARITY;
            putInt(field, getInt(field) | segments.addOrder(segmentIndex, quantity));
        }
        getBookSide(side).getTree().addToLevel(level, quantity, 1);
    }

    private void reduceQuantity(long order, long quantity) {
        if (summed) {
            long level = getBookSide(getSide(order)).findOrAddLevel(getOrderKey(order));
            subtractFromSums(order, treeNodes.prepareWrite(level), quantity, 0);
        }
    }

    private void subtractFromSums(long order, long level, long quantity, int orderCount) {
        getBookSide(getSide(order)).getTree().addToLevel(level, -quantity, -orderCount);
        if (OrderRecord.getSegmentIndex(order) != NO_RECORD) {
            segments.addToSegment(OrderRecord.getSegmentIndex(order), -quantity, -orderCount);
        }
    }

    /** Removes an order from the lists of its level and of its account. */
    private void unlinkOrder(int index, long order, long account) {
        BookSide bookSide = getBookSide(getSide(order));
        long key = getOrderKey(order);
        long level = bookSide.findOrAddLevel(key);
        int previous = getInt(order + PREVIOUS_IN_LEVEL);
        int next = getInt(order + NEXT_IN_LEVEL);
        int previousInAccount = getInt(order + PREVIOUS_IN_ACCOUNT);
        int nextInAccount = getInt(order + NEXT_IN_ACCOUNT);
        if (store.hasOpenSnapshot()) {
            treeNodes.prepareWrite(level);
            prepareListWrites(account, previous, next, previousInAccount, nextInAccount);
        }
        replaceLink(previousInAccount, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER, index, nextInAccount);
        replaceLink(nextInAccount, PREVIOUS_IN_ACCOUNT, account + ACCOUNT_LAST_ORDER, index, previousInAccount);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) - 1);
        if (!scanQueue.isEmpty()) {
            sessions.extensions.excludeFromScan(
                    SessionTable.getAccountIndex(account), index, previousInAccount, nextInAccount);
        }
        if (summed) {
            subtractFromSums(order, level, OrderRecord.getRemainingQuantity(order), 1);
        }
        replaceLink(previous, NEXT_IN_LEVEL, level + LEVEL_FIRST_ORDER, index, next);
        replaceLink(next, PREVIOUS_IN_LEVEL, level + LEVEL_LAST_ORDER, index, previous);
        bookSide.onOrderRemoved(level, key, ((previous | next) - 1) >>> 31);
    }

    /** Makes an account and four orders writable. An index may be NO_RECORD. */
    private void prepareListWrites(long account, int firstIndex, int secondIndex, int thirdIndex, int fourthIndex) {
        sessions.prepareWrite(account);
        prepareLineWrite(firstIndex);
        prepareLineWrite(secondIndex);
        prepareLineWrite(thirdIndex);
        prepareLineWrite(fourthIndex);
    }

    /**
     * Changes the neighbor's link, or listEnd if there is no neighbor, from oldIndex to newIndex. It has no branch: the
     * links of NO_RECORD are unused bytes of a page header.
     */
    private void replaceLink(int neighborIndex, int linkOffset, long listEnd, int oldIndex, int newIndex) {
        putInt(getAddress(neighborIndex) + linkOffset, newIndex);
        putInt(listEnd, getInt(listEnd) ^ ((oldIndex ^ newIndex) & ((neighborIndex - 1) >> 31)));
    }
}
