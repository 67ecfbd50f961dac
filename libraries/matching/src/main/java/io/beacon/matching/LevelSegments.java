package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.RecordPool.NO_RECORD;

/**
 * Divides a long level into runs of consecutive orders, each with its {@link QuantitySum}, so that the quantity ahead of
 * an order is known without visiting the level. The orders at the front of a level, at most MAX_ORDER_COUNT, have no
 * segment, so a short level has none.
 */
final class LevelSegments extends RecordPool {
    static final int MAX_ORDER_COUNT = 1_024;

    private static final int PREVIOUS_SEGMENT = 0;
    private static final int NEXT_SEGMENT = 4;
    private static final int SEGMENT_SUM = 8;

    private final RecordPool orders;

    LevelSegments(PageStore store, RecordPool orders) {
        super(store, PageAllocator.LINE_LENGTH);
        this.orders = orders;
    }

    /** Adds an order after one whose segment is lastIndex, which may be NO_RECORD, and returns its segment. */
    int addOrder(int lastIndex, long quantity) {
        int index = lastIndex;
        if (index == NO_RECORD || QuantitySum.getOrderCount(getAddress(index) + SEGMENT_SUM) >= MAX_ORDER_COUNT) {
            index = allocateRecord();
            QuantitySum.clearStored(getWritableAddress(index) + SEGMENT_SUM);
            linkSegments(lastIndex, index);
            linkSegments(index, NO_RECORD);
        }
        addToSegment(index, quantity, 1);
        return index;
    }

    /** Frees the segment with its last order. */
    void addToSegment(int index, long quantity, int orderCount) {
        long segment = getWritableAddress(index);
        QuantitySum.addToStored(segment + SEGMENT_SUM, quantity, orderCount);
        if (QuantitySum.getOrderCount(segment + SEGMENT_SUM) == 0) {
            linkSegments(getInt(segment + PREVIOUS_SEGMENT), getInt(segment + NEXT_SEGMENT));
            freeRecord(index, segment);
        }
    }

    /** The quantity ahead of order in its level is what this adds to minuend, less what it adds to subtrahend. */
    void sumQuantityAhead(long level, long order, QuantitySum minuend, QuantitySum subtrahend) {
        int segmentIndex = OrderRecord.getSegmentIndex(order);
        int index = getInt(order + OrderRecord.PREVIOUS_IN_LEVEL);
        while (index != NO_RECORD && OrderRecord.getSegmentIndex(orders.getAddress(index)) == segmentIndex) {
            minuend.addQuantity(OrderRecord.getRemainingQuantity(orders.getAddress(index)));
            index = getInt(orders.getAddress(index) + OrderRecord.PREVIOUS_IN_LEVEL);
        }
        if (segmentIndex != NO_RECORD) {
            minuend.addStored(level + PriceTree.LEVEL_SUM);
        }
        for (; segmentIndex != NO_RECORD; segmentIndex = getInt(getAddress(segmentIndex) + NEXT_SEGMENT)) {
            subtrahend.addStored(getAddress(segmentIndex) + SEGMENT_SUM);
        }
    }

    private void linkSegments(int previousIndex, int nextIndex) {
        if (previousIndex != NO_RECORD) {
            putInt(getWritableAddress(previousIndex) + NEXT_SEGMENT, nextIndex);
        }
        if (nextIndex != NO_RECORD) {
            putInt(getWritableAddress(nextIndex) + PREVIOUS_SEGMENT, previousIndex);
        }
    }
}
