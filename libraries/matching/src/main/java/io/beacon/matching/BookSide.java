package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.PriceTree.LEVEL_FIRST_ORDER;
import static io.beacon.matching.PriceTree.NO_LEVEL;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;

/**
 * The price levels of one side. Orders return to the same prices, so this class spares the tree most of its work in two
 * ways. A direct-mapped cache holds the addresses of levels. Up to MAX_EMPTY_LEVEL_COUNT emptied levels stay in the
 * tree; at that limit, a cursor moves around the tree and removes them leaf by leaf.
 */
final class BookSide {
    /** Below every key. */
    static final long NO_KEY = -1;

    static final int MAX_EMPTY_LEVEL_COUNT = 2_048;
    static final int MAX_CACHED_LEVEL_COUNT = 16_384;

    /** The cleanup skips this many keys from the best one down, because they are the most likely to be used again. */
    private static final int RETAINED_KEY_RANGE = MAX_EMPTY_LEVEL_COUNT / 2;

    private static final int MIN_CACHED_LEVEL_COUNT = 16;
    private static final long ADDRESS_MASK = (1L << 56) - 1;

    private final PriceTree tree;
    private long bestKey = NO_KEY;
    private int emptyLevelCount;
    /** The next cleanup visits the leaf of this key. */
    private long cleanupKey;
    /** Spaces the cleanups, so that a tree with a smaller share of empty levels has fewer of them. */
    private int cleanupCredit;

    /** Addresses, each below a tag of its key. It is derived data, and each address is verified before it is used. */
    private long[] cache = new long[MIN_CACHED_LEVEL_COUNT];

    BookSide(PriceTree tree) {
        this.tree = tree;
    }

    /** Returns the key of the best level that has an order, or NO_KEY. */
    long getBestKey() {
        return bestKey;
    }

    /** Returns the index of the order with the highest priority; the side must not be empty. */
    int getBestOrder() {
        return getInt(findOrAddLevel(bestKey) + LEVEL_FIRST_ORDER);
    }

    /** Returns the first order at a worse price than the existing level with key, or NO_RECORD. */
    int findFirstOrderAfter(long key) {
        long start = tree.findNextWorseLevel(findOrAddLevel(key));
        while (start != NO_LEVEL) {
            long level = PriceTree.findOccupiedLevelInLeaf(start);
            if (level != NO_LEVEL) {
                return getInt(level + LEVEL_FIRST_ORDER);
            }
            start = tree.findNextWorseLeaf(getLong(start));
        }
        return NO_RECORD;
    }

    /** Returns the address of the level with key, valid until a level is added or removed. A new one needs an order. */
    long findOrAddLevel(long key) {
        long level = cache[getCacheIndex(key)] & ADDRESS_MASK;
        return level != NO_LEVEL && PriceTree.isLevel(level, key) ? level : searchTree(key);
    }

    /** Returns a readable address at which the level with key once was, or NO_LEVEL. */
    long findCachedLevel(long key) {
        long entry = cache[getCacheIndex(key)] ^ getCacheTag(key);
        return (entry & ~ADDRESS_MASK) == 0 ? entry : NO_LEVEL;
    }

    PriceTree getTree() {
        return tree;
    }

    /** Must follow each addition of an order. filledCount is 1 if the level was empty, and 0 otherwise. */
    void onOrderAdded(long key, int filledCount) {
        emptyLevelCount -= filledCount;
        bestKey = Math.max(bestKey, key);
    }

    /** Must follow each removal of a level's first or last order. emptiedCount is 1 if it was both, and 0 otherwise. */
    void onOrderRemoved(long level, long key, int emptiedCount) {
        // Whether the level is empty is unpredictable, so there is no branch on it.
        emptyLevelCount += emptiedCount;
        if (key == bestKey) {
            updateBestKey(level);
        }
        if (emptyLevelCount > MAX_EMPTY_LEVEL_COUNT) {
            removeExcessLevel(key);
        }
    }

    void writeFields(ByteBuffer fields) {
        fields.putLong(bestKey).putInt(emptyLevelCount).putLong(cleanupKey).putInt(cleanupCredit);
        tree.writeFields(fields);
    }

    void readFields(ByteBuffer fields) {
        bestKey = fields.getLong();
        emptyLevelCount = fields.getInt();
        cleanupKey = fields.getLong();
        cleanupCredit = fields.getInt();
        tree.readFields(fields);
    }

    private static long getCacheTag(long key) {
        return Hashes.mixBits(key) & ~ADDRESS_MASK;
    }

    private int getCacheIndex(long key) {
        return (int) key & (cache.length - 1);
    }

    private long searchTree(long key) {
        int levelCount = tree.getLevelCount();
        if (cache.length < Math.min(levelCount, MAX_CACHED_LEVEL_COUNT)) {
            cache = new long[2 * cache.length];
        }
        long level = tree.findOrAddLevel(key);
        emptyLevelCount += tree.getLevelCount() - levelCount;
        cache[getCacheIndex(key)] = level | getCacheTag(key);
        return level;
    }

    private void updateBestKey(long previousBestLevel) {
        long level = PriceTree.findOccupiedLevelInLeaf(previousBestLevel);
        bestKey = level != NO_LEVEL ? getLong(level) : findBestKeyAfterLeaf(bestKey);
    }

    /** Removes the empty leaves that it passes, so that it passes each only once. */
    private long findBestKeyAfterLeaf(long key) {
        while (true) {
            long start = tree.findNextWorseLeaf(key);
            if (start == NO_LEVEL) {
                return NO_KEY;
            }
            long level = PriceTree.findOccupiedLevelInLeaf(start);
            if (level != NO_LEVEL) {
                return getLong(level);
            }
            emptyLevelCount -= tree.removeEmptyLevels(getLong(start));
        }
    }

    /** Removes the level with key, which has just been emptied. */
    private void removeExcessLevel(long key) {
        tree.removeLevel(key);
        emptyLevelCount--;
        cleanupCredit += MAX_EMPTY_LEVEL_COUNT;
        if (cleanupCredit >= tree.getLevelCount()) {
            cleanupCredit = 0;
            if (cleanupKey <= bestKey && cleanupKey > bestKey - RETAINED_KEY_RANGE) {
                cleanupKey = Math.max(0, bestKey - RETAINED_KEY_RANGE);
            }
            long nextLevel = tree.findNextWorseLeaf(cleanupKey);
            long nextKey = nextLevel == NO_LEVEL ? PriceTree.MAX_KEY : getLong(nextLevel);
            emptyLevelCount -= tree.removeEmptyLevels(cleanupKey);
            cleanupKey = nextKey;
        }
    }
}
