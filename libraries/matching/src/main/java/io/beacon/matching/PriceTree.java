package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.RecordPool.NO_RECORD;
import static io.beacon.matching.TreeNodes.MAX_SLOT_COUNT;
import static io.beacon.matching.TreeNodes.SLOT_CHILD;
import static io.beacon.matching.TreeNodes.SLOT_LENGTH;
import static io.beacon.matching.TreeNodes.getLastSlot;
import static io.beacon.matching.TreeNodes.getNode;
import static io.beacon.matching.TreeNodes.getSlot;
import static io.beacon.matching.TreeNodes.getSlotCount;
import static io.beacon.matching.TreeNodes.searchNode;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The price levels of one side, in a B+ tree. Keys are from 0 to MAX_KEY, and a better price has a higher key.
 * No node is empty, except a leaf that is the root. {@link TreeNodes} has the layout.
 */
final class PriceTree {

    static final long NO_LEVEL = 0;
    static final long MAX_KEY = Long.MAX_VALUE - 1;

    private static final long NO_PATH = -1;
    private static final int MERGE_THRESHOLD = 3;
    private static final int MAX_MERGED_SLOT_COUNT = 11;

    /** Each level multiplies the insertions needed to create it by at least 4. */
    private static final int MAX_HEIGHT = 32;
    /** Higher nodes are so few that they stay in the processor's cache. */
    private static final int MAX_UNCACHED_HEIGHT = 2;

    private final TreeNodes nodes;
    private final LevelSegments segments;
    private final TreeSums sums;
    /** The slot at each height through which the last findSlot passed. */
    private final long[] path = new long[MAX_HEIGHT + 1];

    /** The key of path, or NO_PATH after a change that has moved its slots. */
    private long pathKey = NO_PATH;

    private int root;
    private int height;
    private int levelCount;

    /** Estimates the levels that the next query recomputes. It is in no snapshot, and affects no result. */
    private int staleLevelCount;

    PriceTree(TreeNodes nodes, LevelSegments segments) {
        this.segments = segments;
        this.nodes = nodes;
        sums = new TreeSums(nodes, segments, path);
        nodes.addTree(this);
    }

    void clearPath() {
        pathKey = NO_PATH;
    }

    int getStaleLevelCount() {
        return staleLevelCount;
    }

    int getLevelCount() {
        return levelCount;
    }

    /** Returns the level's first order, or NO_RECORD. */
    int getFirstOrder(long level) {
        return getInt(segments.getAddress(getInt(level + SLOT_CHILD)) + LevelSegments.FIRST_ORDER);
    }

    /** Returns the best level with an order among start and the worse levels of its leaf, or NO_LEVEL. */
    long findOccupiedLevelInLeaf(long start) {
        for (long level = start; level >= getNode(start); level -= SLOT_LENGTH) {
            if (getFirstOrder(level) != NO_RECORD) {
                return level;
            }
        }
        return NO_LEVEL;
    }

    /** Returns the address of the existing level with key, valid until a level is added or removed. */
    long findLevel(long key) {
        if (key != pathKey && pathKey != NO_PATH) {
            // A walk of the book stays in one leaf for several levels.
            long level = searchNode(getNode(path[0]), key);
            if (getLong(level) == key) {
                path[0] = level;
                pathKey = key;
            }
        }
        return key == pathKey ? path[0] : findSlot(key);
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
    void loadPaths(long[] keys, int keyCount, long[] pathNodes) {
        if (height == 0) {
            return;
        }
        Arrays.fill(pathNodes, 0, keyCount, nodes.getAddress(root));
        for (int childHeight = height - 1; childHeight >= 0; childHeight--) {
            for (int index = 0; index < keyCount; index++) {
                pathNodes[index] = nodes.getChild(searchNode(pathNodes[index], keys[index]));
            }
            if (childHeight <= MAX_UNCACHED_HEIGHT) {
                nodes.loadNodes(pathNodes, keyCount);
            }
        }
    }

    /** Returns the index of the last segment of the level with key. A new level has no orders. */
    int findOrAddLevel(int side, long key) {
        if (root == NO_RECORD) {
            root = createNode();
        }
        long slot = findSlot(key);
        long slotKey = getLong(slot);
        if (slotKey == key) {
            return LevelSegments.getPreviousIndex(segments.getAddress(getInt(slot + SLOT_CHILD)));
        }
        levelCount++;
        int segmentIndex = segments.appendSegmentOutOfLine(NO_RECORD, side, key);
        path[0] = insertSlot(0, slotKey < key ? slot + SLOT_LENGTH : slot, key, segmentIndex);
        return segmentIndex;
    }

    /** Removes the level with key, which must exist and have an empty sum. */
    void removeLevel(long key) {
        long slot = findLevel(key);
        segments.removeSegment(getInt(slot + SLOT_CHILD));
        levelCount--;
        nodes.removeSlot(slot);
        mergeNodes(getNode(slot));
    }

    /** Removes the levels without orders from the leaf of key, and returns their number. The tree must have a root. */
    int removeEmptyLevels(long key) {
        long leaf = getNode(findSlot(key));
        int slotCount = getSlotCount(leaf);
        int keptCount = 0;
        nodes.prepareWriteFrom(leaf);
        for (int slotIndex = 0; slotIndex < slotCount; slotIndex++) {
            long slot = getSlot(leaf, slotIndex);
            if (getFirstOrder(slot) == NO_RECORD) {
                segments.removeSegment(getInt(slot + SLOT_CHILD));
            } else {
                NativeMemory.copyBytes(slot, getSlot(leaf, keptCount++), SLOT_LENGTH);
            }
        }
        nodes.truncateNode(leaf, keptCount);
        levelCount -= slotCount - keptCount;
        mergeNodes(leaf);
        return slotCount - keptCount;
    }

    /** Removes an empty segment from a level that has another. */
    void removeSegment(int index) {
        long segment = segments.getAddress(index);
        long level = findLevel(LevelSegments.getKey(segment));
        if (getInt(level + SLOT_CHILD) == index) {
            putInt(nodes.prepareWrite(level) + SLOT_CHILD, LevelSegments.getNextIndex(segment));
        }
        segments.removeSegment(index);
    }

    /** Adds quantity, which may be negative, to the sums of a writable segment. */
    void addQuantity(long segment, long quantity) {
        QuantitySum.addToStored(segment + LevelSegments.SEGMENT_SUM, quantity);
        if (getInt(segment + LevelSegments.INCLUDED_FLAG) != 0) {
            updatePathOutOfLine(segment, quantity);
        }
    }

    private void updatePathOutOfLine(long segment, long quantity) {
        findLevel(LevelSegments.getKey(segment));
        if (levelCount > TreeSums.MAX_LAZY_LEVEL_COUNT) {
            sums.addToPath(height, quantity);
        } else {
            putInt(segment + LevelSegments.INCLUDED_FLAG, 0);
            sums.markPathStale(height);
            staleLevelCount = Math.min(levelCount, staleLevelCount + 1);
        }
    }

    /** Adds the quantities of all levels whose key is at least minKey to sum. */
    void sumLevelsFrom(long minKey, QuantitySum sum) {
        if (root != NO_RECORD && minKey <= MAX_KEY) {
            sums.recomputeStaleSlots(nodes.getAddress(root), height);
            staleLevelCount = 0;
            sums.sumLevelsFrom(findSlot(minKey), minKey, height, sum);
        }
    }

    /** Returns the number of leaves whose sums queries have recomputed. */
    long getRecomputedLeafCount() {
        return sums.getRecomputedLeafCount();
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(root).putInt(height).putInt(levelCount);
    }

    void readFields(ByteBuffer fields) {
        root = fields.getInt();
        height = fields.getInt();
        levelCount = fields.getInt();
        staleLevelCount = levelCount;
    }

    /** Returns the last slot of key's leaf whose key is not above key, or its slot 0. Sets path. */
    private long findSlot(long key) {
        pathKey = key;
        long slot = searchNode(nodes.getAddress(root), key);
        for (int slotHeight = height; slotHeight > 0; slotHeight--) {
            path[slotHeight] = slot;
            slot = searchNode(nodes.getAddress(getInt(slot + SLOT_CHILD)), key);
        }
        path[0] = slot;
        return slot;
    }

    private long getLastLevel(int nodeIndex, int nodeHeight) {
        long slot = getLastSlot(nodes.getAddress(nodeIndex));
        for (int slotHeight = nodeHeight; slotHeight > 0; slotHeight--) {
            slot = getLastSlot(nodes.getAddress(getInt(slot + SLOT_CHILD)));
        }
        return slot;
    }

    private int createNode() {
        int index = nodes.allocateRecord();
        nodes.truncateNode(nodes.getAddress(index), 0);
        return index;
    }

    /** Inserts at the address slot, in the node of the current path at slotHeight. Returns the new slot. */
    private long insertSlot(int slotHeight, long slot, long key, int childIndex) {
        if (getSlotCount(getNode(slot)) == MAX_SLOT_COUNT) {
            return splitAndInsert(slotHeight, slot, key, childIndex);
        }
        nodes.insertSlot(slot, key, childIndex);
        if (slotHeight > 0) {
            sums.recomputeSlot(slot, slotHeight);
        }
        return slot;
    }

    private long splitAndInsert(int slotHeight, long slot, long key, int childIndex) {
        pathKey = NO_PATH;
        long left = getNode(slot);
        if (slotHeight == 0 && levelCount > TreeSums.MAX_LAZY_LEVEL_COUNT) {
            sums.recomputeStaleSlots(left, 0);
        }
        int rightIndex = createNode();
        long right = nodes.getAddress(rightIndex);
        int leftCount = (MAX_SLOT_COUNT + 1) / 2;
        long middle = getSlot(left, leftCount);
        nodes.appendSlots(middle, MAX_SLOT_COUNT - leftCount, right);
        nodes.truncateNode(left, leftCount);
        long insertedSlot = insertSlot(slotHeight, slot <= middle ? slot : right + (slot - middle), key, childIndex);
        if (slotHeight == height) {
            int oldRoot = root;
            root = createNode();
            height++;
            path[height] = nodes.getAddress(root);
            insertSlot(height, path[height], 0, oldRoot);
        } else {
            sums.recomputeSlot(path[slotHeight + 1], slotHeight + 1);
        }
        insertSlot(slotHeight + 1, path[slotHeight + 1] + SLOT_LENGTH, getLong(right), rightIndex);
        return insertedSlot;
    }

    /** Removes or merges the underfull nodes of the current path, from leaf upward. */
    private void mergeNodes(long leaf) {
        pathKey = NO_PATH;
        long node = leaf;
        for (int slotHeight = 1; slotHeight <= height && getSlotCount(node) <= MERGE_THRESHOLD; slotHeight++) {
            long slot = path[slotHeight];
            long parent = getNode(slot);
            if (getSlotCount(node) == 0) {
                removeChild(slot);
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

    private boolean canMergeWithPrevious(long slot) {
        return getSlotCount(nodes.getChild(slot - SLOT_LENGTH)) + getSlotCount(nodes.getChild(slot))
                <= MAX_MERGED_SLOT_COUNT;
    }

    private void mergeWithPrevious(long slot, int slotHeight) {
        long right = nodes.getChild(slot);
        if (slotHeight > 1) {
            // The ignored bound of slot 0 becomes significant in the merged node.
            putLong(nodes.prepareWrite(right), getLong(slot));
        }
        nodes.appendSlots(right, getSlotCount(right), nodes.getChild(slot - SLOT_LENGTH));
        sums.recomputeSlot(slot - SLOT_LENGTH, slotHeight);
        removeChild(slot);
    }

    private void removeChild(long slot) {
        nodes.freeRecord(getInt(slot + SLOT_CHILD), nodes.getChild(slot));
        nodes.removeSlot(slot);
    }
}
