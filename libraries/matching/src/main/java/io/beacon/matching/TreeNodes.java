package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

import java.util.ArrayList;
import java.util.List;

/**
 * The nodes of a pair's two {@link PriceTree}s. Parameters named node and slot are addresses.
 *
 * <p>A node has 15 slots of 32 bytes in ascending key order, then one slot with the count. Unused slots have the key
 * Long.MAX_VALUE. A slot is a key, a child, a stale flag and the child's {@link QuantitySum}. A leaf's slot is a price level,
 * whose child is its first segment. In an inner slot the key is a lower bound, which is ignored in slot 0.
 */
final class TreeNodes extends RecordPool {
    static final int NODE_LENGTH = 512;
    static final int SLOT_LENGTH = 32;
    static final int SLOT_CHILD = 8;
    static final int SLOT_STALE_FLAG = 12;
    static final int SLOT_SUM = 16;
    static final int MAX_SLOT_COUNT = NODE_LENGTH / SLOT_LENGTH - 1;

    private static final int NODE_SLOT_COUNT = MAX_SLOT_COUNT * SLOT_LENGTH + 8;
    private static final long UNUSED_KEY = Long.MAX_VALUE;

    /** Consumes the values of loadNodes, so that the compiler keeps the loads. */
    @SuppressWarnings("UnusedVariable")
    private int loadedValueSum;

    private final List<PriceTree> trees = new ArrayList<>(2);

    TreeNodes(PageStore store) {
        super(store, NODE_LENGTH, NO_PADDING);
    }

    void addTree(PriceTree tree) {
        trees.add(tree);
    }

    /** A split adds a leaf and a root. An inner node splits too only once it has MAX_SLOT_COUNT children. */
    @Override
    int getMaxRecordsPerEntry() {
        return getEndIndex() > MAX_SLOT_COUNT * NODE_LENGTH / PageAllocator.LINE_LENGTH ? 3 : 2;
    }

    @Override
    void onFirstPageMoved() {
        trees.forEach(PriceTree::clearPath);
    }

    /** A search without branches, in two rounds of independent loads. It never reads slot 0. */
    static long searchNode(long node, long key) {
        long bound = key + 1;
        long slot =
                node + 4 * SLOT_LENGTH * (isBelow(node, 4, bound) + isBelow(node, 8, bound) + isBelow(node, 12, bound));
        return slot + SLOT_LENGTH * (isBelow(slot, 1, bound) + isBelow(slot, 2, bound) + isBelow(slot, 3, bound));
    }

    static long getNode(long slot) {
        return slot & -NODE_LENGTH;
    }

    static int getSlotCount(long node) {
        return getInt(node + NODE_SLOT_COUNT);
    }

    static long getSlot(long node, int slotIndex) {
        return node + (long) slotIndex * SLOT_LENGTH;
    }

    static long getLastSlot(long node) {
        return getSlot(node, getSlotCount(node) - 1);
    }

    long getChild(long slot) {
        return getAddress(getInt(slot + SLOT_CHILD));
    }

    void prepareWriteFrom(long slot) {
        prepareRangeWrite(slot, (int) (getNode(slot) + NODE_LENGTH - slot));
    }

    void truncateNode(long node, int slotCount) {
        prepareWriteFrom(getSlot(node, slotCount));
        for (int slotIndex = slotCount; slotIndex <= MAX_SLOT_COUNT; slotIndex++) {
            putLong(getSlot(node, slotIndex), UNUSED_KEY);
        }
        putInt(node + NODE_SLOT_COUNT, slotCount);
    }

    void appendSlots(long firstSlot, int slotCount, long node) {
        long end = getSlot(node, getSlotCount(node));
        prepareWriteFrom(end);
        NativeMemory.copyBytes(firstSlot, end, slotCount * SLOT_LENGTH);
        putInt(node + NODE_SLOT_COUNT, getSlotCount(node) + slotCount);
    }

    void removeSlot(long slot) {
        long node = getNode(slot);
        int slotCount = getSlotCount(node) - 1;
        long last = getSlot(node, slotCount);
        prepareWriteFrom(slot);
        NativeMemory.copyBytes(slot + SLOT_LENGTH, slot, (int) (last - slot));
        putLong(last, UNUSED_KEY);
        putInt(node + NODE_SLOT_COUNT, slotCount);
    }

    /** Inserts a slot with an empty sum at the address slot. Its node must not be full. */
    void insertSlot(long slot, long key, int childIndex) {
        long node = getNode(slot);
        int slotCount = getSlotCount(node);
        prepareWriteFrom(slot);
        NativeMemory.copyBytes(slot, slot + SLOT_LENGTH, (int) (getSlot(node, slotCount) - slot));
        putLong(slot, key);
        putLong(slot + SLOT_CHILD, childIndex);
        QuantitySum.clearStored(slot + SLOT_SUM);
        putInt(node + NODE_SLOT_COUNT, slotCount + 1);
    }

    /** Returns 1 if the key at distance slots after slot is below bound, and 0 otherwise. */
    private static long isBelow(long slot, long distance, long bound) {
        return (getLong(slot + distance * SLOT_LENGTH) - bound) >>> 63;
    }

    /** Reads every line of the tree nodes at the first nodeCount addresses of nodes. */
    void loadNodes(long[] nodes, int nodeCount) {
        int sum = 0;
        for (int index = 0; index < nodeCount; index++) {
            for (int offset = 0; offset < TreeNodes.NODE_LENGTH; offset += PageAllocator.LINE_LENGTH) {
                sum += NativeMemory.getInt(nodes[index] + offset);
            }
        }
        loadedValueSum += sum;
    }
}
