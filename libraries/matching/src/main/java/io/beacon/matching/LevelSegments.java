package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;

/**
 * A price level is a circular list of segments, each with the list and the {@link QuantitySum} of up to MAX_ORDER_COUNT
 * consecutive orders. A segment never moves and each order names its own, so most commands need no {@link PriceTree}.
 * Only a level's sole segment can be empty. Parameters named segment are addresses.
 */
final class LevelSegments extends RecordPool {
    static final int MAX_ORDER_COUNT = 1_024;
    static final int FIRST_ORDER = 8;
    static final int LAST_ORDER = 12;
    static final int SEGMENT_SUM = 16;
    static final int ORDER_COUNT = 28;

    /** 1 if the tree must learn of the next change of the sum, and 0 if it has marked the level as stale. */
    static final int INCLUDED_FLAG = 44;

    private static final int PREVIOUS_SEGMENT = 0;
    private static final int NEXT_SEGMENT = 4;
    private static final int LEVEL_KEY = 32;
    private static final int PADDING = 48;

    /** The level's side in its last segment, and NO_SIDE in any other, in a free record and in a page header. */
    private static final int SIDE_IF_LAST = 40;

    LevelSegments(PageStore store) {
        super(store, PageAllocator.LINE_LENGTH, PADDING);
    }

    @Override
    int getMaxRecordsPerEntry() {
        return 1;
    }

    static long getKey(long segment) {
        return getLong(segment + LEVEL_KEY);
    }

    static boolean isLastOfLevel(long segment, int side, long key) {
        return getLong(segment + LEVEL_KEY) == key && getInt(segment + SIDE_IF_LAST) == side;
    }

    static boolean isLast(long segment) {
        return getInt(segment + SIDE_IF_LAST) != EntryRecord.NO_SIDE;
    }

    /** The first segment follows the last. */
    static int getNextIndex(long segment) {
        return getInt(segment + NEXT_SEGMENT);
    }

    static int getPreviousIndex(long segment) {
        return getInt(segment + PREVIOUS_SEGMENT);
    }

    /** Returns an empty segment after lastIndex, which is NO_RECORD for a new level. */
    int appendSegmentOutOfLine(int lastIndex, int side, long key) {
        int index = allocateRecord();
        long segment = getWritableAddress(index);
        NativeMemory.clearBytes(segment, PageAllocator.LINE_LENGTH);
        putLong(segment + LEVEL_KEY, key);
        putInt(segment + SIDE_IF_LAST, side);
        putInt(segment + INCLUDED_FLAG, 1);
        if (lastIndex == NO_RECORD) {
            linkSegments(index, index);
        } else {
            linkSegments(index, getNextIndex(getAddress(lastIndex)));
            linkSegments(lastIndex, index);
            putInt(getAddress(lastIndex) + SIDE_IF_LAST, EntryRecord.NO_SIDE);
        }
        return index;
    }

    void removeSegment(int index) {
        long segment = getWritableAddress(index);
        linkSegments(getPreviousIndex(segment), getNextIndex(segment));
        if (isLast(segment)) {
            putInt(getAddress(getPreviousIndex(segment)) + SIDE_IF_LAST, getInt(segment + SIDE_IF_LAST));
            putInt(segment + SIDE_IF_LAST, EntryRecord.NO_SIDE);
        }
        freeRecord(index, segment);
    }

    /** Adds the level that starts with firstIndex to sum, and sets the INCLUDED_FLAG of its segments. */
    void includeLevel(int firstIndex, QuantitySum sum) {
        int index = firstIndex;
        do {
            long segment = getWritableAddress(index);
            sum.addStored(segment + SEGMENT_SUM);
            putInt(segment + INCLUDED_FLAG, 1);
            index = getNextIndex(segment);
        } while (index != firstIndex);
    }

    /** Adds the quantity ahead of order in its level to sum. */
    void sumQuantityAhead(RecordPool orders, long order, QuantitySum sum) {
        int index = getInt(order + OrderRecord.PREVIOUS_IN_SEGMENT);
        for (; index != NO_RECORD; index = getInt(orders.getAddress(index) + OrderRecord.PREVIOUS_IN_SEGMENT)) {
            sum.addQuantity(OrderRecord.getRemainingQuantity(orders.getAddress(index)));
        }
        long segment = getAddress(getPreviousIndex(getAddress(OrderRecord.getSegmentIndex(order))));
        for (; !isLast(segment); segment = getAddress(getPreviousIndex(segment))) {
            sum.addStored(segment + SEGMENT_SUM);
        }
    }

    private void linkSegments(int previousIndex, int nextIndex) {
        putInt(getWritableAddress(previousIndex) + NEXT_SEGMENT, nextIndex);
        putInt(getWritableAddress(nextIndex) + PREVIOUS_SEGMENT, previousIndex);
    }
}
