package io.beacon.matching;

import static io.beacon.matching.PageAllocator.PAGE_LENGTH;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the page tables of one pair, and the undo log of its open snapshot. */
final class PageStore {
    private final PageAllocator allocator;
    private final List<PageTable> tables = new ArrayList<>();
    private @Nullable UndoLog undoLog;
    private long cacheBytes;
    private boolean closed;

    PageStore(PageAllocator allocator) {
        this.allocator = allocator;
    }

    /** The order of addition is the order of the tables in a snapshot. */
    void addTable(PageTable table) {
        tables.add(table);
    }

    PageAllocator getAllocator() {
        return allocator;
    }

    List<PageTable> getTables() {
        return tables;
    }

    long getSizeBytes() {
        return (long) getPageCount() * PAGE_LENGTH;
    }

    /** Returns an empty cache of twice the length, or cache itself if the allocator's budget for caches is used up. */
    int[] growCache(int[] cache) {
        long addedBytes = (long) cache.length * Integer.BYTES;
        if (!allocator.tryReserveCacheBytes(addedBytes)) {
            return cache;
        }
        cacheBytes += addedBytes;
        return new int[2 * cache.length];
    }

    boolean hasOpenSnapshot() {
        return undoLog != null;
    }

    boolean isClosed() {
        return closed;
    }

    UndoLog beginSnapshot() {
        UndoLog newLog = new UndoLog(allocator, getPageCount());
        int firstSnapshotPage = 0;
        for (PageTable table : tables) {
            table.freezePages(newLog, firstSnapshotPage);
            firstSnapshotPage += table.getPageCount();
        }
        undoLog = newLog;
        return newLog;
    }

    /** Ends copy-on-write for the pages that the encoder has passed. Calling it late only costs log space. */
    void unfreezeEncodedPages() {
        if (undoLog != null) {
            unfreezePages(undoLog.getCopiedPageCount());
        }
    }

    void endSnapshot() {
        if (undoLog != null) {
            unfreezePages(Integer.MAX_VALUE);
            undoLog.releasePages();
            undoLog = null;
        }
        releaseUnreferencedPages();
    }

    /** Returns the pages to the allocator, at the end of the open snapshot if there is one. */
    void close() {
        closed = true;
        allocator.releaseCacheBytes(cacheBytes);
        cacheBytes = 0;
        releaseUnreferencedPages();
    }

    private int getPageCount() {
        int pageCount = 0;
        for (int index = 0; index < tables.size(); index++) {
            pageCount += tables.get(index).getPageCount();
        }
        return pageCount;
    }

    private void unfreezePages(int encodedPageCount) {
        for (int index = 0; index < tables.size(); index++) {
            tables.get(index).unfreezePages(encodedPageCount);
        }
    }

    private void releaseUnreferencedPages() {
        if (closed && undoLog == null) {
            tables.forEach(PageTable::releasePages);
        }
    }
}
