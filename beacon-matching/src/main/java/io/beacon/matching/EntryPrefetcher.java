package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

/**
 * Looks up the sessions and orders of a group of entries in advance, and loads the lines that they will probably use.
 * One entry follows a chain of dependent steps: hash, bucket, record, neighbors. One pass over the group for each step
 * makes the latencies and cache misses of different entries overlap. Java has no prefetch instruction, so these are
 * ordinary loads. An earlier entry of the group can invalidate a result, so each is verified when it is used.
 */
final class EntryPrefetcher {
    static final int GROUP_SIZE = 64;

    /** Below this many orders and sessions the state fits in the level 2 cache, and extra loads only cost time. */
    private static final int MIN_UNCACHED_RECORD_COUNT = 16_384;

    private final SessionTable sessions;
    private final OrderBook book;
    private final HashIndex sessionIndex;
    private final HashIndex orderIndex;
    private final long[] sessionLocators = new long[GROUP_SIZE];
    private final long[] orderLocators = new long[GROUP_SIZE];
    private final long[] levels = new long[GROUP_SIZE];
    private final int[] sessionCandidates = new int[GROUP_SIZE];
    private final int[] orderCandidates = new int[GROUP_SIZE];
    /** The addresses that the next call of loadLines reads. */
    private final long[] addresses = new long[5 * GROUP_SIZE];

    private int orderIndexPageCount;

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValueSum;

    EntryPrefetcher(SessionTable sessions, OrderBook book) {
        this.sessions = sessions;
        this.book = book;
        sessionIndex = sessions.getSessionsById();
        orderIndex = book.getOrdersByClientId();
    }

    void prefetchEntries(long firstEntry, int entryCount) {
        orderIndexPageCount = orderIndex.getPageCount();
        if (orderIndexPageCount == 0) {
            return;
        }
        boolean isUncached = book.getOrderCount() + sessions.getEndIndex() >= MIN_UNCACHED_RECORD_COUNT;
        locateKeys(firstEntry, entryCount);
        if (isUncached) {
            loadBuckets(entryCount);
        }
        findCandidates(entryCount);
        if (isUncached) {
            loadRecords(firstEntry, entryCount);
            loadNeighbors(entryCount);
        }
    }

    /** Passes the results for the entry at index in the group to the session table and the book. */
    void supplyCandidates(long entry, int index) {
        if (orderIndexPageCount > 0) {
            sessions.setCandidate(sessionCandidates[index]);
            book.setCandidate(
                    EntryRecord.getAccountId(entry),
                    EntryRecord.getClientOrderId(entry),
                    orderLocators[index],
                    orderIndexPageCount,
                    orderCandidates[index]);
        }
    }

    private void locateKeys(long firstEntry, int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            long entry = firstEntry + (long) index * ENTRY_LENGTH;
            sessionLocators[index] = sessionIndex.locateKey(EntryRecord.getSessionId(entry), 0);
            orderLocators[index] =
                    orderIndex.locateKey(EntryRecord.getAccountId(entry), EntryRecord.getClientOrderId(entry));
        }
    }

    private void loadBuckets(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            addresses[2 * index] = sessionIndex.getHomeBucket(sessionLocators[index]);
            addresses[2 * index + 1] = orderIndex.getHomeBucket(orderLocators[index]);
        }
        loadLines(2 * entryCount);
    }

    private void findCandidates(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            sessionCandidates[index] = sessionIndex.findCandidate(sessionLocators[index]);
            orderCandidates[index] = orderIndex.findCandidate(orderLocators[index]);
        }
    }

    /** The address of NO_RECORD is a page header, which is readable. */
    private void loadRecords(long firstEntry, int entryCount) {
        int count = 0;
        for (int index = 0; index < entryCount; index++) {
            addresses[count++] = sessions.getAddress(sessionCandidates[index]);
            addresses[count++] = book.getAddress(orderCandidates[index]);
            long entry = firstEntry + (long) index * ENTRY_LENGTH;
            long level = book.findCachedLevel(EntryRecord.getSide(entry), EntryRecord.getPrice(entry));
            levels[index] = level;
            if (level != PriceTree.NO_LEVEL) {
                addresses[count++] = level;
                addresses[count++] = PriceTree.getLeafTagAddress(level);
            }
        }
        loadLines(count);
    }

    private void loadNeighbors(int entryCount) {
        int count = 0;
        for (int index = 0; index < entryCount; index++) {
            if (levels[index] != PriceTree.NO_LEVEL) {
                // At a stale address these bytes are 0 or a past order index, so they are still safe to follow.
                addresses[count++] = getLinkedOrder(levels[index] + PriceTree.LEVEL_LAST_ORDER);
            }
            if (orderCandidates[index] != NO_RECORD) {
                long order = book.getAddress(orderCandidates[index]);
                addresses[count++] = getLinkedOrder(order + OrderRecord.PREVIOUS_IN_LEVEL);
                addresses[count++] = getLinkedOrder(order + OrderRecord.NEXT_IN_LEVEL);
                addresses[count++] = getLinkedOrder(order + OrderRecord.PREVIOUS_IN_ACCOUNT);
                addresses[count++] = getLinkedOrder(order + OrderRecord.NEXT_IN_ACCOUNT);
            } else if (sessionCandidates[index] != NO_RECORD) {
                addresses[count++] =
                        getLinkedOrder(sessions.getAddress(sessionCandidates[index]) + SessionTable.ACCOUNT_LAST_ORDER);
            }
        }
        loadLines(count);
    }

    private long getLinkedOrder(long link) {
        return book.getAddress(getInt(link));
    }

    /** This loop has nothing but the loads, so that as many as possible are in flight. */
    private void loadLines(int addressCount) {
        int sum = 0;
        for (int index = 0; index < addressCount; index++) {
            sum += getInt(addresses[index]);
        }
        loadedValueSum += sum;
    }
}
