package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.ArchiveIndex.Extent;
import io.beacon.journal.ArchiveIndex.PairBlocks;
import io.beacon.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Reads entries from archive files, on one worker. A pair's last archived sequence never decreases from one file to the
 * next, so a binary search over the files replaces an index in memory.
 */
final class ArchiveReader {
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();
    private static final int MAX_CACHED_INDEX_COUNT = 64;

    private final JournalFiles files;
    private final LinkedHashMap<Long, ArchiveIndex> indexCache = new LinkedHashMap<>(16, 0.75f, true);
    private final Long2LongHashMap recentSegmentIdByPairId = new Long2LongHashMap(0);
    private ByteBuffer compressedBlock = ByteBuffer.allocate(0);
    private byte[] rawBlock = new byte[0];

    ArchiveReader(JournalFiles files) {
        this.files = files;
    }

    /** Copies at least one entry to the start of destination, and returns the count. */
    int readEntries(
            int pairId, long firstSequence, long lastSequence, long newestSegmentId, MutableDirectBuffer destination)
            throws IOException {
        ArchiveIndex index = readIndex(findSegmentId(pairId, firstSequence, newestSegmentId));
        PairBlocks pair = index.getPair(pairId);
        if (firstSequence < pair.firstSequence() || firstSequence > pair.lastSequence()) {
            throw new IOException("entry is in no archive file: pairId=" + pairId + ", sequence=" + firstSequence);
        }
        recentSegmentIdByPairId.put(pairId, index.segmentId());
        long endSequence = Math.min(lastSequence, pair.lastSequence()) + 1;
        long sequence = firstSequence;
        try (DiskFile file = openFile(index.segmentId())) {
            while (sequence < endSequence) {
                int entryIndex = (int) (sequence - pair.firstSequence());
                int skippedCount = entryIndex % index.blockEntryCount();
                int count = (int) Math.min(endSequence - sequence, index.blockEntryCount() - skippedCount);
                if (sequence > firstSequence && count < index.blockEntryCount() && endSequence <= pair.lastSequence()) {
                    break; // Ending at a block boundary lets a sequential reader decompress each block once.
                }
                readBlock(file, index, pair.blocks().get(entryIndex / index.blockEntryCount()));
                int destinationOffset = (int) (sequence - firstSequence) * ENTRY_LENGTH;
                destination.putBytes(destinationOffset, rawBlock, skippedCount * ENTRY_LENGTH, count * ENTRY_LENGTH);
                sequence += count;
            }
        }
        return (int) (sequence - firstSequence);
    }

    ArchiveIndex readIndex(long segmentId) throws IOException {
        ArchiveIndex index = indexCache.get(segmentId);
        if (index == null) {
            try (DiskFile file = openFile(segmentId)) {
                index = ArchiveIndex.readIndex(files, file, segmentId);
            }
            indexCache.put(segmentId, index);
            if (indexCache.size() > MAX_CACHED_INDEX_COUNT) {
                indexCache.remove(indexCache.keySet().iterator().next());
            }
        }
        return index;
    }

    /** Forgets what is known about a file that was replaced. */
    void evictIndex(long segmentId) {
        indexCache.remove(segmentId);
    }

    /** Returns a file's state records, which are empty if the file was repaired. */
    ByteBuffer readStateRecords(long segmentId) throws IOException {
        Extent state = readIndex(segmentId).state();
        try (DiskFile file = openFile(segmentId)) {
            return state.readContent(file, segmentId, JournalFiles.allocateBuffer(state.length()));
        }
    }

    /** Verifies every checksum of a file, and returns its index. */
    ArchiveIndex verifyFile(long segmentId) throws IOException {
        if (!files.hasArchive(segmentId)) {
            throw new JournalFiles.DamageException(segmentId, "missing");
        }
        ArchiveIndex index = readIndex(segmentId);
        readStateRecords(segmentId);
        try (DiskFile file = openFile(segmentId)) {
            for (PairBlocks pair : index.pairs().values()) {
                for (Extent block : pair.blocks()) {
                    readCompressedBlock(file, segmentId, block);
                }
            }
        }
        return index;
    }

    /** Returns the first file in which the pair's range ends at or after sequence. */
    private long findSegmentId(int pairId, long sequence, long newestSegmentId) throws IOException {
        long low = 1;
        long high = newestSegmentId;
        // A sequential reader needs the file that it read last, or the next one.
        long recentSegmentId = recentSegmentIdByPairId.get(pairId);
        for (int probeCount = 0; low < high; probeCount++) {
            long guess = recentSegmentId + probeCount;
            long probe = probeCount < 2 && guess >= low && guess < high ? guess : (low + high) >>> 1;
            PairBlocks pair = readIndex(probe).getPair(pairId);
            if (pair.lastSequence() < sequence) {
                low = probe + 1;
            } else if (pair.firstSequence() <= sequence) {
                return probe;
            } else {
                high = probe - 1;
            }
        }
        return low;
    }

    private void readBlock(DiskFile file, ArchiveIndex index, Extent block) throws IOException {
        readCompressedBlock(file, index.segmentId(), block);
        if (rawBlock.length < index.blockEntryCount() * ENTRY_LENGTH) {
            rawBlock = new byte[index.blockEntryCount() * ENTRY_LENGTH];
        }
        DECOMPRESSOR.decompress(compressedBlock.array(), 0, block.length(), rawBlock, 0);
    }

    private void readCompressedBlock(DiskFile file, long segmentId, Extent block) throws IOException {
        if (compressedBlock.capacity() < block.length()) {
            compressedBlock = ByteBuffer.allocate(2 * block.length());
        }
        block.readContent(file, segmentId, compressedBlock);
    }

    private DiskFile openFile(long segmentId) throws IOException {
        return files.disk().openFile(JournalFiles.getArchivePath(segmentId));
    }
}
