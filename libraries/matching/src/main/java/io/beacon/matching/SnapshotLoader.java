package io.beacon.matching;

import static io.beacon.matching.SnapshotFormat.HEADER_LENGTH;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;

/** Builds a pair state from the chunks of one snapshot, in order and in bounded time per chunk. Not thread safe. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from ByteBuffer.allocate.
public final class SnapshotLoader implements AutoCloseable {
    private final int pairId;
    private final PairState state;
    private final List<PageTable> tables;
    private final int[] pageCounts;
    private final ByteBuffer chunk = SnapshotFormat.allocateChunkBuffer();
    private SnapshotVersion version = SnapshotVersion.VERSION_8;
    private int nextChunkIndex;
    private int previousChecksum;
    private int tableIndex;
    private boolean ownsState = true;

    public SnapshotLoader(int pairId, PageAllocator allocator) {
        this.pairId = pairId;
        state = new PairState(pairId, allocator);
        tables = state.getStore().getTables();
        pageCounts = new int[tables.size()];
    }

    /** Loads the next chunk. A SnapshotException closes the loader, so a damaged state cannot be taken. */
    public void loadChunk(DirectBuffer source, int offset, int length) throws SnapshotException {
        try {
            readChunk(source, offset, length);
            if (nextChunkIndex == 0) {
                loadFields();
            } else {
                loadPages();
            }
            requireValue("unreadLength", 0, chunk.remaining());
            nextChunkIndex++;
        } catch (SnapshotException exception) {
            close();
            throw exception;
        }
    }

    /** Returns the most memory that the state needs until it is complete, or 0 before the first chunk. */
    public long getSizeBytes() {
        return (long) Arrays.stream(pageCounts).sum() * PageAllocator.PAGE_LENGTH;
    }

    /** Returns the approximate share of the pages that is loaded, from 0 to 1. */
    public double getLoadedShare() {
        long pageCount = Arrays.stream(pageCounts).sum();
        return pageCount == 0
                ? 0
                : Math.min(1, Math.max(0.0, nextChunkIndex - 1) * SnapshotFormat.PAGES_PER_CHUNK / pageCount);
    }

    public boolean isComplete() {
        return ownsState && tableIndex == tables.size();
    }

    /** Transfers the ownership of the complete state to the caller. */
    public PairState takeState() {
        if (!isComplete()) {
            throw new IllegalStateException(
                    "snapshot is incomplete or was taken: pairId=" + pairId + ", loadedChunkCount=" + nextChunkIndex);
        }
        ownsState = false;
        return state;
    }

    /** Returns the loaded pages to the allocator, unless the state was taken. */
    @Override
    public void close() {
        if (ownsState) {
            ownsState = false;
            state.close();
        }
    }

    private void readChunk(DirectBuffer source, int offset, int length) throws SnapshotException {
        if (!ownsState || isComplete()) {
            throw createException("the loader is complete or closed");
        }
        if (length < HEADER_LENGTH || length > SnapshotFormat.MAX_CHUNK_LENGTH) {
            throw createException(
                    "length=" + length + " is not from " + HEADER_LENGTH + " to " + SnapshotFormat.MAX_CHUNK_LENGTH);
        }
        source.getBytes(offset, chunk.array(), 0, length);
        chunk.limit(length).position(HEADER_LENGTH);
        requireValue("magic", SnapshotFormat.MAGIC, chunk.getInt(SnapshotFormat.MAGIC_OFFSET));
        readVersion(chunk.getInt(SnapshotFormat.VERSION_OFFSET));
        int checksum = SnapshotFormat.computeChecksum(chunk, length);
        requireValue("checksum", checksum, chunk.getInt(SnapshotFormat.CHECKSUM_OFFSET));
        requireValue("pairId", pairId, chunk.getInt(SnapshotFormat.PAIR_ID_OFFSET));
        requireValue("chunkIndex", nextChunkIndex, chunk.getInt(SnapshotFormat.CHUNK_INDEX_OFFSET));
        requireValue("previousChecksum", previousChecksum, chunk.getInt(SnapshotFormat.PREVIOUS_CHECKSUM_OFFSET));
        previousChecksum = checksum;
    }

    private void readVersion(int number) throws SnapshotException {
        if (nextChunkIndex == 0) {
            SnapshotVersion found = SnapshotVersion.findVersion(number);
            if (found == null) {
                throw createException(
                        "version differs: expected=" + SnapshotVersion.listNumbers() + ", actual=" + number);
            }
            version = found;
        }
        requireValue("version", version.number, number);
    }

    private void loadFields() throws SnapshotException {
        try {
            for (int index = 0; index < version.tableCount; index++) {
                pageCounts[index] = chunk.getInt();
            }
            state.readFields(chunk, version);
        } catch (BufferUnderflowException exception) {
            throw createException("the fields are truncated at length=" + chunk.limit());
        }
        requireValue("version", state.getSnapshotVersion().number, version.number);
        skipCompleteTables();
    }

    private void loadPages() throws SnapshotException {
        for (int count = 0; count < SnapshotFormat.PAGES_PER_CHUNK && !isComplete(); count++) {
            PageTable table = tables.get(tableIndex);
            PageCodec.decodePage(chunk, table.appendPage(PageAllocator.PAGE_LENGTH));
            table.onPageLoaded(table.getPageCount() - 1);
            if (pageCounts[tableIndex] == 1) {
                table.resizeFirstPage();
            }
            skipCompleteTables();
        }
    }

    private void skipCompleteTables() {
        while (tableIndex < tables.size() && tables.get(tableIndex).getPageCount() == pageCounts[tableIndex]) {
            tableIndex++;
        }
    }

    private void requireValue(String name, int expected, int actual) throws SnapshotException {
        if (expected != actual) {
            throw createException(name + " differs: expected=" + expected + ", actual=" + actual);
        }
    }

    private SnapshotException createException(String cause) {
        return new SnapshotException(
                "invalid snapshot chunk: pairId=" + pairId + ", chunkIndex=" + nextChunkIndex + ", " + cause);
    }
}
