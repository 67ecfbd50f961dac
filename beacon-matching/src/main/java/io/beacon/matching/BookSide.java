package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.PriceTree.LEVEL_FIRST_ORDER;
import static io.beacon.matching.PriceTree.NO_KEY;
import static io.beacon.matching.PriceTree.NO_LEVEL;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;

/**
 * The price levels of one side. Orders return to the same prices, so this class spares the tree most of its work in two
 * ways. A direct-mapped cache holds the addresses of levels. An emptied level stays in the tree until it is the best
 * level, or until another emptied level takes its position in a direct-mapped table, which bounds their number.
 */
final class BookSide {
    private static final int MAX_EMPTY_LEVEL_COUNT = 512;
    static final int RETENTION_TABLE_LENGTH = MAX_EMPTY_LEVEL_COUNT * Long.BYTES;

    private static final int MIN_CACHED_LEVEL_COUNT = 16;
    private static final int MAX_CACHED_LEVEL_COUNT = 16_384;

    private final PriceTree tree;
    private final RecordPool retentionTables;
    /** The record that holds key + 1 of each level that may be empty, and 0 in its other positions. */
    private int retentionTable;

    /** Pairs of key and address. It is derived data, and each address is verified before it is used. */
    private long[] cache = new long[2 * MIN_CACHED_LEVEL_COUNT];

    BookSide(PriceTree tree, RecordPool retentionTables) {
        this.tree = tree;
        this.retentionTables = retentionTables;
    }

    /** Returns NO_KEY if the side has no order. */
    long getBestKey() {
        return tree.getBestKey();
    }

    /** Returns the index of the order with the highest priority; the side must not be empty. */
    int getBestOrder() {
        return getInt(findOrAddLevel(getBestKey()) + LEVEL_FIRST_ORDER);
    }

    /** Returns the first order at a worse price than the existing level with key, or NO_RECORD. */
    int findFirstOrderAfter(long key) {
        long level = tree.findNextWorseLevel(key);
        while (level != NO_LEVEL && isEmpty(level)) {
            level = tree.findNextWorseLevel(getLong(level));
        }
        return level == NO_LEVEL ? NO_RECORD : getInt(level + LEVEL_FIRST_ORDER);
    }

    /** Returns the address of the level with key, valid until a level is added or removed. A new one needs an order. */
    long findOrAddLevel(long key) {
        long level = findCachedLevel(key);
        return level != NO_LEVEL && tree.isLevel(level, key) ? level : searchTree(key);
    }

    /** Returns a readable address at which the level with key once was, or NO_LEVEL. */
    long findCachedLevel(long key) {
        int index = getCacheIndex(key);
        return cache[index] == key ? cache[index + 1] : NO_LEVEL;
    }

    /** Returns the key that an emptied level with key would evict, or NO_KEY. The side must have had an order. */
    long findEvictedKey(long key) {
        long retainedKey = getLong(getRetentionAddress(key)) - 1;
        return retainedKey == key ? NO_KEY : retainedKey;
    }

    PriceTree getTree() {
        return tree;
    }

    /** Must follow each removal of the first or last order of a level. */
    void onOrderRemoved(long level, long key) {
        // Whether the level is empty is unpredictable, so it is tested last.
        if ((key == getBestKey() || getLong(getRetentionAddress(key)) != key + 1) && isEmpty(level)) {
            onLevelEmptied(key);
        }
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(retentionTable);
        tree.writeFields(fields);
    }

    void readFields(ByteBuffer fields) {
        retentionTable = fields.getInt();
        tree.readFields(fields);
    }

    private static boolean isEmpty(long level) {
        return getInt(level + LEVEL_FIRST_ORDER) == NO_RECORD;
    }

    private int getCacheIndex(long key) {
        return ((int) key << 1) & (cache.length - 2);
    }

    private long getRetentionAddress(long key) {
        return retentionTables.getAddress(retentionTable) + (key & (MAX_EMPTY_LEVEL_COUNT - 1)) * Long.BYTES;
    }

    private long searchTree(long key) {
        if (retentionTable == NO_RECORD) {
            retentionTable = retentionTables.allocateRecord();
        }
        if (cache.length < 2 * Math.min(tree.getLevelCount(), MAX_CACHED_LEVEL_COUNT)) {
            cache = new long[2 * cache.length];
        }
        long level = tree.findOrAddLevel(key);
        int index = getCacheIndex(key);
        cache[index] = key;
        cache[index + 1] = level;
        return level;
    }

    private void onLevelEmptied(long key) {
        if (key == getBestKey()) {
            do {
                tree.removeLevelIfEmpty(getBestKey());
            } while (getBestKey() != NO_KEY && isEmpty(tree.getBestLevel()));
            return;
        }
        long address = retentionTables.prepareWrite(getRetentionAddress(key));
        long evictedKey = getLong(address) - 1;
        putLong(address, key + 1);
        if (evictedKey != NO_KEY) {
            tree.removeLevelIfEmpty(evictedKey);
        }
    }
}
