package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.PriceTree.NO_LEVEL;

/** Loads the price levels of one side that a group of entries will probably use. It changes no state. */
final class LevelPrefetcher {
    /** An entry can leave one level and join another. */
    static final int MAX_KEY_COUNT = 2 * EntryPrefetcher.GROUP_SIZE;

    private final OrderBook book;
    private final BookSide bookSide;
    private final LineLoader loader;
    private final long[] keys = new long[MAX_KEY_COUNT];
    /** The keys that need a search of the tree: those without a cached level. */
    private final long[] searchKeys = new long[MAX_KEY_COUNT];

    private final long[] pathNodes = new long[searchKeys.length];
    private final long[] levels = new long[MAX_KEY_COUNT];
    private int keyCount;
    private int searchKeyCount;
    private int levelCount;

    LevelPrefetcher(OrderBook book, BookSide bookSide, LineLoader loader) {
        this.book = book;
        this.bookSide = bookSide;
        this.loader = loader;
    }

    /** Adds key if increment is 1, and ignores it if increment is 0. This avoids an unpredictable branch. */
    void addKey(long key, int increment) {
        keys[keyCount] = key;
        keyCount += increment;
    }

    /** Adds the cached levels of the keys to the loader, and loads the tree paths of the other keys. */
    void locateLevels() {
        for (int index = 0; index < keyCount; index++) {
            long level = bookSide.findCachedLevel(keys[index]);
            if (level == NO_LEVEL) {
                searchKeys[searchKeyCount++] = keys[index];
            } else {
                levels[levelCount++] = level;
                loader.addAddress(level);
            }
        }
        keyCount = 0;
        if (searchKeyCount > 0) {
            bookSide.getTree().loadPaths(searchKeys, searchKeyCount, pathNodes, loader);
            searchKeyCount = 0;
        }
    }

    /** Adds the last order of each level that locateLevels found to the loader. */
    void addLastOrders() {
        for (int index = 0; index < levelCount; index++) {
            // At a stale address these bytes are 0 or a past order index, so they are still safe to follow.
            book.prefetchLine(getInt(levels[index] + PriceTree.LEVEL_LAST_ORDER), loader);
        }
        levelCount = 0;
    }
}
