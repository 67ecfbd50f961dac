package io.beacon.matching;

import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_SHIFT;

import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/**
 * Records of one or more whole 64-byte lines. A record's index is the number of its first line, counted over all pages
 * of the pool. The first record of each page would overlap the page header and is unused, so index 0 means no record.
 */
final class RecordPool {
    static final int NO_RECORD = 0;
    static final int LINES_PER_PAGE = PAGE_LENGTH / PageAllocator.LINE_LENGTH;

    private static final int PAGE_NUMBER_SHIFT = PAGE_SHIFT - PageAllocator.LINE_SHIFT;

    private final PageStore store;
    private final PageTable pages;
    private final int linesPerRecord;
    /** Free records form a stack through their first 4 bytes, so the most recently used line is reused first. */
    private int firstFreeIndex;

    private int endIndex;

    /** recordLength is a power of two, and at least one line. */
    RecordPool(PageStore store, int recordLength, IntConsumer loadListener) {
        this.store = store;
        pages = store.createTable(loadListener);
        linesPerRecord = recordLength / PageAllocator.LINE_LENGTH;
    }

    long getAddress(int index) {
        return pages.getAddress(index >>> PAGE_NUMBER_SHIFT)
                + ((long) (index & (LINES_PER_PAGE - 1)) << PageAllocator.LINE_SHIFT);
    }

    /** Only the first line of the record becomes writable. */
    long getWritableAddress(int index) {
        return store.prepareWrite(getAddress(index));
    }

    /** Returns an index above that of every record allocated so far. */
    int getEndIndex() {
        return endIndex;
    }

    static boolean isPageHeader(int index) {
        return (index & (LINES_PER_PAGE - 1)) == 0;
    }

    /** Returns the index of a record that is zeroed if the pool has never freed one, and undefined otherwise. */
    int allocateRecord() {
        int index = firstFreeIndex;
        if (index == NO_RECORD) {
            return appendRecord();
        }
        firstFreeIndex = NativeMemory.getInt(getAddress(index));
        return index;
    }

    void freeRecord(int index) {
        NativeMemory.putInt(getWritableAddress(index), firstFreeIndex);
        firstFreeIndex = index;
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(firstFreeIndex).putInt(endIndex);
    }

    void readFields(ByteBuffer fields) {
        firstFreeIndex = fields.getInt();
        endIndex = fields.getInt();
    }

    private int appendRecord() {
        if (isPageHeader(endIndex)) {
            store.addPage(pages);
            endIndex += linesPerRecord;
        }
        int index = endIndex;
        endIndex = Math.addExact(index, linesPerRecord);
        return index;
    }
}
