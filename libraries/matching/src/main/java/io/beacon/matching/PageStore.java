package io.beacon.matching;

import static io.beacon.matching.PageAllocator.PAGE_LENGTH;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Owns the page tables of one pair, and the undo log of its open snapshot. */
final class PageStore {
    private final PageAllocator allocator;
    private final List<PageTable> tables = new ArrayList<>();
    private int minPageLength = PAGE_LENGTH;
    private @Nullable UndoLog undoLog;
    private boolean growthRequested;
    private long cacheBytes;
    private boolean closed;

    PageStore(PageAllocator allocator) {
        this.allocator = allocator;
    }

    /**
     * Selects the layout for small books, for the tables that have no page yet. From then on, the caller must call growShortPages
     * between entries. Without it, a snapshot has the same bytes as one of release 0.3.0.
     */
    void enableShortPages() {
        minPageLength = PageAllocator.MIN_BLOCK_LENGTH;
        tables.forEach(PageTable::selectFirstPageLength);
    }

    boolean allowsShortPages() {
        return minPageLength < PAGE_LENGTH;
    }

    int getMinPageLength() {
        return minPageLength;
    }

    void requestGrowth() {
        growthRequested = true;
    }

    /** Returns whether the next entry may not fit in a short page. */
    boolean isGrowthRequested() {
        return growthRequested;
    }

    /** Makes room for the next entry. It can invalidate every address and locator of a short page. */
    void growShortPages() {
        if (growthRequested) {
            tables.forEach(PageTable::growShortPage);
            growthRequested = false;
        }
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
        long sizeBytes = 0;
        for (int index = 0; index < tables.size(); index++) {
            sizeBytes += tables.get(index).getPageBytes();
        }
        return sizeBytes;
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

    boolean hasFrozenPages() {
        return undoLog != null && undoLog.hasUncopiedPages();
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
