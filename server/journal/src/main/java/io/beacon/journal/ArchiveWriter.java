package io.beacon.journal;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.ArchiveIndex.Extent;
import io.beacon.journal.ArchiveIndex.PairBlocks;
import io.beacon.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.DirectBuffer;

/** Writes one archive file in steps, on a worker. The file gets its final name only when it is complete and synced. */
final class ArchiveWriter implements BackgroundJobs.Job {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    private final JournalFiles files;
    private final JournalSettings settings;
    private final ArchiveContent content;
    private final Map<Integer, PairBlocks> pairs = new LinkedHashMap<>();
    private final byte[] rawBlock;
    private final byte[] compressedBlock;
    private long position;
    // The next byte to compress.
    private int pairIndex;
    private int sliceIndex;
    private int sliceOffset;

    ArchiveWriter(JournalFiles files, JournalSettings settings, ArchiveContent content) {
        this.files = files;
        this.settings = settings;
        this.content = content;
        rawBlock = new byte[settings.blockEntryCount() * ENTRY_LENGTH];
        compressedBlock = new byte[COMPRESSOR.maxCompressedLength(rawBlock.length)];
    }

    @Override
    public boolean runStep(int stepBytes) throws IOException {
        String path = JournalFiles.getArchivePath(content.segmentId());
        String temporaryPath = path + ".tmp";
        try {
            boolean complete;
            try (DiskFile file = files.disk().openFile(temporaryPath)) {
                complete = writeBlocks(file, stepBytes);
                if (complete) {
                    writeStateAndIndex(file);
                }
                JournalFiles.syncFile(file);
            }
            if (complete) {
                files.disk().renameFile(temporaryPath, path);
                files.syncDirectory(JournalFiles.getArchiveDirectory(content.segmentId()));
            }
            return complete;
        } catch (IOException e) {
            // The next step overwrites the file from its start.
            pairs.clear();
            position = 0;
            pairIndex = 0;
            sliceIndex = 0;
            sliceOffset = 0;
            throw e;
        }
    }

    /** Returns whether all blocks are written. */
    private boolean writeBlocks(DiskFile file, int stepBytes) throws IOException {
        long stepEnd = position + stepBytes;
        for (; pairIndex < content.pairs().size(); pairIndex++, sliceIndex = 0) {
            ArchiveContent.PairEntries pair = content.pairs().get(pairIndex);
            PairBlocks written = pairs.computeIfAbsent(
                    pair.pairId(),
                    pairId -> new PairBlocks(pair.firstSequence(), pair.lastSequence(), new ArrayList<>()));
            while (sliceIndex < pair.slices().size()) {
                if (position >= stepEnd) {
                    return false;
                }
                int length = COMPRESSOR.compress(rawBlock, 0, fillRawBlock(pair), compressedBlock, 0);
                written.blocks().add(writeExtent(file, ByteBuffer.wrap(compressedBlock, 0, length)));
            }
        }
        return true;
    }

    private int fillRawBlock(ArchiveContent.PairEntries pair) {
        int length = 0;
        while (length < rawBlock.length && sliceIndex < pair.slices().size()) {
            DirectBuffer slice = pair.slices().get(sliceIndex);
            int count = Math.min(rawBlock.length - length, slice.capacity() - sliceOffset);
            slice.getBytes(sliceOffset, rawBlock, length, count);
            length += count;
            sliceOffset += count;
            if (sliceOffset == slice.capacity()) {
                sliceIndex++;
                sliceOffset = 0;
            }
        }
        return length;
    }

    private void writeStateAndIndex(DiskFile file) throws IOException {
        Extent state = writeExtent(file, content.stateRecords().duplicate());
        ArchiveIndex index = new ArchiveIndex(content.segmentId(), settings.blockEntryCount(), state, pairs);
        writeExtent(file, index.encodeIndex(files.memberIndex(), position));
        file.truncate(position);
    }

    private Extent writeExtent(DiskFile file, ByteBuffer bytes) throws IOException {
        Extent extent = Extent.describeContent(position, bytes);
        file.write(bytes, position);
        position += extent.length();
        return extent;
    }
}
