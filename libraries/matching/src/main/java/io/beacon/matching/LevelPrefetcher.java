package io.beacon.matching;

/** Loads the paths of one side's tree that a group of entries will probably search. It changes no state. */
final class LevelPrefetcher {
    private final PriceTree tree;

    /** An entry can leave one level and join another. */
    private final long[] keys = new long[2 * EntryPrefetcher.MAX_KEY_COUNT];

    private final long[] pathNodes = new long[keys.length];
    private int keyCount;

    LevelPrefetcher(OrderBook book, int side) {
        tree = book.getBookSide(side).getTree();
    }

    void addKey(long key) {
        keys[keyCount++] = key;
    }

    void loadPaths() {
        if (keyCount > 0) {
            tree.loadPaths(keys, keyCount, pathNodes);
            keyCount = 0;
        }
    }
}
