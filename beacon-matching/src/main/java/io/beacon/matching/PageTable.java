package io.beacon.matching;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** The pages of one data structure, by page number. Pages are only appended, and their addresses never change. */
final class PageTable {
    private final IntConsumer loadListener;
    private long[] addresses = new long[0];
    private int pageCount;

    /** loadListener receives the number of each page loaded from a snapshot, to rebuild derived data. */
    PageTable(IntConsumer loadListener) {
        this.loadListener = loadListener;
    }

    long getAddress(int pageNumber) {
        return addresses[pageNumber];
    }

    int getPageCount() {
        return pageCount;
    }

    /** The first getPageCount() elements never change, so a snapshot shares the array instead of copying it. */
    long[] getAddresses() {
        return addresses;
    }

    /** Returns the number of the appended page. */
    int appendPage(long address) {
        if (pageCount == addresses.length) {
            addresses = Arrays.copyOf(addresses, Math.max(1, pageCount * 2));
        }
        addresses[pageCount] = address;
        return pageCount++;
    }

    void onPageLoaded(int pageNumber) {
        loadListener.accept(pageNumber);
    }

    void releasePages(PageAllocator allocator) {
        allocator.releasePages(addresses, pageCount);
        addresses = new long[0];
        pageCount = 0;
    }
}
