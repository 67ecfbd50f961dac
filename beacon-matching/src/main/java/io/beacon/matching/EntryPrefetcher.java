package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

/**
 * Looks up the orders of a group of entries in advance, and loads the lines that the entries will probably use. One
 * entry follows a chain of dependent steps: hash, bucket, record, neighbors, level. One pass over the group for each
 * step makes the latencies and cache misses of different entries overlap. An earlier entry of the group can invalidate
 * a result, so each is verified when it is used. Entries are not validated yet, so any field can have any value.
 */
final class EntryPrefetcher {
    static final int GROUP_SIZE = 64;

    /** Below this many orders, or sessions, they fit in the level 2 cache, and extra loads only cost time. */
    private static final int MIN_UNCACHED_RECORD_COUNT = 8_192;

    private final SessionTable sessions;
    private final OrderBook book;
    private final HashIndex orderIndex;
    /** The largest pass adds 4 neighbors per entry, their undo lists, and 2 lines per level. */
    private final LineLoader loader = new LineLoader(8 * GROUP_SIZE + 2 * LevelPrefetcher.MAX_KEY_COUNT);
    /** Bids, then asks. */
    private final LevelPrefetcher[] levelPrefetchers;

    private final long[] orderLocators = new long[GROUP_SIZE];
    private final int[] orderCandidates = new int[GROUP_SIZE];
    private final int[] sessionIndexes = new int[GROUP_SIZE];
    /** The positions in the group of the entries with an order candidate, and of the other entries. */
    private final int[] changePositions = new int[GROUP_SIZE];

    private final int[] additionPositions = new int[GROUP_SIZE];
    private int orderIndexPageCount;

    EntryPrefetcher(SessionTable sessions, OrderBook book) {
        this.sessions = sessions;
        this.book = book;
        orderIndex = book.getOrdersByClientId();
        levelPrefetchers = new LevelPrefetcher[] {
            new LevelPrefetcher(book, book.getBookSide(BUY), loader),
            new LevelPrefetcher(book, book.getBookSide(SELL), loader)
        };
    }

    void prefetchEntries(long firstEntry, int entryCount) {
        orderIndexPageCount = orderIndex.getPageCount();
        if (orderIndexPageCount == 0) {
            return;
        }
        boolean isBookUncached = book.getOrderCount() >= MIN_UNCACHED_RECORD_COUNT;
        locateOrders(firstEntry, entryCount);
        if (isBookUncached) {
            addBuckets(entryCount);
        }
        if (isBookUncached || sessions.getEndIndex() >= MIN_UNCACHED_RECORD_COUNT) {
            addSessions(firstEntry, entryCount);
            loader.loadLines();
        }
        findCandidates(entryCount);
        if (isBookUncached) {
            loadBookLines(firstEntry, entryCount);
        }
    }

    /** Passes the results for the entry at index in the group to the book. */
    void supplyCandidate(long entry, int index) {
        if (orderIndexPageCount > 0) {
            book.setCandidate(
                    EntryRecord.getAccountId(entry),
                    EntryRecord.getClientOrderId(entry),
                    orderLocators[index],
                    orderIndexPageCount,
                    orderCandidates[index]);
        }
    }

    private static long getEntry(long firstEntry, int index) {
        return firstEntry + (long) index * ENTRY_LENGTH;
    }

    private void locateOrders(long firstEntry, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            long entry = getEntry(firstEntry, index);
            orderLocators[index] =
                    orderIndex.locateKey(EntryRecord.getAccountId(entry), EntryRecord.getClientOrderId(entry));
        }
    }

    private void addBuckets(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            orderIndex.prefetchHomeBucket(orderLocators[index], loader);
        }
    }

    /** The address of NO_RECORD is a page header, which is readable. */
    private void addSessions(long firstEntry, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            sessionIndexes[index] = sessions.findSession(EntryRecord.getSessionId(getEntry(firstEntry, index)));
            loader.addAddress(sessions.getAddress(sessionIndexes[index]));
        }
    }

    private void findCandidates(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            orderCandidates[index] = orderIndex.findCandidate(orderLocators[index]);
        }
    }

    private void loadBookLines(long firstEntry, int entryCount) {
        int changeCount = partitionEntries(entryCount);
        for (int index = 0; index < changeCount; index++) {
            book.prefetchOrder(orderCandidates[changePositions[index]], loader);
        }
        for (int index = 0; index < entryCount - changeCount; index++) {
            int position = additionPositions[index];
            addAppendedLines(getEntry(firstEntry, position), sessionIndexes[position]);
        }
        loadLinesAndLevels();
        for (int index = 0; index < changeCount; index++) {
            int position = changePositions[index];
            addChangedLines(getEntry(firstEntry, position), book.getAddress(orderCandidates[position]));
        }
        loadLinesAndLevels();
        loader.loadLines();
    }

    /** Leaves the last orders of the levels in the loader, for the next pass. */
    private void loadLinesAndLevels() {
        for (LevelPrefetcher levelPrefetcher : levelPrefetchers) {
            levelPrefetcher.locateLevels();
        }
        loader.loadLines();
        for (LevelPrefetcher levelPrefetcher : levelPrefetchers) {
            levelPrefetcher.addLastOrders();
        }
    }

    /** Fills changePositions and additionPositions without a branch, and returns the length of the first. */
    private int partitionEntries(int entryCount) {
        int changeCount = 0;
        for (int index = 0; index < entryCount; index++) {
            changePositions[changeCount] = index;
            additionPositions[index - changeCount] = index;
            changeCount += countPositive(orderCandidates[index]);
        }
        return changeCount;
    }

    /** Adds the lines that a cancel or a replace of order writes. */
    private void addChangedLines(long entry, long order) {
        int previous = getInt(order + OrderRecord.PREVIOUS_IN_LEVEL);
        int next = getInt(order + OrderRecord.NEXT_IN_LEVEL);
        book.prefetchOrder(previous, loader);
        book.prefetchOrder(next, loader);
        book.prefetchOrder(getInt(order + OrderRecord.PREVIOUS_IN_ACCOUNT), loader);
        book.prefetchOrder(getInt(order + OrderRecord.NEXT_IN_ACCOUNT), loader);
        int side = OrderRecord.getSide(order);
        if ((previous | next) == RecordPool.NO_RECORD) {
            levelPrefetchers[side - BUY].addEvictedKey(OrderBook.getKey(side, OrderRecord.getPrice(order)));
        }
        // Only the removal of a level's first or last order reads the level.
        addLevel(side, OrderRecord.getPrice(order), 1 - (countPositive(previous) & countPositive(next)));
        addLevel(side, EntryRecord.getPrice(entry), countPositive(EntryRecord.getPrice(entry)));
    }

    /** Adds the lines that a new order writes. */
    private void addAppendedLines(long entry, int sessionIndex) {
        if (sessionIndex != RecordPool.NO_RECORD) {
            book.prefetchOrder(getInt(sessions.getAddress(sessionIndex) + SessionTable.ACCOUNT_LAST_ORDER), loader);
        }
        addLevel(EntryRecord.getSide(entry), EntryRecord.getPrice(entry), countPositive(EntryRecord.getPrice(entry)));
    }

    private void addLevel(int side, long price, int increment) {
        int validSide = SELL - (side & 1);
        levelPrefetchers[validSide - BUY].addKey(OrderBook.getKey(validSide, price), increment);
    }

    /** Returns 1 if value is positive, and 0 otherwise, without a branch. */
    private static int countPositive(long value) {
        return (int) ((-value & ~value) >>> 63);
    }
}
