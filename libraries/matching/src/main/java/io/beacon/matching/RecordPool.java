package io.beacon.matching;

import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;

import java.nio.ByteBuffer;

/**
 * Records of one or more whole 64-byte lines. A record's index is the number of its first line, counted over all pages
 * of the pool. The first record of each page would overlap the page header and is unused, so index 0 means no record.
 */
class RecordPool extends PageTable {
    static final int NO_RECORD = 0;

    private final int linesPerRecord;
    /** Free records form a stack through their first 4 bytes, so the most recently used line is reused first. */
    private int firstFreeIndex;

    private int endIndex;
    private int usedCount;

    /** recordLength is a power of two, and at least one line. */
    RecordPool(PageStore store, int recordLength, int paddingOffset) {
        super(store, paddingOffset);
        linesPerRecord = recordLength / PageAllocator.LINE_LENGTH;
    }

    /** Returns an index above that of every record allocated so far. */
    int getEndIndex() {
        return endIndex;
    }

    long getUnusedCount() {
        return (long) getPageCount() * (getPageLength() / PageAllocator.LINE_LENGTH / linesPerRecord - 1) - usedCount;
    }

    /** Returns the most records that one entry allocates. A pool that does not override it has only whole pages. */
    int getMaxRecordsPerEntry() {
        return LINES_PER_PAGE;
    }

    @Override
    final int getRequiredLineCount() {
        return Math.max(endIndex, linesPerRecord) + getMaxRecordsPerEntry() * linesPerRecord;
    }

    /** Returns the length of the unused records in the pool's pages, or Long.MAX_VALUE if they are at least half of all. */
    long getUnusedBytes() {
        long unusedCount = getUnusedCount();
        return unusedCount >= usedCount ? Long.MAX_VALUE : unusedCount * linesPerRecord * PageAllocator.LINE_LENGTH;
    }

    static boolean isPageHeader(int index) {
        return (index & (LINES_PER_PAGE - 1)) == 0;
    }

    /** Returns the index of a record that is zeroed if the pool has never freed one, and undefined otherwise. */
    int allocateRecord() {
        usedCount++;
        int index = firstFreeIndex;
        if (index == NO_RECORD) {
            return appendRecord();
        }
        firstFreeIndex = NativeMemory.getInt(getAddress(index));
        return index;
    }

    /** record is the address of index. */
    void freeRecord(int index, long record) {
        prepareLineWrite(index);
        NativeMemory.putInt(record, firstFreeIndex);
        firstFreeIndex = index;
        usedCount--;
    }

    void writeFields(ByteBuffer fields) {
        fields.putInt(firstFreeIndex).putInt(endIndex).putInt(usedCount);
    }

    void readFields(ByteBuffer fields) {
        firstFreeIndex = fields.getInt();
        endIndex = fields.getInt();
        usedCount = fields.getInt();
    }

    /** Returns the index of a zeroed record that has never been used. */
    private int appendRecord() {
        if (isPageHeader(endIndex)) {
            addPageOutOfLine();
            endIndex += linesPerRecord;
        }
        int index = endIndex;
        endIndex = Math.addExact(index, linesPerRecord);
        if (hasShortPage()) {
            checkShortPageOutOfLine();
        }
        return index;
    }

    private void checkShortPageOutOfLine() {
        int lineCount = getPageLength() / PageAllocator.LINE_LENGTH;
        if (endIndex > lineCount) {
            throw new IllegalStateException(
                    "record is beyond the short page: endIndex=" + endIndex + ", lineCount=" + lineCount);
        }
        if (getRequiredLineCount() > lineCount) {
            store.requestGrowth();
        }
    }
}
