package io.beacon.journal.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Derives the index of each archive file from that of its predecessor, so that the event loop handles only the logs that
 * changed. One worker at a time uses it.
 */
public final class IndexBuilder {
    private final List<IndexRow> pendingRows = new ArrayList<>();
    private List<IndexPage> pages = List.of();

    public void setPreviousPages(List<IndexPage> previousPages) {
        pages = previousPages;
    }

    /** Returns the next index. changedRows ascend by pairId. Repeating a call returns the same rows. */
    public List<IndexPage> buildPages(Iterator<IndexRow> changedRows) {
        ArrayDeque<IndexPage> previousPages = new ArrayDeque<>(pages);
        pages = new ArrayList<>();
        ArrayDeque<IndexRow> previousRows = new ArrayDeque<>();
        while (changedRows.hasNext()) {
            IndexRow changed = changedRows.next();
            copyRowsBefore(changed.pairId(), previousPages, previousRows);
            addRow(changed);
        }
        copyRowsBefore(Long.MAX_VALUE, previousPages, previousRows);
        flushRows();
        return pages;
    }

    /** Moves the previous rows below endPairId to the new index, and drops that of endPairId. */
    private void copyRowsBefore(
            long endPairId, ArrayDeque<IndexPage> previousPages, ArrayDeque<IndexRow> previousRows) {
        while (true) {
            while (!previousRows.isEmpty() && previousRows.element().pairId() <= endPairId) {
                IndexRow row = previousRows.remove();
                if (row.pairId() < endPairId) {
                    addRow(row.withoutEntries());
                }
            }
            if (previousPages.isEmpty() || previousPages.element().firstPairId() > endPairId) {
                return;
            }
            IndexPage page = previousPages.remove();
            long nextPairId = previousPages.isEmpty()
                    ? Long.MAX_VALUE
                    : previousPages.element().firstPairId();
            // A short remainder joins the next page, which keeps every page but the last at least half full.
            if (pendingRows.size() >= IndexPage.MAX_ROW_COUNT / 2) {
                flushRows();
            }
            if (pendingRows.isEmpty() && nextPairId <= endPairId && !page.mayHaveEntries()) {
                pages.add(page);
            } else {
                previousRows.addAll(page.decodeRows());
            }
        }
    }

    private void addRow(IndexRow row) {
        pendingRows.add(row);
        if (pendingRows.size() == IndexPage.MAX_ROW_COUNT) {
            flushRows();
        }
    }

    private void flushRows() {
        if (!pendingRows.isEmpty()) {
            pages.add(IndexPage.encodePage(pendingRows));
            pendingRows.clear();
        }
    }
}
