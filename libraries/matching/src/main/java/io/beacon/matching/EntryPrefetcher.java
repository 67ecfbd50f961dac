package io.beacon.matching;

import static io.beacon.matching.EntryRecord.BUY;
import static io.beacon.matching.EntryRecord.SELL;
import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.protocol.codec.EntryType;

/**
 * Fetches the lines that a group of entries will probably use. One entry follows a chain of dependent steps: bucket,
 * record, neighbors. One pass over the group for each step makes the cache misses of different entries overlap.
 * It changes no state. Entries are not validated yet, so any field can have any value.
 *
 * <p>The passes avoid unpredictable branches. A list gets every element, and its length grows only for those that count.
 * The line of NO_RECORD is a page header, which may be prefetched.
 */
final class EntryPrefetcher {
    static final int GROUP_SIZE = 128;

    /** An instance takes 14 KiB of heap, so a smaller state has none. */
    static final long MIN_STATE_BYTES = 64 << 10;

    /** While all pairs of the thread use less memory, their cache misses cost less than the passes. */
    private static final long MIN_UNCACHED_BYTES = 2 << 20;

    /** The processor overlaps the cache misses of fewer entries by itself. */
    private static final int MIN_ENTRY_COUNT = 3;

    private static final int MAX_PROBE_COUNT = 3;

    /** Trades remove the best orders, so a group gets one of each side for this many entries. */
    private static final int ENTRIES_PER_MAKER = 32;

    /** Those of the entries and of the makers. */
    static final int MAX_KEY_COUNT = GROUP_SIZE + 2 * GROUP_SIZE / ENTRIES_PER_MAKER;

    /** Fewer sessions stay in the level 2 cache, and so do the last orders of their accounts. */
    private static final int MIN_UNCACHED_SESSION_COUNT = 1_024;

    private static final int NO_LOCATORS = -1;

    private final PageAllocator allocator;
    private final SessionTable sessions;
    private final OrderBook book;
    private final HashIndex orderIndex;

    /** Bids, then asks. */
    private final LevelPrefetcher[] levelPrefetchers;

    private final long[] locators = new long[MAX_KEY_COUNT];
    private final long[] overflowLocators = new long[MAX_KEY_COUNT];
    private final int[] candidates = new int[MAX_KEY_COUNT];

    /** The address of each entry's session. */
    private final long[] entrySessions = new long[GROUP_SIZE];

    /** The addresses of the best orders. */
    private final long[] makers = new long[MAX_KEY_COUNT];

    /** The positions of the entries with a price, which may add an order, and the addresses of their cached segments. */
    private final int[] additionPositions = new int[GROUP_SIZE];

    private final long[] segments = new long[GROUP_SIZE];

    /** The index's page count when the group's locators were computed, which a split changes, or NO_LOCATORS. */
    private int locatedPageCount = NO_LOCATORS;

    EntryPrefetcher(PageAllocator allocator, SessionTable sessions, OrderBook book) {
        this.allocator = allocator;
        this.sessions = sessions;
        this.book = book;
        orderIndex = book.getOrdersByClientId();
        levelPrefetchers = new LevelPrefetcher[] {new LevelPrefetcher(book, BUY), new LevelPrefetcher(book, SELL)};
    }

    void prefetchEntries(long firstEntry, int entryCount, long firstSequence) {
        locatedPageCount = NO_LOCATORS;
        long usedBytes = allocator.getUsedBytes();
        if (entryCount < MIN_ENTRY_COUNT || usedBytes < MIN_UNCACHED_BYTES || orderIndex.getPageCount() == 0) {
            return;
        }
        boolean hasManySessions = sessions.getEndIndex() >= MIN_UNCACHED_SESSION_COUNT;
        if (hasManySessions) {
            prefetchSessions(firstEntry, entryCount);
        }
        FundsLedger funds = book.getFunds();
        if (usedBytes - sessions.getSizeBytes() - (funds == null ? 0 : funds.allowances.getSizeBytes())
                < MIN_UNCACHED_BYTES) {
            return;
        }
        int makerCount = findMakers(entryCount / ENTRIES_PER_MAKER);
        prefetchBuckets(firstEntry, entryCount, makerCount);
        locatedPageCount = orderIndex.getPageCount();
        int additionCount = selectAdditions(firstEntry, entryCount);
        boolean hasFields = book.getFieldTable().getPageCount() > 0;
        if (hasFields) {
            additionCount = prefetchNewFieldsOutOfLine(firstEntry, additionCount, firstSequence);
        }
        if (hasManySessions) {
            prefetchAccountEnds(additionCount);
        }
        int removalCount = prefetchOrders(entryCount + makerCount);
        prefetchSegments(firstEntry, additionCount);
        prefetchNeighbors(removalCount);
        if (hasFields) {
            book.getFieldTable().prefetchRecordsOutOfLine(book, candidates, removalCount);
        }
        prefetchLevelEnds(firstEntry, additionCount);
        for (LevelPrefetcher levelPrefetcher : levelPrefetchers) {
            levelPrefetcher.loadPaths();
        }
    }

    /** Returns whether the last group has locators, and they are still valid. */
    boolean hasLocators() {
        return locatedPageCount == orderIndex.getPageCount();
    }

    /** Returns the locator of the accountId and clientOrderId of the entry at position in the last group. */
    long getLocator(int position) {
        return locators[position];
    }

    private long locateEntry(long entry) {
        return orderIndex.locateKey(EntryRecord.getAccountId(entry), EntryRecord.getClientOrderId(entry));
    }

    private static long getEntry(long firstEntry, int position) {
        return firstEntry + (long) position * ENTRY_LENGTH;
    }

    private void prefetchSessions(long firstEntry, int entryCount) {
        for (int position = 0; position < entryCount; position++) {
            int sessionId = EntryRecord.getSessionId(getEntry(firstEntry, position));
            entrySessions[position] = sessions.prefetchLine(sessions.findCachedSession(sessionId));
        }
        FundsLedger funds = book.getFunds();
        for (int position = 0; funds != null && position < entryCount; position++) {
            funds.allowances.prefetchAccount(EntryRecord.getAccountId(getEntry(firstEntry, position)));
        }
    }

    /** Puts the best orders of each side in makers, and returns their number. */
    private int findMakers(int maxCountPerSide) {
        int makerCount = 0;
        for (int side = BUY; side <= SELL && maxCountPerSide > 0; side++) {
            int index = book.hasOrderWithin(side, 0) ? book.getBestOrder(side) : NO_RECORD;
            for (int count = 0; count < maxCountPerSide && index != NO_RECORD; count++) {
                long maker = book.getAddress(index);
                sessions.prefetchLine(OrderRecord.getSessionIndex(maker));
                makers[makerCount++] = maker;
                index = getInt(maker + OrderRecord.NEXT_IN_SEGMENT);
            }
        }
        return makerCount;
    }

    /** Fills locators, for the entries and then for the makers. */
    private void prefetchBuckets(long firstEntry, int entryCount, int makerCount) {
        for (int position = 0; position < entryCount; position++) {
            locators[position] = locateEntry(getEntry(firstEntry, position));
        }
        for (int position = 0; position < makerCount; position++) {
            locators[entryCount + position] = book.locateOrder(makers[position]);
        }
        prefetchHomeBuckets(locators, entryCount + makerCount);
    }

    private void prefetchHomeBuckets(long[] keyLocators, int keyCount) {
        for (int position = 0; position < keyCount; position++) {
            orderIndex.prefetchLine(HashIndex.getHomeIndex(keyLocators[position]));
        }
    }

    /** Fills additionPositions and returns its length. */
    private int selectAdditions(long firstEntry, int entryCount) {
        int additionCount = 0;
        for (int position = 0; position < entryCount; position++) {
            long price = EntryRecord.getPrice(getEntry(firstEntry, position));
            additionPositions[additionCount] = position;
            additionCount += (int) ((-price & ~price) >>> 63);
        }
        return additionCount;
    }

    /** Also removes the continuations, whose words are no prices, from additionPositions. Returns its new length. */
    private int prefetchNewFieldsOutOfLine(long firstEntry, int additionCount, long firstSequence) {
        int commandCount = 0;
        for (int index = 0; index < additionCount; index++) {
            int position = additionPositions[index];
            long entry = getEntry(firstEntry, position);
            if (EntryRecord.getContinuationCount(entry) != 0) {
                book.getFieldTable().prefetchBucket(firstSequence + position);
            }
            additionPositions[commandCount] = position;
            commandCount += EntryRecord.getRawEntryType(entry) == EntryType.CONTINUATION.value() ? 0 : 1;
        }
        return commandCount;
    }

    private void prefetchAccountEnds(int additionCount) {
        for (int position = 0; position < additionCount; position++) {
            book.prefetchLine(getInt(entrySessions[additionPositions[position]] + SessionTable.ACCOUNT_LAST_ORDER));
        }
    }

    /** Puts the orders that may leave the book in candidates, and returns their number.
     * Each round repeats the search for the keys that may have overflowed. */
    private int prefetchOrders(int keyCount) {
        int removalCount = 0;
        long[] keyLocators = locators;
        int locatorCount = keyCount;
        for (int round = 0; round < MAX_PROBE_COUNT && locatorCount > 0; round++) {
            int previousCount = removalCount;
            int overflowCount = 0;
            for (int position = 0; position < locatorCount; position++) {
                long locator = keyLocators[position];
                int candidate = orderIndex.findCandidate(locator);
                int overflowedKeyCount = orderIndex.getOverflowCount(locator);
                candidates[removalCount] = candidate;
                removalCount += -candidate >>> 31;
                overflowLocators[overflowCount] = locator;
                overflowCount += (-overflowedKeyCount & (candidate - 1)) >>> 31;
            }
            for (int position = 0; position < overflowCount; position++) {
                overflowLocators[position] = orderIndex.getNextLocator(overflowLocators[position]);
            }
            prefetchHomeBuckets(overflowLocators, overflowCount);
            for (int position = previousCount; position < removalCount; position++) {
                book.prefetchLine(candidates[position]);
            }
            keyLocators = overflowLocators;
            locatorCount = overflowCount;
        }
        return removalCount;
    }

    private void prefetchSegments(long firstEntry, int additionCount) {
        long bestBid = book.getBestPrice(BUY);
        for (int position = 0; position < additionCount; position++) {
            long price = EntryRecord.getPrice(getEntry(firstEntry, additionPositions[position]));
            int side = predictSide(price, bestBid);
            int index = book.getBookSide(side).findCachedSegment(OrderBook.getKey(side, price));
            segments[position] = book.segments.prefetchLine(index);
        }
    }

    private void prefetchNeighbors(int removalCount) {
        for (int position = 0; position < removalCount; position++) {
            long order = book.getAddress(candidates[position]);
            book.prefetchNeighbors(order);
            if ((getInt(order + OrderRecord.PREVIOUS_IN_SEGMENT) | getInt(order + OrderRecord.NEXT_IN_SEGMENT))
                    == NO_RECORD) {
                levelPrefetchers[OrderRecord.getSide(order) - BUY].addKey(OrderBook.getOrderKey(order));
            }
        }
    }

    private void prefetchLevelEnds(long firstEntry, int additionCount) {
        long bestBid = book.getBestPrice(BUY);
        for (int position = 0; position < additionCount; position++) {
            long price = EntryRecord.getPrice(getEntry(firstEntry, additionPositions[position]));
            int side = predictSide(price, bestBid);
            long key = OrderBook.getKey(side, price);
            if (LevelSegments.isLastOfLevel(segments[position], side, key)) {
                book.prefetchLine(getInt(segments[position] + LevelSegments.LAST_ORDER));
            } else {
                levelPrefetchers[side - BUY].addKey(key);
            }
        }
    }

    /** A REPLACE has no side, but few orders that rest improve the best bid. */
    private static int predictSide(long price, long bestBid) {
        return BUY + (int) ((bestBid - price) >>> 63);
    }
}
