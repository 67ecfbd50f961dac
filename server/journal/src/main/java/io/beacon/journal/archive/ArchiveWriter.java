package io.beacon.journal.archive;

import static io.beacon.protocol.Records.ENTRY_LENGTH;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.EntryCodec;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes one archive file in steps, on a worker. The file gets its final name only when it is complete and synced. */
public final class ArchiveWriter implements BackgroundJobs.Job {
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();

    private final JournalFiles files;
    private final JournalSettings settings;
    private final ArchiveContent content;
    private final ArrayDeque<Extent> blocks = new ArrayDeque<>();

    /** The bytes before position that are not written yet. Small logs have small blocks. */
    private final ByteBuffer pendingBytes = ByteBuffer.allocate(8 << 10);

    private final EntryCodec codec = new EntryCodec();
    private final byte[] rawBlock;
    private final byte[] compressedBlock;
    private long position;
    // The next byte to compress.
    private int pairIndex;
    private int sliceIndex;
    private int sliceOffset;

    public ArchiveWriter(JournalFiles files, JournalSettings settings, ArchiveContent content) {
        this.files = files;
        this.settings = settings;
        this.content = content;
        rawBlock = new byte[settings.blockEntryCount() * ENTRY_LENGTH];
        compressedBlock =
                new byte[COMPRESSOR.maxCompressedLength(settings.blockEntryCount() * EntryCodec.MAX_ENCODED_LENGTH)];
    }

    @Override
    public boolean runStep(int stepBytes) throws IOException {
        String path = files.locateArchive(content.segmentId());
        String temporaryPath = path + ".tmp";
        try {
            boolean complete;
            try (DiskFile file = files.disk().openFile(temporaryPath)) {
                complete = writeBlocks(file, stepBytes);
                if (complete) {
                    writeStateAndIndex(file);
                }
                flushBytes(file);
                JournalFiles.syncFile(file);
                if (complete && files.isOffloaded(content.segmentId())) {
                    OffloadedChecksums.recordRewrite(files, content.segmentId(), file);
                }
            }
            if (complete) {
                files.disk().renameFile(temporaryPath, path);
                files.syncDirectory(files.locateDirectory(content.segmentId()));
            }
            return complete;
        } catch (IOException e) {
            // The next step starts a new file, whose disk blocks may be better.
            blocks.clear();
            pendingBytes.clear();
            position = 0;
            pairIndex = 0;
            sliceIndex = 0;
            sliceOffset = 0;
            files.discardFile(temporaryPath, e);
            throw e;
        }
    }

    /** Returns whether all blocks are written. */
    private boolean writeBlocks(DiskFile file, int stepBytes) throws IOException {
        long stepEnd = position + stepBytes;
        for (; pairIndex < content.pairs().size(); pairIndex++, sliceIndex = 0) {
            ArchiveContent.PairEntries pair = content.pairs().get(pairIndex);

            while (sliceIndex < pair.slices().size()) {
                if (position >= stepEnd) {
                    return false;
                }
                int encodedLength =
                        codec.encodeEntries(new UnsafeBuffer(rawBlock), 0, fillRawBlock(pair) / ENTRY_LENGTH);
                int length = COMPRESSOR.compress(codec.getPayload().byteArray(), 0, encodedLength, compressedBlock, 0);
                blocks.add(writeExtent(file, ByteBuffer.wrap(compressedBlock, 0, length)));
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
        List<ArchiveIndex.PageLocation> pages = new ArrayList<>();
        for (IndexPage page : content.indexBuilder()
                .buildPages(content.pairs().stream().map(this::takeBlocks).iterator())) {
            pages.add(new ArchiveIndex.PageLocation(
                    page.firstPairId(), writeExtent(file, page.content().duplicate())));
        }
        writeExtent(
                file,
                ArchiveIndex.encodeDirectory(
                        files, content.segmentId(), settings.blockEntryCount(), state, pages, position));
        flushBytes(file);
        file.truncate(position);
    }

    private IndexRow takeBlocks(ArchiveContent.PairEntries pair) {
        int blockEntryCount = settings.blockEntryCount();
        Extent[] extents = new Extent[(int) ((pair.row().getEntryCount() + blockEntryCount - 1) / blockEntryCount)];
        Arrays.setAll(extents, index -> blocks.remove());
        return pair.row().withBlocks(List.of(extents));
    }

    private void flushBytes(DiskFile file) throws IOException {
        if (pendingBytes.position() > 0) {
            file.write(pendingBytes.flip(), position - pendingBytes.limit());
            pendingBytes.clear();
        }
    }

    private Extent writeExtent(DiskFile file, ByteBuffer bytes) throws IOException {
        Extent extent = Extent.describeContent(position, bytes);
        if (bytes.remaining() > pendingBytes.remaining()) {
            flushBytes(file);
            file.write(bytes, position);
        } else {
            pendingBytes.put(bytes);
        }
        position += extent.length();
        return extent;
    }
}
