package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.TreeNodes.MAX_SLOT_COUNT;
import static io.beacon.matching.TreeNodes.SLOT_LENGTH;
import static io.beacon.matching.TreeNodes.SLOT_STALE_FLAG;
import static io.beacon.matching.TreeNodes.SLOT_SUM;
import static io.beacon.matching.TreeNodes.getLastSlot;
import static io.beacon.matching.TreeNodes.getNode;
import static io.beacon.matching.TreeNodes.getSlotCount;

/**
 * Maintains the sums in the inner slots of a {@link PriceTree}. In a tree of up to MAX_LAZY_LEVEL_COUNT levels, a change
 * only marks its path as stale, which it usually is already, and a query recomputes the stale sums. In a larger tree a
 * change updates its path. Splits and merges add no stale leaf, so a query's work does not grow with the tree.
 */
final class TreeSums {
    /** Twice what {@link BookSide} caches, so most changes of a larger tree search their path anyway. */
    static final int MAX_LAZY_LEVEL_COUNT = 2 * BookSide.MAX_CACHED_LEVEL_COUNT;

    private final TreeNodes nodes;

    /** The tree's current path: an inner slot for each height from 1. */
    private final long[] path;

    private final long[] staleChildren = new long[MAX_SLOT_COUNT];
    private final LineLoader childLoader = new LineLoader(0);
    private long recomputedLeafCount;

    TreeSums(TreeNodes nodes, long[] path) {
        this.nodes = nodes;
        this.path = path;
    }

    long getRecomputedLeafCount() {
        return recomputedLeafCount;
    }

    void markPathStale(int height) {
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            putInt(nodes.prepareWrite(path[slotHeight]) + SLOT_STALE_FLAG, 1);
        }
    }

    /** Repeats a change of level, which is at the end of the path, in its ancestors. */
    void addToPath(long level, int height, long quantity, int orderCount) {
        QuantitySum.markIncluded(level + SLOT_SUM);
        for (int slotHeight = 1; slotHeight <= height; slotHeight++) {
            QuantitySum.addToStored(nodes.prepareWrite(path[slotHeight]) + SLOT_SUM, quantity, orderCount);
        }
    }

    /** Sets the sum and the stale flag of an inner slot from the slots of its child. */
    void recomputeSlot(long slot, int slotHeight) {
        long child = nodes.getChild(slot);
        int staleFlag = 0;
        for (long childSlot = getLastSlot(child); slotHeight > 1 && childSlot >= child; childSlot -= SLOT_LENGTH) {
            staleFlag |= getInt(childSlot + SLOT_STALE_FLAG);
        }
        nodes.prepareWriteFrom(child);
        putInt(nodes.prepareWrite(slot) + SLOT_STALE_FLAG, staleFlag);
        QuantitySum.storeTotal(slot + SLOT_SUM, child + SLOT_SUM, getSlotCount(child), SLOT_LENGTH);
    }

    void recomputeStaleSlots(long node, int nodeHeight) {
        if (nodeHeight == 0) {
            return;
        }
        int staleCount = 0;
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            staleChildren[staleCount] = nodes.getChild(slot);
            staleCount += getInt(slot + SLOT_STALE_FLAG);
        }
        childLoader.loadNodes(staleChildren, staleCount);
        recomputedLeafCount += nodeHeight == 1 ? staleCount : 0;
        for (long slot = getLastSlot(node); slot >= node; slot -= SLOT_LENGTH) {
            if (getInt(slot + SLOT_STALE_FLAG) != 0) {
                recomputeStaleSlots(nodes.getChild(slot), nodeHeight - 1);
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
}
