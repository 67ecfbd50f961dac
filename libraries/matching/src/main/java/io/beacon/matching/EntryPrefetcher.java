package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

/**
 * Loads the lines that a group of entries will probably use. One entry follows a chain of dependent steps: bucket,
 * record, neighbors, level. One pass over the group for each step makes the cache misses of different entries overlap.
 * It changes no state. Entries are not validated yet, so any field can have any value.
 */
final class EntryPrefetcher {
    static final int GROUP_SIZE = 128;

    /** While all pairs of the thread use less memory, they stay in the level 2 cache, and extra loads only cost time. */
    private static final long MIN_UNCACHED_BYTES = 768 << 10;
    /** The processor overlaps the cache misses of fewer entries by itself. */
    private static final int MIN_ENTRY_COUNT = 3;

    private final PageAllocator allocator;
    private final SessionTable sessions;
    private final OrderBook book;
    private final HashIndex orderIndex;
    /** The largest pass adds 4 neighbors per entry, their undo lists, and the levels. */
    private final LineLoader loader = new LineLoader(8 * GROUP_SIZE + LevelPrefetcher.MAX_KEY_COUNT);
    /** Bids, then asks. */
    private final LevelPrefetcher[] levelPrefetchers;

    private final long[] orderLocators = new long[GROUP_SIZE];
    private final int[] orderCandidates = new int[GROUP_SIZE];
    private final int[] sessionIndexes = new int[GROUP_SIZE];
    /** The positions in the group of the entries with an order candidate, and of the other entries. */
    private final int[] changePositions = new int[GROUP_SIZE];

    private final int[] additionPositions = new int[GROUP_SIZE];
    private final int[] overflowPositions = new int[GROUP_SIZE];

    EntryPrefetcher(PageAllocator allocator, SessionTable sessions, OrderBook book) {
        this.allocator = allocator;
        this.sessions = sessions;
        this.book = book;
        orderIndex = book.getOrdersByClientId();
        levelPrefetchers = new LevelPrefetcher[] {
            new LevelPrefetcher(book, book.getBookSide(BUY), loader),
            new LevelPrefetcher(book, book.getBookSide(SELL), loader)
        };
    }

    void prefetchEntries(long firstEntry, int entryCount) {
        long usedBytes = allocator.getUsedBytes();
        if (entryCount < MIN_ENTRY_COUNT || usedBytes < MIN_UNCACHED_BYTES || orderIndex.getPageCount() == 0) {
            return;
        }
        if (usedBytes - sessions.getSizeBytes() < MIN_UNCACHED_BYTES) {
            addSessions(firstEntry, entryCount);
            loader.loadLines();
            return;
        }
        loadEntries(firstEntry, entryCount);
        addSessions(firstEntry, entryCount);
        locateOrders(firstEntry, entryCount);
        addBuckets(entryCount);
        loader.loadLines();
        findCandidates(entryCount);
        loadBookLines(firstEntry, entryCount);
    }

    private static long getEntry(long firstEntry, int index) {
        return firstEntry + (long) index * ENTRY_LENGTH;
    }

    /** Another core may have written the entries. */
    private void loadEntries(long firstEntry, int entryCount) {
        for (int offset = 0; offset < entryCount * ENTRY_LENGTH; offset += PageAllocator.LINE_LENGTH) {
            loader.addAddress(firstEntry + offset);
        }
        loader.loadLines();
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
            sessionIndexes[index] = sessions.findCachedSession(EntryRecord.getSessionId(getEntry(firstEntry, index)));
        }
        for (int index = 0; index < entryCount; index++) {
            loader.addAddress(sessions.getAddress(sessionIndexes[index]));
        }
    }

    /** Searches each key's home bucket, and the next one if the key may have overflowed. */
    private void findCandidates(int entryCount) {
        int overflowCount = 0;
        for (int index = 0; index < entryCount; index++) {
            int candidate = orderIndex.findCandidate(orderLocators[index]);
            orderCandidates[index] = candidate;
            overflowPositions[overflowCount] = index;
            overflowCount +=
                    countPositive(orderIndex.getOverflowCount(orderLocators[index])) & ~countPositive(candidate);
        }
        for (int index = 0; index < overflowCount; index++) {
            int position = overflowPositions[index];
            orderLocators[position] = HashIndex.getNextLocator(orderLocators[position]);
            orderIndex.prefetchHomeBucket(orderLocators[position], loader);
        }
        loader.loadLines();
        for (int index = 0; index < overflowCount; index++) {
            int position = overflowPositions[index];
            orderCandidates[position] = orderIndex.findCandidate(orderLocators[position]);
        }
    }

    private void loadBookLines(long firstEntry, int entryCount) {
        int changeCount = partitionEntries(entryCount);
        for (int index = 0; index < changeCount; index++) {
            book.prefetchLine(orderCandidates[changePositions[index]], loader);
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
        book.prefetchLine(previous, loader);
        book.prefetchLine(next, loader);
        book.prefetchLine(getInt(order + OrderRecord.PREVIOUS_IN_ACCOUNT), loader);
        book.prefetchLine(getInt(order + OrderRecord.NEXT_IN_ACCOUNT), loader);
        int side = OrderRecord.getSide(order);
        addLevel(side, OrderRecord.getPrice(order), 1);
        addLevel(side, EntryRecord.getPrice(entry), countPositive(EntryRecord.getPrice(entry)));
    }

    /** Adds the lines that a new order writes. */
    private void addAppendedLines(long entry, int sessionIndex) {
        if (sessionIndex != RecordPool.NO_RECORD) {
            book.prefetchLine(getInt(sessions.getAddress(sessionIndex) + SessionTable.ACCOUNT_LAST_ORDER), loader);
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
