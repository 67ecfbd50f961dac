package io.beacon.journal;

import io.beacon.journal.JournalFiles.DamageException;
import io.beacon.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The table of contents of an archive file, stored before the file's fixed footer.
 *
 * @param blockEntryCount entries in each block of a pair except its last
 * @param state the location of the state records, which are empty in a repaired file
 */
record ArchiveIndex(long segmentId, int blockEntryCount, Extent state, Map<Integer, PairBlocks> pairs) {
    /** A checksummed range of the file. */
    record Extent(long position, int length, int checksum) {
        private static final int ENCODED_LENGTH = 16;

        /** Describes the remaining bytes of content, stored at position. */
        static Extent describeContent(long position, ByteBuffer content) {
            int length = content.remaining();
            return new Extent(position, length, JournalFiles.computeChecksum(content, content.position(), length));
        }

        private static Extent decodeExtent(ByteBuffer source) {
            return new Extent(source.getLong(), source.getInt(), source.getInt());
        }

        private void encodeExtent(ByteBuffer target) {
            target.putLong(position).putInt(length).putInt(checksum);
        }

        /** Reads the range to the start of destination and verifies it. */
        ByteBuffer readContent(DiskFile file, long segmentId, ByteBuffer destination) throws IOException {
            if (file.read(destination.clear().limit(length), position) != length
                    || JournalFiles.computeChecksum(destination, 0, length) != checksum) {
                throw new DamageException(segmentId, "checksum mismatch, offset=" + position);
            }
            return destination.flip();
        }
    }

    record PairBlocks(long firstSequence, long lastSequence, List<Extent> blocks) {}

    /** "BJAR" in file order. */
    private static final int MAGIC = 0x52414A42;

    private static final int FOOTER_LENGTH = 40;
    private static final int FOOTER_CHECKSUM_OFFSET = 36;
    private static final int PAIR_HEADER_LENGTH = 24;

    static ArchiveIndex readIndex(JournalFiles files, DiskFile file, long segmentId) throws IOException {
        String path = JournalFiles.getArchivePath(segmentId);
        ByteBuffer footer = JournalFiles.readBytes(file, Math.max(0, file.getSize() - FOOTER_LENGTH), FOOTER_LENGTH);
        if (footer.limit() < FOOTER_LENGTH
                || footer.getInt() != MAGIC
                || footer.getInt(FOOTER_CHECKSUM_OFFSET)
                        != JournalFiles.computeChecksum(footer, 0, FOOTER_CHECKSUM_OFFSET)) {
            throw new DamageException(segmentId, "missing or invalid footer");
        }
        files.requireCompatibleFile(path, footer.getInt(), footer.getInt());
        if (footer.getLong() != segmentId) {
            throw new DamageException(segmentId, "the footer names another segment");
        }
        Extent extent = Extent.decodeExtent(footer);
        ByteBuffer index = extent.readContent(file, segmentId, JournalFiles.allocateBuffer(extent.length()));
        int blockEntryCount = index.getInt();
        Extent state = Extent.decodeExtent(index);
        Map<Integer, PairBlocks> pairs = new LinkedHashMap<>();
        while (index.hasRemaining()) {
            int pairId = index.getInt();
            PairBlocks pair = new PairBlocks(index.getLong(), index.getLong(), new ArrayList<>());
            for (int remaining = index.getInt(); remaining > 0; remaining--) {
                pair.blocks().add(Extent.decodeExtent(index));
            }
            pairs.put(pairId, pair);
        }
        return new ArchiveIndex(segmentId, blockEntryCount, state, pairs);
    }

    /** Returns the pair's range in this file. A pair that did not exist yet has the empty range from 1 to 0. */
    PairBlocks getPair(int pairId) {
        return pairs.getOrDefault(pairId, new PairBlocks(1, 0, List.of()));
    }

    /** Returns the index and the footer, to be written at position. */
    ByteBuffer encodeIndex(int memberIndex, long position) {
        int length = Integer.BYTES + Extent.ENCODED_LENGTH;
        for (PairBlocks pair : pairs.values()) {
            length += PAIR_HEADER_LENGTH + pair.blocks().size() * Extent.ENCODED_LENGTH;
        }
        ByteBuffer target = JournalFiles.allocateBuffer(length + FOOTER_LENGTH).putInt(blockEntryCount);
        state.encodeExtent(target);
        pairs.forEach((pairId, pair) -> {
            target.putInt(pairId).putLong(pair.firstSequence()).putLong(pair.lastSequence());
            target.putInt(pair.blocks().size());
            pair.blocks().forEach(block -> block.encodeExtent(target));
        });
        int footerOffset = target.position();
        target.putInt(MAGIC)
                .putInt(JournalFiles.FORMAT_VERSION)
                .putInt(memberIndex)
                .putLong(segmentId);
        Extent.describeContent(position, target.slice(0, length)).encodeExtent(target);
        return target.putInt(JournalFiles.computeChecksum(target, footerOffset, FOOTER_CHECKSUM_OFFSET))
                .flip();
    }
}
