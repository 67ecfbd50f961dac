package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.PriceTree.NO_LEVEL;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;
import java.util.function.IntSupplier;

/**
 * The price levels of one side. Orders return to the same prices, so this class spares the tree most of its work in two
 * ways. A direct-mapped cache holds the last segments of levels. Emptied levels stay in the tree: one for each order
 * that the book has held at once, up to MAX_EMPTY_LEVEL_COUNT. At that limit, a cursor moves around the tree and removes them
 * leaf by leaf.
 */
final class BookSide {
    /** Below every key. */
    static final long NO_KEY = -1;

    static final int MAX_EMPTY_LEVEL_COUNT = 2_048;

    /** The cleanup skips this many keys from the best one down, because they are the most likely to be used again. */
    private static final int RETAINED_KEY_RANGE = MAX_EMPTY_LEVEL_COUNT / 2;

    private static final int MIN_CACHED_LEVEL_COUNT = 16;
    private static final int MAX_CACHED_LEVEL_COUNT = 65_536;
    private static final int CACHE_SLOTS_PER_LEVEL = 4;

    private final int side;
    private final LevelSegments segments;
    private final PriceTree tree;
    private final IntSupplier peakOrderCount;

    /** Derived from peakOrderCount, and updated when it is reached. */
    private int emptyLevelLimit;

    private long bestKey = NO_KEY;
    private int emptyLevelCount;
    /** The next cleanup visits the leaf of this key. */
    private long cleanupKey;
    /** Spaces the cleanups, so that a tree with a smaller share of empty levels has fewer of them. */
    private int cleanupCredit;

    /** Segment indexes by the low bits of the key. It is derived data, and each segment is verified before it is used. */
    private int[] cache = new int[MIN_CACHED_LEVEL_COUNT];

    BookSide(int side, TreeNodes nodes, LevelSegments segments, IntSupplier peakOrderCount) {
        this.peakOrderCount = peakOrderCount;
        this.side = side;
        this.segments = segments;
        tree = new PriceTree(nodes, segments);
    }

    /** Returns the key of the best level that has an order, or NO_KEY. */
    long getBestKey() {
        return bestKey;
    }

    /** Returns the index of the order with the highest priority; the side must not be empty. */
    int getBestOrder() {
        int firstIndex = LevelSegments.getNextIndex(segments.getAddress(findOrAddLevel(bestKey)));
        return getInt(segments.getAddress(firstIndex) + LevelSegments.FIRST_ORDER);
    }

    /** Returns the first order at a worse price than the existing level with key, or NO_RECORD. */
    int findFirstOrderAfter(long key) {
        long start = tree.findNextWorseLevel(tree.findLevel(key));
        while (start != NO_LEVEL) {
            long level = tree.findOccupiedLevelInLeaf(start);
            if (level != NO_LEVEL) {
                return tree.getFirstOrder(level);
            }
            start = tree.findNextWorseLeaf(getLong(start));
        }
        return NO_RECORD;
    }

    /** Returns the index of the last segment of the level with key. A new level needs an order. */
    int findOrAddLevel(long key) {
        int index = findCachedSegment(key);
        return index != NO_RECORD && LevelSegments.isLastOfLevel(segments.getAddress(index), side, key)
                ? index
                : searchTreeOutOfLine(key);
    }

    /** Returns the last segment of the level with key if it is cached, and otherwise any record or NO_RECORD. */
    int findCachedSegment(long key) {
        return cache[(int) key & (cache.length - 1)];
    }

    PriceTree getTree() {
        return tree;
    }

    /** Must follow each addition of an order. filledCount is 1 if the level was empty, and 0 otherwise. */
    void onOrderAdded(long key, int filledCount) {
        emptyLevelCount -= filledCount;
        bestKey = Math.max(bestKey, key);
    }

    /** Must follow each removal of an order from the segment with index. emptiedCount is 1 if none is left, and 0 otherwise. */
    void onOrderRemoved(int index, long segment, int emptiedCount) {
        // Whether the segment is empty is unpredictable, so the only branch is on the rare cases.
        int rareCases = -(LevelSegments.getNextIndex(segment) ^ index)
                | (emptyLevelLimit - 1 - emptyLevelCount)
                | (int) ((bestKey - LevelSegments.getKey(segment) - 1) >> 63);
        if ((rareCases & -emptiedCount) < 0) {
            onSegmentEmptiedOutOfLine(index, segment);
        } else {
            emptyLevelCount += emptiedCount;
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

    private int searchTreeOutOfLine(long key) {
        int levelCount = tree.getLevelCount();
        if (cache.length < Math.min((long) CACHE_SLOTS_PER_LEVEL * levelCount, MAX_CACHED_LEVEL_COUNT)) {
            cache = segments.store.growCache(cache);
        }
        int index = tree.findOrAddLevel(side, key);
        emptyLevelCount += tree.getLevelCount() - levelCount;
        cache[(int) key & (cache.length - 1)] = index;
        return index;
    }

    private void onSegmentEmptiedOutOfLine(int index, long segment) {
        if (LevelSegments.getNextIndex(segment) != index) {
            tree.removeSegment(index);
            return;
        }
        long key = LevelSegments.getKey(segment);
        emptyLevelCount++;
        if (key == bestKey) {
            long level = tree.findOccupiedLevelInLeaf(tree.findLevel(key));
            bestKey = level != NO_LEVEL ? getLong(level) : findBestKeyAfterLeaf(key);
        }
        emptyLevelLimit = Math.min(MAX_EMPTY_LEVEL_COUNT, peakOrderCount.getAsInt());
        if (emptyLevelCount > emptyLevelLimit) {
            removeExcessLevel(key);
        }
    }

    /** Removes the empty leaves that it passes, so that it passes each only once. */
    private long findBestKeyAfterLeaf(long key) {
        while (true) {
            long start = tree.findNextWorseLeaf(key);
            if (start == NO_LEVEL) {
                return NO_KEY;
            }
            long level = tree.findOccupiedLevelInLeaf(start);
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
