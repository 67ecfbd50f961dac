package io.beacon.matching;

import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Owns the pages of one pair. Every write to a page must follow a call of {@link #prepareWrite} for its line. */
final class PageStore {
    private final PageAllocator allocator;
    private final List<PageTable> tables = new ArrayList<>();
    private @Nullable UndoLog undoLog;
    private long snapshotCount;
    private boolean closed;

    PageStore(PageAllocator allocator) {
        this.allocator = allocator;
    }

    /** The order of creation is the order of the tables in a snapshot. */
    PageTable createTable(IntConsumer loadListener) {
        PageTable table = new PageTable(loadListener);
        tables.add(table);
        return table;
    }

    PageAllocator getAllocator() {
        return allocator;
    }

    List<PageTable> getTables() {
        return tables;
    }

    /** Appends a zeroed page to table and returns its page number. */
    int addPage(PageTable table) {
        long page = allocator.acquirePage();
        NativeMemory.clearBytes(page, PAGE_LENGTH);
        if (undoLog != null) {
            undoLog.excludePage(page);
        }
        return table.appendPage(page);
    }

    /** Makes the 64-byte line that contains address writable, and returns address. */
    long prepareWrite(long address) {
        if (undoLog != null) {
            undoLog.preserveLine(address);
        }
        return address;
    }

    /** Makes length bytes of one page writable. */
    void prepareRangeWrite(long address, int length) {
        if (undoLog != null) {
            for (long line = address & -LINE_LENGTH; line < address + length; line += LINE_LENGTH) {
                undoLog.preserveLine(line);
            }
        }
    }

    long getSizeBytes() {
        long pageCount = 0;
        for (int index = 0; index < tables.size(); index++) {
            pageCount += tables.get(index).getPageCount();
        }
        return pageCount * PAGE_LENGTH;
    }

    boolean hasOpenSnapshot() {
        return undoLog != null;
    }

    boolean isClosed() {
        return closed;
    }

    UndoLog beginSnapshot() {
        undoLog = new UndoLog(allocator, ++snapshotCount);
        return undoLog;
    }

    void endSnapshot() {
        if (undoLog != null) {
            undoLog.releasePages();
            undoLog = null;
        }
        releaseUnreferencedPages();
    }

    /** Returns the pages to the allocator, at the end of the open snapshot if there is one. */
    void close() {
        closed = true;
        releaseUnreferencedPages();
    }

    private void releaseUnreferencedPages() {
        if (closed && undoLog == null) {
            for (PageTable table : tables) {
                table.releasePages(allocator);
            }
        }
    }
}
