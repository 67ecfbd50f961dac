package io.beacon.matching;

import static io.beacon.matching.PageAllocator.LINES_PER_PAGE;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.LINE_SHIFT;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;
import static io.beacon.matching.PageAllocator.PAGE_NUMBER_SHIFT;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one data structure. Pages are only appended, and a whole page never moves. An index is the number of
 * a 64-byte line, counted over all pages of the table. Every write to a line must follow a call of one of the prepare
 * methods for it, unless the store has no open snapshot.
 *
 * <p>A table's only page can be <em>short</em>: a block with just the first lines of a page. The store replaces it with a longer one
 * between two entries, when no handler holds an address. See journal/small-books.md.
 */
class PageTable {
    /** The first line of a page is in no snapshot. */
    static final int PAGE_HEADER_LENGTH = LINE_LENGTH;

    /** For a table whose lines are never passed to prefetchLine. */
    static final int NO_PADDING = -1;

    private static final int HEADER_PAGE_NUMBER = PAGE_HEADER_LENGTH - Integer.BYTES;

    private final int paddingOffset;
    final PageStore store;
    private final PageAllocator allocator;
    private long[] addresses = new long[0];
    private int pageCount;

    /** Below PAGE_LENGTH only while pageCount is at most 1. */
    private int pageLength = PAGE_LENGTH;

    private @Nullable UndoLog undoLog;
    /** The number of the table's first page among all pages of the open snapshot. */
    private int firstSnapshotPage;
    /** The range of lines that the open snapshot may still need. */
    private int frozenStartIndex;

    private int frozenEndIndex;

    /** paddingOffset is that of a byte which is 0 in every line, or NO_PADDING. */
    PageTable(PageStore store, int paddingOffset) {
        this.store = store;
        this.paddingOffset = paddingOffset;
        allocator = store.getAllocator();

        store.addTable(this);
    }

    /**
     * A wrong link never yields the memory of another table or pair. An index beyond the array throws, and one in its
     * unused part yields an address below PAGE_LENGTH, which is not mapped.
     */
    final long getAddress(int index) {
        return addresses[index >>> PAGE_NUMBER_SHIFT] + ((long) (index & (LINES_PER_PAGE - 1)) << LINE_SHIFT);
    }

    /** Only the line with index becomes writable. */
    final long getWritableAddress(int index) {
        prepareLineWrite(index);
        return getAddress(index);
    }

    final long getPageAddress(int pageNumber) {
        return addresses[pageNumber];
    }

    final int getPageCount() {
        return pageCount;
    }

    /** The first getPageCount() elements never change, so a snapshot shares the array instead of copying it. */
    final long[] getPageAddresses() {
        return addresses;
    }

    /** Appends a zeroed page and returns its number. */
    final int addPageOutOfLine() {

        NativeMemory.clearBytes(appendPage(pageLength) + PAGE_HEADER_LENGTH, pageLength - PAGE_HEADER_LENGTH);
        return pageCount - 1;
    }

    /** Appends a page with undefined content and returns its address. */
    final long appendPage(int length) {
        if (hasShortPage()) {
            throw new IllegalStateException("cannot append to a short page: pageLength=" + pageLength);
        }
        if (pageCount == 0) {
            setPageLength(length);
        }
        long page = allocator.acquireBlock(length);
        NativeMemory.clearBytes(page, PAGE_HEADER_LENGTH);
        NativeMemory.putInt(page + HEADER_PAGE_NUMBER, pageCount);
        if (pageCount == addresses.length) {
            addresses = Arrays.copyOf(addresses, Math.max(1, pageCount * 2));
        }
        addresses[pageCount++] = page;
        return page;
    }

    /** Rebuilds derived data from a page that was loaded from a snapshot. */
    void onPageLoaded(int pageNumber) {}

    /** Zeroes what onPageLoaded rebuilds, in a snapshot's copy of a page. It runs on the encoder's thread. */
    void clearDerivedBytes(long pageCopy) {}

    final int getPageLength() {
        return pageLength;
    }

    final boolean hasShortPage() {
        return pageCount == 1 && pageLength < PAGE_LENGTH;
    }

    final long getPageBytes() {
        return (long) pageCount * pageLength;
    }

    /**
     * Returns how many lines of the first page can be in use after the next entry. A table that overrides it must call {@link
     * PageStore#requestGrowth} when the result exceeds its short page.
     */
    int getRequiredLineCount() {
        return LINES_PER_PAGE;
    }

    /** Drops what is derived from the address or the length of the first page. */
    void onFirstPageMoved() {}

    /** Writes the content of the only page to a zeroed block of length bytes, which holds getRequiredLineCount() lines. */
    void copyFirstPage(long block, int length) {
        NativeMemory.copyBytes(
                addresses[0] + PAGE_HEADER_LENGTH,
                block + PAGE_HEADER_LENGTH,
                Math.min(length, pageLength) - PAGE_HEADER_LENGTH);
    }

    /** Returns a new block of length bytes with the content of the only page. The caller releases it. */
    final long createFirstPageCopy(int length) {
        long block = allocator.acquireBlock(length);
        NativeMemory.clearBytes(block, length);
        copyFirstPage(block, length);
        return block;
    }

    final void growShortPage() {
        if (hasShortPage() && computeFirstPageLength() > pageLength) {
            resizeFirstPage();
        }
    }

    /** Gives the only page, which must not be frozen, the shortest length that holds getRequiredLineCount() lines. */
    final void resizeFirstPage() {
        int length = computeFirstPageLength();
        if (length != pageLength) {
            long block = createFirstPageCopy(length);
            allocator.releaseBlock(addresses[0], pageLength);
            setFirstPage(block, length);
        }
    }

    final void setFirstPage(long block, int length) {
        addresses[0] = block;
        setPageLength(length);
    }

    final void selectFirstPageLength() {
        if (pageCount == 0) {
            setPageLength(computeFirstPageLength());
        }
    }

    private void setPageLength(int length) {
        pageLength = length;
        onFirstPageMoved();
    }

    private int computeFirstPageLength() {
        int lineCount = BitUtil.findNextPositivePowerOfTwo(Math.min(LINES_PER_PAGE, getRequiredLineCount()));
        return Math.max(store.getMinPageLength(), lineCount * LINE_LENGTH);
    }

    final void releasePages() {
        if (hasShortPage()) {
            allocator.releaseBlock(addresses[0], pageLength);
        } else {
            allocator.releasePages(addresses, pageCount);
        }
        addresses = new long[0];
        pageCount = 0;
    }

    /** Makes the line with index writable. */
    final void prepareLineWrite(int index) {
        if (index < frozenEndIndex && index >= frozenStartIndex) {
            Objects.requireNonNull(undoLog)
                    .preserveLineOutOfLine(firstSnapshotPage + (index >>> PAGE_NUMBER_SHIFT), getAddress(index));
        }
    }

    /** Makes the line that contains address writable, and returns address. It reads the page header, so it is slower. */
    final long prepareWrite(long address) {
        if (frozenEndIndex > 0) {
            prepareLineWrite(findIndex(address));
        }
        return address;
    }

    /** Makes length bytes of one page writable. */
    final void prepareRangeWrite(long address, int length) {
        if (frozenEndIndex > 0) {
            int lastIndex = findIndex(address + length - 1);
            for (int index = findIndex(address); index <= lastIndex; index++) {
                prepareLineWrite(index);
            }
        }
    }

    /**
     * Starts to fetch the line with index, and what prepareLineWrite will read for it. Returns its address.
     *
     * <p>Java has no prefetch instruction, and a load holds up all later instructions until its line arrives. A store does
     * not, so this writes 0 to the line's padding byte. The content is unchanged, also for a concurrent snapshot encoder.
     */
    final long prefetchLine(int index) {
        long address = getAddress(index);
        NativeMemory.putByte(address + paddingOffset, 0);
        if (index < frozenEndIndex && index >= frozenStartIndex) {
            Objects.requireNonNull(undoLog).prefetchLists(firstSnapshotPage + (index >>> PAGE_NUMBER_SHIFT));
        }
        return address;
    }

    /** Starts copy-on-write for all whole pages. A snapshot has its own copy of a short page. */
    final void freezePages(UndoLog undoLog, int firstSnapshotPage) {
        this.undoLog = undoLog;
        this.firstSnapshotPage = firstSnapshotPage;
        frozenStartIndex = 1;
        frozenEndIndex = hasShortPage() ? 0 : pageCount << PAGE_NUMBER_SHIFT;
    }

    /** Ends copy-on-write for the table's part of the first encodedPageCount pages of the snapshot. */
    final void unfreezePages(int encodedPageCount) {
        int ownPageCount = encodedPageCount - firstSnapshotPage;
        if (ownPageCount >= frozenEndIndex >>> PAGE_NUMBER_SHIFT) {
            undoLog = null;
            frozenEndIndex = 0;
        } else if (ownPageCount > 0) {
            frozenStartIndex = ownPageCount << PAGE_NUMBER_SHIFT;
        }
    }

    final int findIndex(long address) {
        long page = address & -pageLength;
        return NativeMemory.getInt(page + HEADER_PAGE_NUMBER) << PAGE_NUMBER_SHIFT
                | (int) (address - page) >>> LINE_SHIFT;
    }
}
