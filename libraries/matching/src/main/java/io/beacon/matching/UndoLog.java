package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.getLongAcquire;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.NativeMemory.putLongRelease;
import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.LINE_SHIFT;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageTable.PAGE_HEADER_LENGTH;

import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.collections.LongArrayList;

/**
 * Copy-on-write for one snapshot, by 64-byte line. Before the matcher first changes a line, it appends the old content
 * to this log. The encoder copies the live page and then overwrites the logged lines in its copy.
 *
 * <p>This is a sequence lock without retries: the matcher publishes the old line before it writes, and the encoder
 * reads the page's lists after it has copied. If the copy has any new byte of a line, a list has that line.
 *
 * <p>Each 64 lines have a list of their records, whose header is a mask of the logged lines and the last record. The
 * headers are in directory pages and not in the pages that they describe, where they would all compete for a few cache
 * sets. A directory page is allocated at its first use, so a freeze clears none.
 */
final class UndoLog {
    private static final int LIST_MASK = 0;
    private static final int LIST_HEAD = 8;
    private static final int LIST_HEADER_LENGTH = 16;
    private static final int LISTS_PER_PAGE = LINES_PER_PAGE / Long.SIZE;
    private static final int PAGE_LISTS_LENGTH = LISTS_PER_PAGE * LIST_HEADER_LENGTH;
    private static final int DIRECTORY_SHIFT = Integer.numberOfTrailingZeros(PAGE_LENGTH / PAGE_LISTS_LENGTH);

    /** The address of the list's previous record, above one byte with the line's number in its page. */
    private static final int RECORD_LINK = 0;

    private static final int RECORD_CONTENT = 8;
    private static final int RECORD_LENGTH = RECORD_CONTENT + LINE_LENGTH;

    private final PageAllocator allocator;
    private final int pageCount;
    private final LongArrayList ownedPages = new LongArrayList();
    private final AtomicLongArray directoryPages;
    private long nextRecord;
    private long logPageEnd;

    /** The encoder's state, in another object so that the threads do not write to one cache line. */
    private final Reader reader;

    private static final class Reader {
        private final long[] records = new long[LISTS_PER_PAGE];
        private volatile int copiedPageCount;
    }

    /** The pages of the snapshot have the numbers from 0 to pageCount - 1, in the order of their encoding. */
    UndoLog(PageAllocator allocator, int pageCount) {
        this.allocator = allocator;
        this.pageCount = pageCount;
        directoryPages = new AtomicLongArray((pageCount >>> DIRECTORY_SHIFT) + 1);
        reader = new Reader();
    }

    /** Matcher thread: keeps the content of the line at the address line, unless it has been kept already. */
    void preserveLineOutOfLine(int pageNumber, long line) {
        long directoryPage = directoryPages.getPlain(pageNumber >>> DIRECTORY_SHIFT);
        if (directoryPage == 0) {
            directoryPage = addDirectoryPage(pageNumber);
        }
        int lineNumber = (int) line >>> LINE_SHIFT & (LINES_PER_PAGE - 1);
        long list = getFirstList(directoryPage, pageNumber) + (long) (lineNumber / Long.SIZE) * LIST_HEADER_LENGTH;
        long mask = getLong(list + LIST_MASK);
        long lineBit = 1L << (lineNumber % Long.SIZE);
        if ((mask & lineBit) != 0) {
            return;
        }
        if (nextRecord + RECORD_LENGTH > logPageEnd) {
            nextRecord = acquirePage();
            logPageEnd = nextRecord + PAGE_LENGTH;
        }
        long record = nextRecord;
        nextRecord += RECORD_LENGTH;
        putLong(record + RECORD_LINK, getLong(list + LIST_HEAD) << Byte.SIZE | lineNumber);
        copyLine(line, record + RECORD_CONTENT);
        putLong(list + LIST_MASK, mask | lineBit);
        putLongRelease(list + LIST_HEAD, record);
        // The caller's write to the line must not become visible before the new list head.
        VarHandle.storeStoreFence();
    }

    /** Matcher thread: starts to fetch the list headers of a page. The highest byte of an address is always 0. */
    void prefetchLists(int pageNumber) {
        long directoryPage = directoryPages.getPlain(pageNumber >>> DIRECTORY_SHIFT);
        if (directoryPage != 0) {
            NativeMemory.putByte(getFirstList(directoryPage, pageNumber) + LIST_HEAD + Long.BYTES - 1, 0);
        }
    }

    /** Returns the number of leading pages whose lines need not be preserved any more. */
    int getCopiedPageCount() {
        return reader.copiedPageCount;
    }

    boolean hasUncopiedPages() {
        return getCopiedPageCount() < pageCount;
    }

    /** Encoder thread: writes the snapshot's next page, which is at the address page, at the same offsets of copy. */
    void copyNextPage(long page, long copy) {
        int pageNumber = reader.copiedPageCount;
        NativeMemory.copyBytes(page + PAGE_HEADER_LENGTH, copy + PAGE_HEADER_LENGTH, PAGE_LENGTH - PAGE_HEADER_LENGTH);
        // A full fence also orders the string instructions that a bulk copy may use.
        VarHandle.fullFence();
        long directoryPage = directoryPages.getAcquire(pageNumber >>> DIRECTORY_SHIFT);
        if (directoryPage != 0) {
            restoreLines(getFirstList(directoryPage, pageNumber), copy);
        }
        reader.copiedPageCount = pageNumber + 1;
    }

    void releasePages() {
        allocator.releasePages(ownedPages.toLongArray(), ownedPages.size());
    }

    private static long getFirstList(long directoryPage, int pageNumber) {
        return directoryPage + ((long) pageNumber * PAGE_LISTS_LENGTH & (PAGE_LENGTH - 1));
    }

    /** Follows all lists of a page in turn, so that their cache misses overlap. */
    private void restoreLines(long firstList, long copy) {
        long[] records = reader.records;
        for (int index = 0; index < LISTS_PER_PAGE; index++) {
            records[index] = getLongAcquire(firstList + (long) index * LIST_HEADER_LENGTH + LIST_HEAD);
        }
        boolean hasRecords = true;
        while (hasRecords) {
            hasRecords = false;
            for (int index = 0; index < LISTS_PER_PAGE; index++) {
                if (records[index] != 0) {
                    long link = getLong(records[index] + RECORD_LINK);
                    copyLine(records[index] + RECORD_CONTENT, copy + ((link & 0xFF) << LINE_SHIFT));
                    records[index] = link >>> Byte.SIZE;
                    hasRecords = true;
                }
            }
        }
    }

    private long addDirectoryPage(int pageNumber) {
        long directoryPage = acquirePage();
        NativeMemory.clearBytes(directoryPage, PAGE_LENGTH);
        directoryPages.setRelease(pageNumber >>> DIRECTORY_SHIFT, directoryPage);
        return directoryPage;
    }

    private long acquirePage() {
        long page = allocator.acquirePage();
        ownedPages.addLong(page);
        return page;
    }

    private static void copyLine(long source, long destination) {
        for (int offset = 0; offset < LINE_LENGTH; offset += Long.BYTES) {
            putLong(destination + offset, getLong(source + offset));
        }
    }
}
