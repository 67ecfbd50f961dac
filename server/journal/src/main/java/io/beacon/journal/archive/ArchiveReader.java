package io.beacon.journal.archive;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.journal.storage.StateRecords;
import io.beacon.protocol.EntryCodec;
import io.beacon.protocol.EntryMark;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads archive files, on one worker. A pair's last archived sequence never decreases from one file to the next, so a
 * binary search over the files replaces an index in memory.
 */
public final class ArchiveReader {
    public interface RowVisitor {
        void visitRow(IndexRow row) throws IOException;
    }

    private record PageKey(long segmentId, int pageIndex) {}

    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();
    private static final long MAX_CACHED_INDEX_BYTES = 16 << 20;
    private static final long DEFAULT_CACHED_PAGE_BYTES = 1 << 20;
    private static final int MAX_RECENT_PAIR_COUNT = 16_384;

    /** A quiet log has a few entries in each file. This bounds the time of one read. */
    private static final int MAX_FILES_PER_READ = 32;

    private final JournalFiles files;
    private final long maxCachedPageBytes;
    private final LinkedHashMap<Long, ArchiveIndex> indexCache = new LinkedHashMap<>(16, 0.75f, true);
    private final Long2LongHashMap recentSegmentIdByPairId = new Long2LongHashMap(0);
    private final EntryCodec codec = new EntryCodec();
    private final LinkedHashMap<PageKey, IndexRows> pageCache = new LinkedHashMap<>(16, 0.75f, true);
    private boolean permitsUnlisted;
    private long cachedPageBytes;
    private long cachedIndexBytes;
    private ByteBuffer compressedBlock = ByteBuffer.allocate(0);
    private byte[] rawBlock = new byte[0];

    public ArchiveReader(JournalFiles files) {
        this(files, DEFAULT_CACHED_PAGE_BYTES);
    }

    public ArchiveReader(JournalFiles files, long maxCachedPageBytes) {
        this.maxCachedPageBytes = maxCachedPageBytes;
        this.files = files;
    }

    /** Returns a reader that ignores {@link OffloadedChecksums}. Its entries must not be served. */
    static ArchiveReader createForUnlistedFiles(JournalFiles files) {
        ArchiveReader reader = new ArchiveReader(files);
        reader.permitsUnlisted = true;
        return reader;
    }

    /** Copies entries to the start of destination and returns their count, which is 0 if the first one is in a gap. */
    public int readEntries(
            int pairId, long firstSequence, long lastSequence, ArchiveRange range, MutableDirectBuffer destination)
            throws IOException {
        long segmentId = findSegmentId(pairId, firstSequence, range);
        if (segmentId == 0) {
            if (range.gaps().isEmpty()) {
                throw new IOException("entry is in no archive file: pairId=" + pairId + ", sequence=" + firstSequence);
            }
            return 0;
        }
        if (recentSegmentIdByPairId.size() >= MAX_RECENT_PAIR_COUNT) {
            recentSegmentIdByPairId.clear();
        }
        int entryCount = readFileEntries(segmentId, pairId, firstSequence, lastSequence, destination, 0);
        long endId = Math.min(segmentId + MAX_FILES_PER_READ, range.newestId() + 1);
        try {
            for (long id = segmentId + 1;
                    id < endId
                            && firstSequence + entryCount <= lastSequence
                            && range.skipGap(id) == id
                            && readRow(id - 1, pairId).lastSequence() < firstSequence + entryCount;
                    id++) {
                entryCount += readFileEntries(
                        id, pairId, firstSequence + entryCount, lastSequence, destination, entryCount * ENTRY_LENGTH);
            }
        } catch (DamageException e) {
            return entryCount; // The next read starts in that file, and reports the damage.
        }
        return entryCount;
    }

    /** row must have entries. */
    EntryMark readLastMark(long segmentId, IndexRow row) throws DamageException {
        UnsafeBuffer entry = new UnsafeBuffer(new byte[ENTRY_LENGTH]);
        readFileEntries(segmentId, row.pairId(), row.lastSequence(), row.lastSequence(), entry, 0);
        return new EntryMark(row.lastSequence(), EntryMark.readTimestampNanos(entry, 0));
    }

    /** Returns 0 unless the file holds firstSequence. */
    private int readFileEntries(
            long segmentId,
            int pairId,
            long firstSequence,
            long lastSequence,
            MutableDirectBuffer destination,
            int offset)
            throws DamageException {
        IndexRow row = readRow(segmentId, pairId);
        if (firstSequence < row.firstSequence() || firstSequence > row.lastSequence()) {
            return 0;
        }
        recentSegmentIdByPairId.put(pairId, segmentId);
        int blockEntryCount = readIndex(segmentId).getBlockEntryCount();
        long endSequence = Math.min(lastSequence, row.lastSequence()) + 1;
        return files.readArchive(segmentId, file -> {
            long sequence = firstSequence;
            while (sequence < endSequence) {
                int entryIndex = (int) (sequence - row.firstSequence());
                int skippedCount = entryIndex % blockEntryCount;
                int count = (int) Math.min(endSequence - sequence, blockEntryCount - skippedCount);
                if (sequence > firstSequence && count < blockEntryCount && endSequence <= row.lastSequence()) {
                    break; // Ending at a block boundary lets a sequential reader decompress each block once.
                }
                DirectBuffer block =
                        readBlock(file, segmentId, row.blocks().get(entryIndex / blockEntryCount), blockEntryCount);
                int destinationOffset = offset + (int) (sequence - firstSequence) * ENTRY_LENGTH;
                destination.putBytes(destinationOffset, block, skippedCount * ENTRY_LENGTH, count * ENTRY_LENGTH);
                sequence += count;
            }
            return (int) (sequence - firstSequence);
        });
    }

    /** A log that did not exist yet has the empty range from 1 to 0. */
    public IndexRow readRow(long segmentId, int pairId) throws DamageException {
        int pageIndex = readIndex(segmentId).findPageIndex(pairId);
        IndexRow row = pageIndex < 0
                ? null
                : readRows(new PageKey(segmentId, pageIndex)).findRow(pairId);
        return row != null ? row : IndexRow.createWithoutState(pairId, 1, 0, List.of());
    }

    private IndexRows readRows(PageKey key) throws DamageException {
        IndexRows rows = pageCache.get(key);
        if (rows == null) {
            rows = new IndexRows(
                    readIndex(key.segmentId()).readPage(files, key.pageIndex()).decompressRows());
            cachedPageBytes += rows.getHeapBytes();
            while (cachedPageBytes > maxCachedPageBytes && !pageCache.isEmpty()) {
                evictPage(pageCache.keySet().iterator().next());
            }
            pageCache.put(key, rows);
        }
        return rows;
    }

    private void evictPage(PageKey key) {
        cachedPageBytes -= Objects.requireNonNull(pageCache.remove(key)).getHeapBytes();
    }

    /** Visits the row of every log in ascending order of pairId. */
    public void visitRows(long segmentId, RowVisitor visitor) throws IOException {
        ArchiveIndex index = readIndex(segmentId);
        for (int pageIndex = 0; pageIndex < index.getPageCount(); pageIndex++) {
            for (IndexRow row : index.readPage(files, pageIndex).decodeRows()) {
                visitor.visitRow(row);
            }
        }
    }

    List<IndexPage> readPages(long segmentId) throws DamageException {
        ArchiveIndex index = readIndex(segmentId);
        List<IndexPage> pages = new ArrayList<>();
        for (int pageIndex = 0; pageIndex < index.getPageCount(); pageIndex++) {
            pages.add(index.readPage(files, pageIndex));
        }
        return pages;
    }

    boolean isIndexReadable(long segmentId) {
        try {
            readPages(segmentId);
            return true;
        } catch (DamageException e) {
            return false;
        }
    }

    /** Returns the cluster that a file names, or NONE. */
    public String readClusterId(long segmentId) throws DamageException {
        return readIndex(segmentId).getClusterId();
    }

    /** Returns false for a file that was copied from the peers. */
    public boolean hasState(long segmentId) throws DamageException {
        return readIndex(segmentId).getState().length() > 0;
    }

    /** Loads a file's state into an empty one, which an exception leaves unchanged. */
    public void restoreState(long segmentId, ReplicaState state) throws DamageException {
        ArchiveIndex index = readIndex(segmentId);
        ByteBuffer records =
                files.readArchive(segmentId, file -> index.getState().readContent(file, segmentId));
        if (!index.isVersion1()) {
            state.restoreLogs(readPages(segmentId));
        }
        StateRecords.applyRecords(records, state);
    }

    /** Forgets what is known about a file. */
    public void evictIndex(long segmentId) {
        pageCache.keySet().stream()
                .filter(key -> key.segmentId() == segmentId)
                .toList()
                .forEach(this::evictPage);
        evictDirectory(segmentId);
    }

    private void evictDirectory(long segmentId) {
        ArchiveIndex index = indexCache.remove(segmentId);
        cachedIndexBytes -= index == null ? 0 : index.estimateHeapBytes();
    }

    /** Verifies every checksum of a file, and that it continues its predecessor if that is readable. */
    public void verifyFile(long segmentId) throws IOException {
        if (!files.hasArchive(segmentId)) {
            throw new DamageException(segmentId, "missing");
        }
        files.readArchive(segmentId, file -> {
            visitRows(segmentId, row -> {
                for (Extent block : row.blocks()) {
                    readCompressedBlock(file, segmentId, block);
                }
            });
            return readIndex(segmentId).getState().readContent(file, segmentId);
        });
        verifyContinuity(segmentId);
    }

    /** Verifies that a file continues its predecessor, if that is readable. */
    void verifyContinuity(long segmentId) throws IOException {
        try {
            if (segmentId == 1 || files.hasArchive(segmentId - 1)) {
                visitRows(segmentId, row -> verifyContinuity(segmentId, row));
            }
        } catch (DamageException e) {
            if (e.getSegmentId() == segmentId) {
                throw e;
            }
        }
    }

    private void verifyContinuity(long segmentId, IndexRow row) throws DamageException {
        long expectedSequence =
                segmentId == 1 ? 1 : readRow(segmentId - 1, row.pairId()).lastSequence() + 1;
        if (row.firstSequence() != expectedSequence) {
            throw new DamageException(
                    segmentId,
                    "pairId=" + row.pairId() + ", firstSequence=" + row.firstSequence() + ", expectedSequence="
                            + expectedSequence);
        }
    }

    private ArchiveIndex readIndex(long segmentId) throws DamageException {
        ArchiveIndex index = indexCache.get(segmentId);
        if (index == null) {
            index = files.readArchive(
                    segmentId, file -> ArchiveIndex.readIndex(files, file, segmentId, permitsUnlisted));
            cachedIndexBytes += index.estimateHeapBytes();
            while (cachedIndexBytes > MAX_CACHED_INDEX_BYTES && !indexCache.isEmpty()) {
                evictDirectory(indexCache.keySet().iterator().next());
            }
            indexCache.put(segmentId, index);
        }
        return index;
    }

    /** Returns the file that holds the entry, or 0. It opens no file in a gap. */
    private long findSegmentId(int pairId, long sequence, ArchiveRange range) throws DamageException {
        long low = 1;
        long high = range.newestId();
        for (ArchiveRange.Gap gap : range.gaps()) {
            if (sequence < readRow(gap.endId(), pairId).firstSequence()) {
                high = gap.firstId() - 1;
                break;
            }
            low = gap.endId();
        }
        // A sequential reader needs the file that it read last, or the next one.
        long recentSegmentId = recentSegmentIdByPairId.get(pairId);
        for (int probeCount = 0; low <= high; probeCount++) {
            long guess = recentSegmentId + probeCount;
            long probe = probeCount < 2 && guess >= low && guess <= high ? guess : (low + high) >>> 1;
            IndexRow row = readRow(probe, pairId);
            if (row.lastSequence() < sequence) {
                low = probe + 1;
            } else if (row.firstSequence() <= sequence) {
                return probe;
            } else {
                high = probe - 1;
            }
        }
        return 0;
    }

    private DirectBuffer readBlock(DiskFile file, long segmentId, Extent block, int blockEntryCount)
            throws IOException {
        readCompressedBlock(file, segmentId, block);
        if (rawBlock.length < blockEntryCount * EntryCodec.MAX_ENCODED_LENGTH) {
            rawBlock = new byte[blockEntryCount * EntryCodec.MAX_ENCODED_LENGTH];
        }
        int length = DECOMPRESSOR.decompress(compressedBlock.array(), 0, block.length(), rawBlock, 0);
        DirectBuffer content = new UnsafeBuffer(rawBlock);
        if (readIndex(segmentId).isVersion1()) {
            return content;
        }
        codec.decodeEntries(content, 0, length);
        return codec.getEntries();
    }

    private void readCompressedBlock(DiskFile file, long segmentId, Extent block) throws IOException {
        if (compressedBlock.capacity() < block.length()) {
            compressedBlock = ByteBuffer.allocate(2 * block.length());
        }
        block.readContent(file, segmentId, compressedBlock);
    }
}
