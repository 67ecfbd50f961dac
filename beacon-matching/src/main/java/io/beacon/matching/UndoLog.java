package io.beacon.matching;

import static io.beacon.matching.NativeMemory.getLong;
import static io.beacon.matching.NativeMemory.getLongAcquire;
import static io.beacon.matching.NativeMemory.putLong;
import static io.beacon.matching.NativeMemory.putLongRelease;
import static io.beacon.matching.PageAllocator.LINE_LENGTH;
import static io.beacon.matching.PageAllocator.LINE_SHIFT;
import static io.beacon.matching.PageAllocator.PAGE_LENGTH;

import java.lang.invoke.VarHandle;

/**
 * Copy-on-write for one snapshot, by 64-byte line. Before the matcher first changes a line, it appends the old content
 * to this log. The encoder copies the live page and then overwrites the logged lines in its copy.
 *
 * <p>This is a sequence lock without retries: the matcher publishes the old line before it writes, and the encoder
 * reads the page's list after it has copied. If the copy has any new byte of a line, the list has that line.
 *
 * <p>The first line of every page is a header that only this class uses. Its fields are valid for the snapshot whose
 * identifier they carry, so a freeze visits no page.
 */
final class UndoLog {
    static final int PAGE_HEADER_LENGTH = LINE_LENGTH;

    /** The snapshot that no longer needs this page. */
    private static final int PAGE_ENCODED_SNAPSHOT_ID = 0;
    /** The snapshot to which the list head and the line mask belong. */
    private static final int PAGE_LOGGED_SNAPSHOT_ID = 8;

    private static final int PAGE_LIST_HEAD = 16;
    private static final int PAGE_LINE_MASK = 32;

    private static final int RECORD_NEXT = 0;
    private static final int RECORD_LINE_OFFSET = 8;
    private static final int RECORD_CONTENT = 16;
    private static final int RECORD_LENGTH = RECORD_CONTENT + LINE_LENGTH;

    private final PageAllocator allocator;
    private final PageTable logPages = new PageTable(pageNumber -> {});
    private final long snapshotId;
    private long nextRecord;
    private long logPageEnd;

    /** snapshotId must be positive and differ from that of every earlier snapshot of the same pages. */
    UndoLog(PageAllocator allocator, long snapshotId) {
        this.allocator = allocator;
        this.snapshotId = snapshotId;
    }

    /** Matcher thread: keeps the frozen content of the line that contains address, if the encoder still needs it. */
    void preserveLine(long address) {
        long page = address & -PAGE_LENGTH;
        if (getLongAcquire(page + PAGE_ENCODED_SNAPSHOT_ID) == snapshotId) {
            return;
        }
        if (getLong(page + PAGE_LOGGED_SNAPSHOT_ID) != snapshotId) {
            NativeMemory.clearBytes(page + PAGE_LIST_HEAD, PAGE_HEADER_LENGTH - PAGE_LIST_HEAD);
            putLongRelease(page + PAGE_LOGGED_SNAPSHOT_ID, snapshotId);
        }
        int lineIndex = (int) (address - page) >> LINE_SHIFT;
        long maskAddress = page + PAGE_LINE_MASK + (long) (lineIndex / Long.SIZE) * Long.BYTES;
        long mask = getLong(maskAddress);
        long lineBit = 1L << (lineIndex % Long.SIZE);
        if ((mask & lineBit) == 0) {
            appendRecord(page, lineIndex << LINE_SHIFT);
            putLong(maskAddress, mask | lineBit);
        }
    }

    /** Ends copy-on-write for a page that was encoded, or allocated after the freeze. */
    void excludePage(long page) {
        putLongRelease(page + PAGE_ENCODED_SNAPSHOT_ID, snapshotId);
    }

    /** Encoder thread, once per page: writes the frozen page, without its header, at the same offsets of copy. */
    void copyFrozenPage(long page, long copy) {
        NativeMemory.copyBytes(page + PAGE_HEADER_LENGTH, copy + PAGE_HEADER_LENGTH, PAGE_LENGTH - PAGE_HEADER_LENGTH);
        // A full fence also orders the string instructions that a bulk copy may use.
        VarHandle.fullFence();
        long record = getLongAcquire(page + PAGE_LOGGED_SNAPSHOT_ID) == snapshotId
                ? getLongAcquire(page + PAGE_LIST_HEAD)
                : 0;
        excludePage(page);
        for (; record != 0; record = getLong(record + RECORD_NEXT)) {
            copyLine(record + RECORD_CONTENT, copy + getLong(record + RECORD_LINE_OFFSET));
        }
    }

    void releasePages() {
        logPages.releasePages(allocator);
    }

    private void appendRecord(long page, int lineOffset) {
        if (nextRecord + RECORD_LENGTH > logPageEnd) {
            nextRecord = allocator.acquirePage();
            logPageEnd = nextRecord + PAGE_LENGTH;
            logPages.appendPage(nextRecord);
        }
        long record = nextRecord;
        nextRecord += RECORD_LENGTH;
        putLong(record + RECORD_NEXT, getLong(page + PAGE_LIST_HEAD));
        putLong(record + RECORD_LINE_OFFSET, lineOffset);
        copyLine(page + lineOffset, record + RECORD_CONTENT);
        putLongRelease(page + PAGE_LIST_HEAD, record);
        // The caller's write to the line must not become visible before the new list head.
        VarHandle.storeStoreFence();
    }

    private static void copyLine(long source, long destination) {
        for (int offset = 0; offset < LINE_LENGTH; offset += Long.BYTES) {
            putLong(destination + offset, getLong(source + offset));
        }
    }
}
