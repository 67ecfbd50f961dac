package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.OrderRecord.NEXT_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.NEXT_IN_SEGMENT;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_ACCOUNT;
import static io.beacon.matching.OrderRecord.PREVIOUS_IN_SEGMENT;
import static io.beacon.matching.OrderRecord.getClientOrderId;
import static io.beacon.matching.OrderRecord.getPrice;
import static io.beacon.matching.OrderRecord.getSide;
import static io.beacon.matching.OrderRecord.hashOrder;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.SessionTable.ACCOUNT_FIRST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_LAST_ORDER;
import static io.beacon.matching.SessionTable.ACCOUNT_ORDER_COUNT;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The resting orders of a pair. Each is in the list of its price level, in the list of its account, and in the index by
 * (accountId, clientOrderId). Parameters named index are record indexes; order and account are addresses.
 */
final class OrderBook extends RecordPool {

    final SessionTable sessions;
    final LevelSegments segments;
    final ScanQueue scanQueue;

    private final TreeNodes treeNodes;
    private final HashIndex ordersByClientId;
    /** Bids, then asks. An array lookup avoids an unpredictable branch on the side. */
    private final BookSide[] bookSides;

    /** Null while the funds check is off. */
    private @Nullable FundsLedger funds;

    /** Its pages follow those of the other tables, so it is created after the book. */
    private @Nullable OrderFieldTable fieldTable;

    private long orderCount;
    private long orderHashSum;
    /** Priority follows orderId except for replaced orders, so the state hash also covers each loss of priority. */
    private long priorityHash;

    OrderBook(PageStore store, SessionTable sessions, long hashSeed) {
        super(store, OrderRecord.LENGTH, OrderRecord.PADDING);

        this.sessions = sessions;
        treeNodes = new TreeNodes(store);
        ordersByClientId =
                new HashIndex(store, this, OrderRecord.SESSION_INDEX, OrderRecord.CLIENT_ORDER_ID, hashSeed, sessions);
        segments = new LevelSegments(store);
        scanQueue = new ScanQueue(sessions.extensions);
        IntSupplier peakOrderCount = () -> store.allowsShortPages() ? getEndIndex() : Integer.MAX_VALUE;
        bookSides = new BookSide[] {
            new BookSide(EntryRecord.BUY, treeNodes, segments, peakOrderCount),
            new BookSide(EntryRecord.SELL, treeNodes, segments, peakOrderCount)
        };
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    long getOrderCount() {
        return orderCount;
    }

    @Nullable
    FundsLedger getFunds() {
        return funds;
    }

    void setFunds(FundsLedger ledger) {
        funds = ledger;
    }

    OrderFieldTable getFieldTable() {
        return Objects.requireNonNull(fieldTable);
    }

    void setFieldTable(OrderFieldTable table) {
        fieldTable = table;
    }

    long getLevelPageBytes() {
        return segments.getPageBytes()
                + treeNodes.getPageBytes()
                + getFieldTable().getSizeBytes();
    }

    long getUnusedLevelBytes() {
        return Math.min(
                getFieldTable().getUnusedBytes(), Math.min(segments.getUnusedBytes(), treeNodes.getUnusedBytes()));
    }

    long getReusableRecordCount() {
        long count = Math.min(getUnusedCount(), Math.min(segments.getUnusedCount(), treeNodes.getUnusedCount()));
        return getFieldTable().getPageCount() == 0
                ? count
                : Math.min(count, getFieldTable().getUnusedCount());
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
        return ordersByClientId.findOrder(locator, accountId, clientOrderId, sessionIndex);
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
        int next = getInt(order + NEXT_IN_SEGMENT);
        if (next != NO_RECORD) {
            return next;
        }
        long segment = segments.getAddress(OrderRecord.getSegmentIndex(order));
        return LevelSegments.isLast(segment)
                ? getBookSide(getSide(order)).findFirstOrderAfter(LevelSegments.getKey(segment))
                : getInt(segments.getAddress(LevelSegments.getNextIndex(segment)) + LevelSegments.FIRST_ORDER);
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
        releaseOptionalFields(order);
        removeRecord(index, order, account, locator);
    }

    /** Call it after the last outcome of an order that ends outside the book. */
    void releaseOptionalFields(long order) {
        if (OrderRecord.hasOptionalFields(order)) {
            getFieldTable().removeFieldsOutOfLine(OrderRecord.getOrderId(order), OrderFieldTable.TYPE_MASK);
        }
    }

    void setHasOptionalFields(int index, boolean hasFields) {
        long order = getWritableAddress(index);
        orderHashSum -= hashOrder(order);
        OrderRecord.setHasOptionalFields(order, hasFields);
        orderHashSum += hashOrder(order);
    }

    private void removeRecord(int index, long order, long account, long locator) {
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

    /**
     * Starts to fetch the lines that removing the order with index writes, which include the next order of both its lists. A
     * walk that calls this one order ahead waits for one cache miss per order. index may be NO_RECORD.
     */
    void prefetchRemovalOutOfLine(int index) {
        if (index != NO_RECORD) {
            long order = getAddress(index);
            prefetchNeighbors(order);
            ordersByClientId.prefetchLine(HashIndex.getHomeIndex(locateOrder(order)));
        }
    }

    void prefetchNeighbors(long order) {
        prefetchLine(getInt(order + PREVIOUS_IN_SEGMENT));
        prefetchLine(getInt(order + NEXT_IN_SEGMENT));
        prefetchLine(getInt(order + PREVIOUS_IN_ACCOUNT));
        prefetchLine(getInt(order + NEXT_IN_ACCOUNT));
        segments.prefetchLine(OrderRecord.getSegmentIndex(order));
    }

    /** Removes an order that loses its priority, and copies it to destination. */
    void extractOrder(int index, long destination) {
        long order = getAddress(index);
        OrderRecord.copyOrder(order, destination);
        hashPriorityLoss(destination);
        removeRecord(index, order, getAccount(order), locateOrder(order));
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
        fields.putLong(orderCount).putLong(orderHashSum).putLong(priorityHash);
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
        super.readFields(fields);
        treeNodes.readFields(fields);
        segments.readFields(fields);
        scanQueue.readFields(fields);
        ordersByClientId.readFields(fields);
        for (BookSide bookSide : bookSides) {
            bookSide.readFields(fields);
        }
    }

    long locateOrder(long order) {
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
        int segmentIndex = bookSide.findOrAddLevel(key);
        long segment = segments.getAddress(segmentIndex);
        int segmentOrderCount = getInt(segment + LevelSegments.ORDER_COUNT);
        bookSide.onOrderAdded(key, (segmentOrderCount - 1) >>> 31);
        if (segmentOrderCount == LevelSegments.MAX_ORDER_COUNT) {
            segmentIndex = segments.appendSegmentOutOfLine(segmentIndex, side, key);
            segment = segments.getAddress(segmentIndex);
            segmentOrderCount = 0;
        }
        int lastInSegment = getInt(segment + LevelSegments.LAST_ORDER);
        int lastInAccount = getInt(account + ACCOUNT_LAST_ORDER);
        if (store.hasOpenSnapshot()) {
            prepareListWritesOutOfLine(account, segmentIndex, lastInSegment, lastInAccount);
        }
        putInt(order + OrderRecord.SEGMENT_AND_PARITY, segmentIndex | SessionTable.getListingParity(account));
        // Each of these also sets the next link to NO_RECORD.
        putLong(order + PREVIOUS_IN_SEGMENT, lastInSegment);
        putLong(order + PREVIOUS_IN_ACCOUNT, lastInAccount);

        replaceLink(lastInAccount, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER, NO_RECORD, index);
        putInt(account + ACCOUNT_LAST_ORDER, index);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) + 1);

        replaceLink(lastInSegment, NEXT_IN_SEGMENT, segment + LevelSegments.FIRST_ORDER, NO_RECORD, index);
        putInt(segment + LevelSegments.LAST_ORDER, index);
        putInt(segment + LevelSegments.ORDER_COUNT, segmentOrderCount + 1);
        bookSide.getTree().addQuantity(segment, OrderRecord.getRemainingQuantity(order));
        if (funds != null) {
            funds.changeReservationOutOfLine(
                    SessionTable.getAccountId(account), order, OrderRecord.getRemainingQuantity(order));
        }
    }

    /** Removes an order from the lists of its level and of its account. */
    private void unlinkOrder(int index, long order, long account) {
        int segmentIndex = OrderRecord.getSegmentIndex(order);
        if (store.hasOpenSnapshot() || !scanQueue.isEmpty()) {
            prepareUnlinkOutOfLine(index, order, account);
        }
        int previous = getInt(order + PREVIOUS_IN_ACCOUNT);
        int next = getInt(order + NEXT_IN_ACCOUNT);
        replaceLink(previous, NEXT_IN_ACCOUNT, account + ACCOUNT_FIRST_ORDER, index, next);
        replaceLink(next, PREVIOUS_IN_ACCOUNT, account + ACCOUNT_LAST_ORDER, index, previous);
        putInt(account + ACCOUNT_ORDER_COUNT, getInt(account + ACCOUNT_ORDER_COUNT) - 1);

        long segment = segments.getAddress(segmentIndex);
        previous = getInt(order + PREVIOUS_IN_SEGMENT);
        next = getInt(order + NEXT_IN_SEGMENT);
        replaceLink(previous, NEXT_IN_SEGMENT, segment + LevelSegments.FIRST_ORDER, index, next);
        replaceLink(next, PREVIOUS_IN_SEGMENT, segment + LevelSegments.LAST_ORDER, index, previous);
        putInt(segment + LevelSegments.ORDER_COUNT, getInt(segment + LevelSegments.ORDER_COUNT) - 1);
        BookSide bookSide = getBookSide(getSide(order));
        bookSide.getTree().addQuantity(segment, -OrderRecord.getRemainingQuantity(order));
        bookSide.onOrderRemoved(segmentIndex, segment, ((previous | next) - 1) >>> 31);
        if (funds != null) {
            funds.changeReservationOutOfLine(
                    SessionTable.getAccountId(account), order, -OrderRecord.getRemainingQuantity(order));
        }
    }

    private void prepareUnlinkOutOfLine(int index, long order, long account) {
        int previous = getInt(order + PREVIOUS_IN_ACCOUNT);
        int next = getInt(order + NEXT_IN_ACCOUNT);
        prepareListWritesOutOfLine(account, OrderRecord.getSegmentIndex(order), previous, next);
        prepareLineWrite(getInt(order + PREVIOUS_IN_SEGMENT));
        prepareLineWrite(getInt(order + NEXT_IN_SEGMENT));
        if (!scanQueue.isEmpty()) {
            sessions.extensions.excludeFromScan(SessionTable.getAccountIndex(account), index, previous, next);
        }
    }

    private void reduceQuantity(long order, long quantity) {
        getBookSide(getSide(order))
                .getTree()
                .addQuantity(segments.getWritableAddress(OrderRecord.getSegmentIndex(order)), -quantity);
        if (funds != null) {
            funds.changeReservationOutOfLine(getAccountId(order), order, -quantity);
        }
    }

    /** Makes an account, a segment and two orders writable. An order's index may be NO_RECORD. */
    private void prepareListWritesOutOfLine(long account, int segmentIndex, int firstIndex, int secondIndex) {
        sessions.prepareLineWrite(SessionTable.getAccountIndex(account));
        segments.prepareLineWrite(segmentIndex);
        prepareLineWrite(firstIndex);
        prepareLineWrite(secondIndex);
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
