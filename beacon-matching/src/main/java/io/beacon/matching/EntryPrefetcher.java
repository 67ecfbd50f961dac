package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.protocol.Records.ENTRY_LENGTH;

/**
 * Loads the lines that a group of entries will probably use. One entry follows a chain of three dependent cache misses:
 * bucket, record, neighbors. A pass over the group for each step of the chain makes the misses of different entries
 * overlap. Java has no prefetch instruction, so these are ordinary loads. They change no state.
 */
final class EntryPrefetcher {
    static final int GROUP_SIZE = 64;

    /** Below this many orders and sessions the state fits in the level 2 cache, and the passes only cost time. */
    private static final int MIN_RECORD_COUNT = 16_384;

    private final SessionTable sessions;
    private final OrderBook book;
    private final long[] hashes = new long[2 * GROUP_SIZE];
    /** For each entry, the session's and then the order's address: first of the bucket, later of the record. */
    private final long[] addresses = new long[2 * GROUP_SIZE];

    /** Consumes the loaded values, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValueSum;

    EntryPrefetcher(SessionTable sessions, OrderBook book) {
        this.sessions = sessions;
        this.book = book;
    }

    void prefetchEntries(long firstEntry, int entryCount) {
        if (entryCount > 1
                && book.getOrderCount() + sessions.getEndIndex() >= MIN_RECORD_COUNT
                && !book.getOrdersByClientId().isUnallocated()) {
            findBuckets(firstEntry, entryCount);
            loadLines(entryCount);
            findRecords(entryCount);
            loadLines(entryCount);
            loadNeighbors(entryCount);
        }
    }

    private void findBuckets(long firstEntry, int entryCount) {
        HashIndex sessionIndex = sessions.getSessionsById();
        HashIndex orderIndex = book.getOrdersByClientId();
        for (int index = 0; index < entryCount; index++) {
            long entry = firstEntry + (long) index * ENTRY_LENGTH;
            long sessionHash = sessionIndex.hashKey(EntryRecord.getSessionId(entry), 0);
            long orderHash = orderIndex.hashKey(EntryRecord.getAccountId(entry), EntryRecord.getClientOrderId(entry));
            hashes[2 * index] = sessionHash;
            hashes[2 * index + 1] = orderHash;
            addresses[2 * index] = sessionIndex.getHomeBucket(sessionHash);
            addresses[2 * index + 1] = orderIndex.getHomeBucket(orderHash);
        }
    }

    /** Without a candidate the address is that of record 0, a page header, which is readable. */
    private void findRecords(int entryCount) {
        for (int index = 0; index < 2 * entryCount; index += 2) {
            addresses[index] = sessions.getAddress(HashIndex.findCandidate(addresses[index], hashes[index]));
            addresses[index + 1] = book.getAddress(HashIndex.findCandidate(addresses[index + 1], hashes[index + 1]));
        }
    }

    private void loadLines(int entryCount) {
        int sum = 0;
        for (int index = 0; index < 2 * entryCount; index++) {
            sum += getInt(addresses[index]);
        }
        loadedValueSum += sum;
    }

    private void loadNeighbors(int entryCount) {
        long absentSession = sessions.getAddress(RecordPool.NO_RECORD);
        long absentOrder = book.getAddress(RecordPool.NO_RECORD);
        int sum = 0;
        for (int index = 0; index < 2 * entryCount; index += 2) {
            long order = addresses[index + 1];
            if (order != absentOrder) {
                sum += loadOrder(order + OrderRecord.PREVIOUS_IN_LEVEL)
                        + loadOrder(order + OrderRecord.NEXT_IN_LEVEL)
                        + loadOrder(order + OrderRecord.PREVIOUS_IN_ACCOUNT)
                        + loadOrder(order + OrderRecord.NEXT_IN_ACCOUNT);
            } else if (addresses[index] != absentSession) {
                sum += loadOrder(addresses[index] + SessionTable.ACCOUNT_LAST_ORDER);
            }
        }
        loadedValueSum += sum;
    }

    private int loadOrder(long link) {
        return getInt(book.getAddress(getInt(link)));
    }
}
