package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.TreeNodes.MAX_SLOT_COUNT;
import static io.beacon.matching.TreeNodes.SLOT_CHILD;
import static io.beacon.matching.TreeNodes.SLOT_LENGTH;
import static io.beacon.matching.TreeNodes.SLOT_STALE_FLAG;
import static io.beacon.matching.TreeNodes.SLOT_SUM;
import static io.beacon.matching.TreeNodes.getLastSlot;
import static io.beacon.matching.TreeNodes.getNode;

/**
 * Maintains the sums in the inner slots of a {@link PriceTree}. In a tree of up to MAX_LAZY_LEVEL_COUNT levels, a change
 * only marks its path as stale, which it usually is already, and a query recomputes the stale sums. In a larger tree a
 * change updates its path. Its splits and merges add no stale leaf, so a query's work does not grow with the tree.
 */
final class TreeSums {
    /** Recomputing this many levels takes about a millisecond. */
    static final int MAX_LAZY_LEVEL_COUNT = 32_768;

    private final TreeNodes nodes;
    private final LevelSegments segments;

    /** The tree's current path: a slot for each height. */
    private final long[] path;

    private final long[] staleChildren = new long[MAX_SLOT_COUNT];
    private final QuantitySum total = new QuantitySum();
    private long recomputedLeafCount;

    TreeSums(TreeNodes nodes, LevelSegments segments, long[] path) {
        this.segments = segments;
        this.nodes = nodes;
        this.path = path;
    }

    long getRecomputedLeafCount() {
        return recomputedLeafCount;
    }

    void markPathStale(int height) {
        for (int slotHeight = 0; slotHeight <= height; slotHeight++) {
            putInt(nodes.prepareWrite(path[slotHeight]) + SLOT_STALE_FLAG, 1);
        }
    }

    void addToPath(int height, long quantity) {
        for (int slotHeight = 0; slotHeight <= height; slotHeight++) {
            QuantitySum.addToStored(nodes.prepareWrite(path[slotHeight]) + SLOT_SUM, quantity);
        }
    }

    /** Sets the sum and the stale flag of a slot from its child. */
    void recomputeSlot(long slot, int slotHeight) {
        int staleFlag = 0;
        total.clear();
        if (slotHeight == 0) {
            segments.includeLevel(getInt(slot + SLOT_CHILD), total);
        } else {
            long child = nodes.getChild(slot);
            for (long childSlot = getLastSlot(child); childSlot >= child; childSlot -= SLOT_LENGTH) {
                staleFlag |= getInt(childSlot + SLOT_STALE_FLAG);
                total.addStored(childSlot + SLOT_SUM);
            }
        }
        putInt(nodes.prepareWrite(slot) + SLOT_STALE_FLAG, staleFlag);
        total.storeAt(slot + SLOT_SUM);
    }

    void recomputeStaleSlots(long node, int nodeHeight) {
        if (nodeHeight == 0) {
            recomputedLeafCount++;
        } else {
            loadStaleChildren(node);
        }
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            if (getInt(slot + SLOT_STALE_FLAG) != 0) {
                if (nodeHeight > 0) {
                    recomputeStaleSlots(nodes.getChild(slot), nodeHeight - 1);
                }
                recomputeSlot(slot, nodeHeight);
            }
        }
    }

    /** Adds the levels from minKey on to sum. The path leads to firstLevel, and no slot is stale. */
    void sumLevelsFrom(long firstLevel, long minKey, int height, QuantitySum sum) {
        for (long level = firstLevel; level <= getLastSlot(getNode(firstLevel)); level += SLOT_LENGTH) {
            if (getLong(level) >= minKey) {
                sum.addStored(level + SLOT_SUM);
            }
        }
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            for (long slot = getLastSlot(getNode(path[slotHeight])); slot > path[slotHeight]; slot -= SLOT_LENGTH) {
                sum.addStored(slot + SLOT_SUM);
            }
        }
    }

    private void loadStaleChildren(long node) {
        int staleCount = 0;
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            staleChildren[staleCount] = nodes.getChild(slot);
            staleCount += getInt(slot + SLOT_STALE_FLAG);
        }
        nodes.loadNodes(staleChildren, staleCount);
    }
}
