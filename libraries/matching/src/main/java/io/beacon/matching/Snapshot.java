package io.beacon.matching;

import static io.beacon.matching.SnapshotFormat.PAGES_PER_CHUNK;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * A pair's state at one entry, readable once as a series of chunks while the pair continues. Until it is closed, the
 * pair keeps the old content of each line that it changes in a page that has not been encoded.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from ByteBuffer.allocate.
public final class Snapshot implements AutoCloseable {
    public static final int MAX_CHUNK_LENGTH = SnapshotFormat.MAX_CHUNK_LENGTH;

    private static final int MAX_FIELDS_LENGTH = 1024;

    private final int pairId;
    private final SnapshotVersion version;
    private final long appliedSequence;
    private final long outcomeSequence;
    private final long sizeBytes;
    private final PageStore store;
    private final UndoLog undoLog;
    private final ByteBuffer fields = SnapshotFormat.allocateBuffer(MAX_FIELDS_LENGTH);
    private final long[][] pageAddresses;
    private final int[] pageCounts;

    /** The whole pages that hold the content of the short ones. */
    private final LongArrayList expandedPages = new LongArrayList();
    /** The encoder's copy of one page. */
    private final long[] scratchPage = new long[1];

    private final PageAllocator allocator;
    private volatile boolean closed;

    // Only the encoder thread uses these.
    private @Nullable ByteBuffer chunk;
    private final LongArrayQueue copiedPages = new LongArrayQueue();
    private int nextChunkIndex;
    private int previousChecksum;
    private int tableIndex;
    private int pageNumber;

    Snapshot(PairState state) {
        pairId = state.getPairId();
        version = state.getSnapshotVersion();
        appliedSequence = state.getAppliedSequence();
        outcomeSequence = state.getOutcomeSequence();
        sizeBytes = state.getSizeBytes();
        store = state.getStore();
        allocator = store.getAllocator();
        List<PageTable> tables = store.getTables();
        pageAddresses = new long[version.tableCount][];
        pageCounts = new int[version.tableCount];
        for (int index = 0; index < pageCounts.length; index++) {
            pageAddresses[index] = captureWholePages(tables.get(index));
            pageCounts[index] = tables.get(index).getPageCount();
            fields.putInt(pageCounts[index]);
        }
        state.writeFields(fields, version);
        scratchPage[0] = allocator.acquirePage();
        undoLog = store.beginSnapshot();
    }

    public int getPairId() {
        return pairId;
    }

    public long getAppliedSequence() {
        return appliedSequence;
    }

    public long getOutcomeSequence() {
        return outcomeSequence;
    }

    public int getChunkCount() {
        return 1 + (Arrays.stream(pageCounts).sum() + PAGES_PER_CHUNK - 1) / PAGES_PER_CHUNK;
    }

    /** Returns the memory that the loaded state needs. The encoded chunks are usually less than half as large. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /**
     * Writes a chunk of at most MAX_CHUNK_LENGTH bytes and returns its length. Each chunk is encoded once, in ascending
     * order, by one thread at a time. That thread may run concurrently with the state's thread.
     */
    public int encodeChunk(int chunkIndex, MutableDirectBuffer destination, int offset) {
        if (closed || chunkIndex != nextChunkIndex || chunkIndex >= getChunkCount()) {
            throw new IllegalStateException(
                    "cannot encode chunk: pairId=" + pairId + ", chunkIndex=" + chunkIndex + ", expectedChunkIndex="
                            + nextChunkIndex + ", chunkCount=" + getChunkCount() + ", closed=" + closed);
        }
        if (chunk == null) {
            chunk = SnapshotFormat.allocateChunkBuffer();
        }
        ByteBuffer buffer = chunk.clear();
        buffer.putInt(SnapshotFormat.MAGIC).putInt(version.number).putInt(0);
        buffer.putInt(pairId).putInt(chunkIndex).putInt(previousChecksum);
        if (chunkIndex == 0) {
            buffer.put(fields.array(), 0, fields.position());
        } else {
            encodePages(buffer);
        }
        int length = buffer.position();
        previousChecksum = SnapshotFormat.computeChecksum(buffer, length);
        buffer.putInt(SnapshotFormat.CHECKSUM_OFFSET, previousChecksum);
        destination.putBytes(offset, buffer.array(), 0, length);
        nextChunkIndex++;
        return length;
    }

    /**
     * Copies the pages that have not been encoded, so that copy-on-write ends long before a slow reader has its last chunk.
     * It stops when the allocator's free pages are down to keptFreeBytes. Call it as {@link #encodeChunk} is called.
     */
    public void copyPagesAhead(long keptFreeBytes) {
        while (allocator.getFreeBytes() > keptFreeBytes && hasFrozenPage()) {
            long copy = allocator.acquirePage();
            copyFrozenPage(copy);
            copiedPages.addLong(copy);
        }
    }

    /** Call it on the state's thread, while no encodeChunk runs. It may follow PairState.close(). */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            while (!copiedPages.isEmpty()) {
                takeCopiedPage();
            }
            allocator.releasePages(scratchPage, 1);
            allocator.releasePages(expandedPages.toLongArray(), expandedPages.size());
            store.endSnapshot();
        }
    }

    private long[] captureWholePages(PageTable table) {
        if (!table.hasShortPage()) {
            return table.getPageAddresses();
        }
        long page = table.createFirstPageCopy(PageAllocator.PAGE_LENGTH);
        expandedPages.addLong(page);
        return new long[] {page};
    }

    private void encodePages(ByteBuffer buffer) {
        for (int encodedCount = 0; encodedCount < PAGES_PER_CHUNK; encodedCount++) {
            if (!copiedPages.isEmpty()) {
                takeCopiedPage();
            } else if (hasFrozenPage()) {
                copyFrozenPage(scratchPage[0]);
            } else {
                return;
            }
            PageCodec.encodePage(scratchPage[0], buffer);
        }
    }

    /** Replaces the scratch page with the oldest page that was copied ahead. */
    private void takeCopiedPage() {
        allocator.releasePages(scratchPage, 1);
        scratchPage[0] = copiedPages.pollLong();
    }

    private boolean hasFrozenPage() {
        while (tableIndex < pageCounts.length && pageNumber == pageCounts[tableIndex]) {
            tableIndex++;
            pageNumber = 0;
        }
        return tableIndex < pageCounts.length;
    }

    private void copyFrozenPage(long destination) {
        undoLog.copyNextPage(pageAddresses[tableIndex][pageNumber++], destination);
        store.getTables().get(tableIndex).clearDerivedBytes(destination);
    }
}
