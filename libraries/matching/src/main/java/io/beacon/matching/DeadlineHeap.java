package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getInt;
import static io.beacon.matching.NativeMemory.putInt;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;

/**
 * A binary heap of the running deadlines, in 8 spare bytes of their records, which are never freed. The n-th record stores the heap's n-th
 * element, and its own position in the heap. These bytes are derived: a snapshot omits them, so they need no copy-on-write.
 */
final class DeadlineHeap {
    private static final int ELEMENT = 32;
    private static final int POSITION = 36;
    private static final int RECORDS_PER_PAGE = LINES_PER_PAGE - 1;

    private final SessionDeadlines records;
    private int elementCount;

    DeadlineHeap(SessionDeadlines records) {
        this.records = records;
    }

    /** Zeroes the heap's bytes in a copy of a whole page. */
    static void clearPage(long page) {
        for (int line = 1; line < LINES_PER_PAGE; line++) {
            putLong(page + (long) line * LINE_LENGTH + ELEMENT, 0);
        }
    }

    /** Returns the index of the earliest record, or NO_RECORD. */
    int getFirstIndex() {
        return elementCount == 0 ? RecordPool.NO_RECORD : getElement(0);
    }

    void addRecord(int index) {
        insertElement(elementCount++, index);
    }

    /** The record must be in the heap. */
    void removeRecord(int index) {
        int lastIndex = getElement(--elementCount);
        if (lastIndex != index) {
            insertElement(getInt(records.getAddress(index) + POSITION), lastIndex);
        }
    }

    /** Moves the vacant position up or down to where the record with index belongs, and stores it there. */
    private void insertElement(int vacantPosition, int index) {
        int position = vacantPosition;
        while (position > 0 && records.isEarlier(index, getElement((position - 1) / 2))) {
            setElement(position, getElement((position - 1) / 2));
            position = (position - 1) / 2;
        }
        for (int child = 2 * position + 1; child < elementCount; child = 2 * position + 1) {
            if (child + 1 < elementCount && records.isEarlier(getElement(child + 1), getElement(child))) {
                child++;
            }
            if (!records.isEarlier(getElement(child), index)) {
                break;
            }
            setElement(position, getElement(child));
            position = child;
        }
        setElement(position, index);
    }

    private int getElement(int position) {
        return getInt(getElementAddress(position));
    }

    private void setElement(int position, int index) {
        putInt(getElementAddress(position), index);
        putInt(records.getAddress(index) + POSITION, position);
    }

    /** The first line of each page holds no record. */
    private long getElementAddress(int position) {
        return records.getAddress(position + position / RECORDS_PER_PAGE + 1) + ELEMENT;
    }
}
