package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The price levels of one side, in a B+ tree. Keys are from 0 to MAX_KEY, and a better price has a higher key.
 *
 * <p>A node has 15 slots of 32 bytes in ascending key order, then one slot with the count.
 * Unused slots have the key Long.MAX_VALUE. A leaf slot is a level: key, first order, last order, {@link QuantitySum}.
 * An inner slot is a lower bound, a child, a stale flag and the sum of the child; the bound of its slot 0 is ignored. No
 * node is empty, except a leaf that is the root.
 *
 * <p>A change only marks the sums on its path as stale, which they usually are already. A query recomputes them.
 *
 * <p>A freed leaf has only unused slots, and is reused only as a leaf of the same tree. The key at a past address of a
 * level thus tells whether the level is still there.
 */
final class PriceTree {
    static final int NODE_LENGTH = 512;
    static final int LEVEL_FIRST_ORDER = 8;
    static final int LEVEL_LAST_ORDER = 12;
    static final int LEVEL_SUM = 16;
    static final long NO_LEVEL = 0;
    static final long MAX_KEY = Long.MAX_VALUE - 1;

    private static final int SLOT_LENGTH = 32;
    private static final int SLOT_CHILD = 8;
    private static final int MAX_SLOT_COUNT = NODE_LENGTH / SLOT_LENGTH - 1;
    private static final int NODE_SLOT_COUNT = MAX_SLOT_COUNT * SLOT_LENGTH + 8;
    private static final int SLOT_STALE_FLAG = 12;
    /** SLOT_STALE_FLAG in the word at SLOT_CHILD. */
    private static final long STALE_CHILD = 1L << Integer.SIZE;

    private static final int MERGE_THRESHOLD = 3;
    private static final int MAX_MERGED_SLOT_COUNT = 11;
    private static final long UNUSED_KEY = Long.MAX_VALUE;
    /** Each level multiplies the insertions needed to create it by at least 4. */
    private static final int MAX_HEIGHT = 32;
    /** Higher nodes are so few that they stay in the processor's cache. */
    private static final int MAX_UNCACHED_HEIGHT = 2;

    private final RecordPool nodes;
    /** The inner slot at each height, from 1, through which the last findSlot passed. */
    private final long[] path = new long[MAX_HEIGHT + 1];

    private final long[] staleChildren = new long[MAX_SLOT_COUNT];
    private final LineLoader childLoader = new LineLoader(0);
    private int root;
    private int height;
    private int levelCount;
    private int firstFreeLeaf;

    PriceTree(RecordPool nodes) {
        this.nodes = nodes;
    }

    int getLevelCount() {
        return levelCount;
    }

    /** Returns whether an address that a tree once returned is still that of its level with key. */
    static boolean isLevel(long address, long key) {
        return getLong(address) == key;
    }

    /** Returns the best level with an order among start and the worse levels of its leaf, or NO_LEVEL. */
    static long findOccupiedLevelInLeaf(long start) {
        long level = start;
        while (getInt(level + LEVEL_FIRST_ORDER) == NO_RECORD) {
            if (level == getNode(level)) {
                return NO_LEVEL;
            }
            level -= SLOT_LENGTH;
        }
        return level;
    }

    /** Returns the address of the level that precedes level, or NO_LEVEL. */
    long findNextWorseLevel(long level) {
        return level != getNode(level) ? level - SLOT_LENGTH : findNextWorseLeaf(getLong(level));
    }

    /** Returns the address of the best level of the leaf that precedes the leaf of key, or NO_LEVEL. */
    long findNextWorseLeaf(long key) {
        findSlot(key);
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            long slot = path[slotHeight];
            if (slot != getNode(slot)) {
                return getLastLevel(getInt(slot - SLOT_LENGTH + SLOT_CHILD), slotHeight - 1);
            }
        }
        return NO_LEVEL;
    }

    /**
     * Loads the nodes on the paths to the first keyCount keys. All keys descend one height at a time, so that their cache
     * misses overlap. pathNodes is scratch space.
     */
    void loadPaths(long[] keys, int keyCount, long[] pathNodes, LineLoader loader) {
        if (height == 0) {
            return;
        }
        Arrays.fill(pathNodes, 0, keyCount, nodes.getAddress(root));
        for (int childHeight = height - 1; childHeight >= 0; childHeight--) {
            for (int index = 0; index < keyCount; index++) {
                pathNodes[index] = getChild(searchNode(pathNodes[index], keys[index]));
            }
            if (childHeight <= MAX_UNCACHED_HEIGHT) {
                loader.loadNodes(pathNodes, keyCount);
            }
        }
    }

    /** Returns the address of the level with key. A new level has no orders. */
    long findOrAddLevel(long key) {
        if (root == NO_RECORD) {
            root = createNode(0);
        }
        long slot = findSlot(key);
        long slotKey = getLong(slot);
        if (slotKey == key) {
            return slot;
        }
        levelCount++;
        markPathStale();
        return insertSlot(0, slotKey < key ? slot + SLOT_LENGTH : slot, key, 0);
    }

    /** Removes the level with key, which must exist. */
    void removeLevel(long key) {
        long slot = findSlot(key);
        levelCount--;
        markPathStale();
        removeSlot(slot);
        mergeNodes(getNode(slot));
    }

    /** Removes the levels without orders from the leaf of key, and returns their number. The tree must have a root. */
    int removeEmptyLevels(long key) {
        long leaf = getNode(findSlot(key));
        int slotCount = getSlotCount(leaf);
        int keptCount = 0;
        markPathStale();
        prepareWriteFrom(leaf);
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            long slot = getSlot(leaf, slotIndex);
            long orders = getLong(slot + LEVEL_FIRST_ORDER);
            for (int offset = 0; offset < SLOT_LENGTH; offset += Long.BYTES) {
                putLong(getSlot(leaf, keptCount) + offset, getLong(slot + offset));
            }
            keptCount += Long.signum(orders);
        }
        truncateNode(leaf, keptCount);
        levelCount -= slotCount - keptCount;
        mergeNodes(leaf);
        return slotCount - keptCount;
    }

    /** Must follow the first change of the sum of the level with key after its inclusion in a total. */
    void markLevelStale(long key) {
        findSlot(key);
        markPathStale();
    }

    /** Recomputes the sums of about maxLeafCount stale leaves, and those above them. */
    void recomputeSums(int maxLeafCount) {
        if (height > 0) {
            recomputeStaleSlots(nodes.getAddress(root), height, maxLeafCount);
        }
    }

    /** Adds the quantities of all levels whose key is at least minKey to sum. */
    void sumLevelsFrom(long minKey, QuantitySum sum) {
        if (root == NO_RECORD || minKey > MAX_KEY) {
            return;
        }
        recomputeSums(Integer.MAX_VALUE);
        long firstLevel = findSlot(minKey);
        for (long level = firstLevel; level <= getLastSlot(getNode(firstLevel)); level += SLOT_LENGTH) {
            if (getLong(level) >= minKey) {
                sum.addStored(level + LEVEL_SUM);
            }
        }
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            for (long slot = getLastSlot(getNode(path[slotHeight])); slot > path[slotHeight]; slot -= SLOT_LENGTH) {
                sum.addStored(slot + LEVEL_SUM);
            }
        }
    }

    /** Returns the address of the level with the highest key, or NO_LEVEL. */
    long findBestLevel() {
        return root == NO_RECORD || getSlotCount(nodes.getAddress(root)) == 0 ? NO_LEVEL : getLastLevel(root, height);
    }

    /** Returns what distinguishes this tree from the others that share this object. That of an empty tree may be 0. */
    long getRootDescriptor() {
        return (long) root << Integer.SIZE | height;
    }

    void setRootDescriptor(long descriptor) {
        root = (int) (descriptor >>> Integer.SIZE);
        height = (int) descriptor;
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(root).putInt(height).putInt(levelCount).putInt(firstFreeLeaf);
    }

    void readFields(ByteBuffer fields) {
        root = fields.getInt();
        height = fields.getInt();
        levelCount = fields.getInt();
        firstFreeLeaf = fields.getInt();
    }

    private void markPathStale() {
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            putInt(nodes.prepareWrite(path[slotHeight]) + SLOT_STALE_FLAG, 1);
        }
    }

    /** Returns the unused part of maxLeafCount. If that is negative, the node may still have stale slots. */
    private int recomputeStaleSlots(long node, int nodeHeight, int maxLeafCount) {
        int staleCount = 0;
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            staleChildren[staleCount] = getChild(slot);
            staleCount += getInt(slot + SLOT_STALE_FLAG);
        }
        childLoader.loadNodes(staleChildren, staleCount);
        int remainingCount = maxLeafCount - (nodeHeight == 1 ? staleCount : 0);
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            if (getInt(slot + SLOT_STALE_FLAG) != 0) {
                long child = getChild(slot);
                if (nodeHeight > 1) {
                    remainingCount = recomputeStaleSlots(child, nodeHeight - 1, remainingCount);
                    if (remainingCount < 0) {
                        return remainingCount;
                    }
                }
                prepareWriteFrom(child);
                putInt(nodes.prepareWrite(slot) + SLOT_STALE_FLAG, 0);
                QuantitySum.storeTotal(slot + LEVEL_SUM, child + LEVEL_SUM, getSlotCount(child), SLOT_LENGTH);
            }
        }
        return remainingCount;
    }

    /** Returns the last slot of key's leaf whose key is not above key, or its slot 0. Sets path. */
    private long findSlot(long key) {
        long slot = searchNode(nodes.getAddress(root), key);
        for (int slotHeight = height; slotHeight > 0; slotHeight--) {
            path[slotHeight] = slot;
            slot = searchNode(nodes.getAddress(getInt(slot + SLOT_CHILD)), key);
        }
        return slot;
    }

    /** A search without branches, in two rounds of independent loads. It never reads slot 0. */
    private static long searchNode(long node, long key) {
        long bound = key + 1;
        long slot =
                node + 4 * SLOT_LENGTH * (isBelow(node, 4, bound) + isBelow(node, 8, bound) + isBelow(node, 12, bound));
        return slot + SLOT_LENGTH * (isBelow(slot, 1, bound) + isBelow(slot, 2, bound) + isBelow(slot, 3, bound));
    }

    /** Returns 1 if the key at distance slots after slot is below bound, and 0 otherwise. */
    private static long isBelow(long slot, long distance, long bound) {
        return (getLong(slot + distance * SLOT_LENGTH) - bound) >>> 63;
    }

    private long getLastLevel(int nodeIndex, int nodeHeight) {
        long slot = getLastSlot(nodes.getAddress(nodeIndex));
        for (int slotHeight = nodeHeight; slotHeight > 0; slotHeight--) {
            slot = getLastSlot(nodes.getAddress(getInt(slot + SLOT_CHILD)));
        }
        return slot;
    }

    private static long getNode(long slot) {
        return slot & -NODE_LENGTH;
    }

    private static int getSlotCount(long node) {
        return getInt(node + NODE_SLOT_COUNT);
    }

    private static long getSlot(long node, int slotIndex) {
        return node + (long) slotIndex * SLOT_LENGTH;
    }

    private static long getLastSlot(long node) {
        return getSlot(node, getSlotCount(node) - 1);
    }

    private void prepareWriteFrom(long slot) {
        nodes.prepareRangeWrite(slot, (int) (getNode(slot) + NODE_LENGTH - slot));
    }

    private int createNode(int nodeHeight) {
        int index = nodeHeight == 0 ? allocateLeaf() : nodes.allocateRecord();
        truncateNode(nodes.getAddress(index), 0);
        return index;
    }

    private int allocateLeaf() {
        int index = firstFreeLeaf;
        if (index == NO_RECORD) {
            return nodes.appendRecord();
        }
        firstFreeLeaf = getInt(nodes.getAddress(index) + SLOT_CHILD);
        return index;
    }

    private void freeLeaf(int index) {
        truncateNode(nodes.getAddress(index), 0);
        putInt(nodes.getAddress(index) + SLOT_CHILD, firstFreeLeaf);
        firstFreeLeaf = index;
    }

    private void truncateNode(long node, int slotCount) {
        prepareWriteFrom(getSlot(node, slotCount));
        for (int slotIndex = slotCount; slotIndex <= MAX_SLOT_COUNT; slotIndex++) {
            putLong(getSlot(node, slotIndex), UNUSED_KEY);
        }
        putInt(node + NODE_SLOT_COUNT, slotCount);
    }

    /** Inserts at the address slot, in the node of the current path at slotHeight. Returns the new slot. */
    private long insertSlot(int slotHeight, long slot, long key, long value) {
        long node = getNode(slot);
        int slotCount = getSlotCount(node);
        if (slotCount == MAX_SLOT_COUNT) {
            return splitAndInsert(slotHeight, slot, key, value);
        }
        prepareWriteFrom(slot);
        NativeMemory.copyBytes(slot, slot + SLOT_LENGTH, (int) (getSlot(node, slotCount) - slot));
        putLong(slot, key);
        putLong(slot + SLOT_CHILD, value);
        QuantitySum.clearStored(slot + LEVEL_SUM);
        putInt(node + NODE_SLOT_COUNT, slotCount + 1);
        return slot;
    }

    private long splitAndInsert(int slotHeight, long slot, long key, long value) {
        long left = getNode(slot);
        int rightIndex = createNode(slotHeight);
        long right = nodes.getAddress(rightIndex);
        int leftCount = (MAX_SLOT_COUNT + 1) / 2;
        long middle = getSlot(left, leftCount);
        appendSlots(middle, MAX_SLOT_COUNT - leftCount, right);
        truncateNode(left, leftCount);
        long insertedSlot = insertSlot(slotHeight, slot <= middle ? slot : right + (slot - middle), key, value);
        if (slotHeight == height) {
            int oldRoot = root;
            root = createNode(height + 1);
            height++;
            path[height] = nodes.getAddress(root);
            insertSlot(height, path[height], 0, oldRoot | STALE_CHILD);
        }
        insertSlot(slotHeight + 1, path[slotHeight + 1] + SLOT_LENGTH, getLong(right), rightIndex | STALE_CHILD);
        return insertedSlot;
    }

    private void appendSlots(long firstSlot, int slotCount, long node) {
        long end = getSlot(node, getSlotCount(node));
        prepareWriteFrom(end);
        NativeMemory.copyBytes(firstSlot, end, slotCount * SLOT_LENGTH);
        putInt(node + NODE_SLOT_COUNT, getSlotCount(node) + slotCount);
    }

    private void removeSlot(long slot) {
        long node = getNode(slot);
        int slotCount = getSlotCount(node) - 1;
        long last = getSlot(node, slotCount);
        prepareWriteFrom(slot);
        NativeMemory.copyBytes(slot + SLOT_LENGTH, slot, (int) (last - slot));
        putLong(last, UNUSED_KEY);
        putInt(node + NODE_SLOT_COUNT, slotCount);
    }

    /** Removes or merges the underfull nodes of the current path, from leaf upward. */
    private void mergeNodes(long leaf) {
        long node = leaf;
        for (int slotHeight = 1; slotHeight <= height && getSlotCount(node) <= MERGE_THRESHOLD; slotHeight++) {
            long slot = path[slotHeight];
            long parent = getNode(slot);
            if (getSlotCount(node) == 0) {
                removeChild(slot, slotHeight);
            } else if (slot != parent && canMergeWithPrevious(slot)) {
                mergeWithPrevious(slot, slotHeight);
            } else if (slot != getLastSlot(parent) && canMergeWithPrevious(slot + SLOT_LENGTH)) {
                mergeWithPrevious(slot + SLOT_LENGTH, slotHeight);
            }
            node = parent;
        }
        while (height > 0 && getSlotCount(nodes.getAddress(root)) == 1) {
            int oldRoot = root;
            root = getInt(nodes.getAddress(oldRoot) + SLOT_CHILD);
            height--;
            nodes.freeRecord(oldRoot, nodes.getAddress(oldRoot));
        }
    }

    private long getChild(long slot) {
        return nodes.getAddress(getInt(slot + SLOT_CHILD));
    }

    private boolean canMergeWithPrevious(long slot) {
        return getSlotCount(getChild(slot - SLOT_LENGTH)) + getSlotCount(getChild(slot)) <= MAX_MERGED_SLOT_COUNT;
    }

    private void mergeWithPrevious(long slot, int slotHeight) {
        long right = getChild(slot);
        if (slotHeight > 1) {
            // The ignored bound of slot 0 becomes significant in the merged node.
            putLong(nodes.prepareWrite(right), getLong(slot));
        }
        putInt(nodes.prepareWrite(slot - SLOT_LENGTH) + SLOT_STALE_FLAG, 1);
        appendSlots(right, getSlotCount(right), getChild(slot - SLOT_LENGTH));
        removeChild(slot, slotHeight);
    }

    private void removeChild(long slot, int slotHeight) {
        if (slotHeight == 1) {
            freeLeaf(getInt(slot + SLOT_CHILD));
        } else {
            nodes.freeRecord(getInt(slot + SLOT_CHILD), getChild(slot));
        }
        removeSlot(slot);
    }
}
