package io.beacon.journal.archive;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The index of one archive file. It holds the directory of the index pages, and reads them on demand. One worker uses it.
 */
public final class ArchiveIndex {
    record PageLocation(int firstPairId, Extent extent) {}

    /** "BJAR" in file order. */
    private static final int MAGIC = 0x52414A42;

    private static final int FORMAT_VERSION = 3;
    private static final int FOOTER_LENGTH = 40;
    private static final int FOOTER_MEMBER_INDEX_OFFSET = 8;
    private static final int FOOTER_DIRECTORY_OFFSET = 20;
    private static final int FOOTER_CHECKSUM_OFFSET = 36;
    private static final int MAX_LABEL_LENGTH = ClusterIdentity.ID_LENGTH + Integer.BYTES;
    private static final int HEAP_BYTES_PER_PAGE = 128;
    private static final int FIXED_HEAP_BYTES = 512;

    private final long segmentId;
    private final int version;
    private final String clusterId;
    private final int blockEntryCount;
    private final Extent state;
    private final List<Extent> pageExtents = new ArrayList<>();
    private final int[] firstPairIds;

    /** The whole index of a version 1 file, which has no pages on disk. */
    private final List<IndexPage> convertedPages;

    private ArchiveIndex(long segmentId, int version, String clusterId, ByteBuffer directory) {
        this.clusterId = clusterId;
        this.segmentId = segmentId;
        this.version = version;
        blockEntryCount = directory.getInt();
        state = Extent.decodeExtent(directory);
        if (version == 1) {
            convertedPages = convertVersion1Rows(directory);
            firstPairIds =
                    convertedPages.stream().mapToInt(IndexPage::firstPairId).toArray();
        } else {
            convertedPages = List.of();
            firstPairIds = new int[directory.remaining() / (Integer.BYTES + Extent.ENCODED_LENGTH)];
            for (int index = 0; index < firstPairIds.length; index++) {
                firstPairIds[index] = directory.getInt();
                pageExtents.add(Extent.decodeExtent(directory));
            }
        }
    }

    static ArchiveIndex readIndex(JournalFiles files, DiskFile file, long segmentId, boolean permitsUnlisted)
            throws IOException {
        ByteBuffer footer = readFooter(file, segmentId);
        int version = footer.getInt();
        files.requireCompatibleFile(JournalFiles.getArchivePath(segmentId), version, FORMAT_VERSION, footer.getInt());
        if (footer.getLong() != segmentId) {
            throw new DamageException(segmentId, "the footer names another segment");
        }
        Extent directory = Extent.decodeExtent(footer);
        long labelLength = file.getSize() - FOOTER_LENGTH - directory.getEndPosition();
        if (labelLength < 0 || labelLength > MAX_LABEL_LENGTH) {
            throw new DamageException(segmentId, "invalid labelLength=" + labelLength);
        }
        String clusterId = ArchiveOrigin.decodeLabel(
                JournalFiles.readBytes(file, directory.getEndPosition(), (int) labelLength), segmentId);
        ArchiveOrigin.requireClusterId(files.locateArchive(segmentId), clusterId, files.clusterId());
        if (!permitsUnlisted
                && !OffloadedChecksums.isAccepted(files, segmentId, footer.getInt(FOOTER_CHECKSUM_OFFSET))) {
            throw new DamageException(segmentId, OffloadedChecksums.describeForeignFile(files, segmentId));
        }
        if (labelLength == 0) {
            ArchiveOrigin.verifyUnnamedFile(files, segmentId, footer.getInt(FOOTER_CHECKSUM_OFFSET));
        }
        return new ArchiveIndex(segmentId, version, clusterId, directory.readContent(file, segmentId));
    }

    /** The footer's checksum depends on those of all other parts, so it identifies the file's content. */
    static int readFooterChecksum(DiskFile file, long segmentId) throws IOException {
        return readFooter(file, segmentId).getInt(FOOTER_CHECKSUM_OFFSET);
    }

    /** Returns the directory, the label and the footer, to be written at position. */
    static ByteBuffer encodeDirectory(
            JournalFiles files,
            long segmentId,
            int blockEntryCount,
            Extent state,
            List<PageLocation> pages,
            long position) {
        int length = (pages.size() + 1) * (Integer.BYTES + Extent.ENCODED_LENGTH);
        ByteBuffer target = JournalFiles.allocateBuffer(length + MAX_LABEL_LENGTH + FOOTER_LENGTH)
                .putInt(blockEntryCount);
        state.encodeExtent(target);
        pages.forEach(page -> page.extent().encodeExtent(target.putInt(page.firstPairId())));
        int footerOffset =
                target.put(ArchiveOrigin.encodeLabel(files.clusterId())).position();
        target.putInt(MAGIC).putInt(FORMAT_VERSION).putInt(files.memberIndex()).putLong(segmentId);
        Extent.describeContent(position, target.slice(0, length)).encodeExtent(target);
        return target.putInt(JournalFiles.computeChecksum(target, footerOffset, FOOTER_CHECKSUM_OFFSET))
                .flip();
    }

    /** Returns a copy of a whole file of sourceClusterId that belongs to the member and the cluster of target. */
    public static ByteBuffer convertFile(byte[] file, long segmentId, String sourceClusterId, JournalFiles target)
            throws DamageException {
        int footerOffset = Math.max(0, file.length - FOOTER_LENGTH);
        ByteBuffer footer = ByteBuffer.wrap(Arrays.copyOfRange(file, footerOffset, file.length))
                .order(ByteOrder.LITTLE_ENDIAN);
        verifyFooter(footer, segmentId);
        int labelOffset = (int) Math.min(
                footerOffset,
                Extent.decodeExtent(footer.position(FOOTER_DIRECTORY_OFFSET)).getEndPosition());
        String clusterId = ArchiveOrigin.decodeLabel(
                ByteBuffer.wrap(file).slice(labelOffset, footerOffset - labelOffset), segmentId);
        ArchiveOrigin.requireClusterId(JournalFiles.getArchivePath(segmentId), clusterId, sourceClusterId);
        footer.putInt(FOOTER_MEMBER_INDEX_OFFSET, target.memberIndex());
        footer.putInt(FOOTER_CHECKSUM_OFFSET, JournalFiles.computeChecksum(footer, 0, FOOTER_CHECKSUM_OFFSET));
        return ByteBuffer.allocate(file.length + MAX_LABEL_LENGTH)
                .put(file, 0, labelOffset)
                .put(ArchiveOrigin.encodeLabel(target.clusterId()))
                .put(footer.clear())
                .flip();
    }

    private static ByteBuffer readFooter(DiskFile file, long segmentId) throws IOException {
        ByteBuffer footer = JournalFiles.readBytes(file, Math.max(0, file.getSize() - FOOTER_LENGTH), FOOTER_LENGTH);
        verifyFooter(footer, segmentId);
        return footer;
    }

    /** Advances the position of footer past the magic number. */
    private static void verifyFooter(ByteBuffer footer, long segmentId) throws DamageException {
        if (footer.limit() < FOOTER_LENGTH
                || footer.getInt() != MAGIC
                || footer.getInt(FOOTER_CHECKSUM_OFFSET)
                        != JournalFiles.computeChecksum(footer, 0, FOOTER_CHECKSUM_OFFSET)) {
            throw new DamageException(segmentId, "missing or invalid footer");
        }
    }

    /** Returns the entries in each block of a log except its last. */
    int getBlockEntryCount() {
        return blockEntryCount;
    }

    /** Returns the location of the state records, which are empty in a file that was copied from the peers. */
    Extent getState() {
        return state;
    }

    /** Version 1 has entries of fixed length in its blocks, and the promises and epochs in its state records. */
    boolean isVersion1() {
        return version == 1;
    }

    String getClusterId() {
        return clusterId;
    }

    int getPageCount() {
        return firstPairIds.length;
    }

    long estimateHeapBytes() {
        return (long) HEAP_BYTES_PER_PAGE * firstPairIds.length
                + FIXED_HEAP_BYTES
                + convertedPages.stream()
                        .mapToLong(page -> page.content().capacity())
                        .sum();
    }

    IndexPage readPage(JournalFiles files, int pageIndex) throws DamageException {
        if (version == 1) {
            return convertedPages.get(pageIndex);
        }
        ByteBuffer content =
                files.readArchive(segmentId, file -> pageExtents.get(pageIndex).readContent(file, segmentId));
        return new IndexPage(firstPairIds[pageIndex], content, true);
    }

    /** Returns the only page that can have the log's row, or -1. */
    int findPageIndex(int pairId) {
        int position = Arrays.binarySearch(firstPairIds, pairId);
        return position >= 0 ? position : -position - 2;
    }

    private static List<IndexPage> convertVersion1Rows(ByteBuffer source) {
        List<IndexRow> rows = new ArrayList<>();
        while (source.hasRemaining()) {
            rows.add(IndexRow.createWithoutState(
                    source.getInt(), source.getLong(), source.getLong(), Extent.decodeExtents(source)));
        }
        rows.sort(Comparator.comparingInt(IndexRow::pairId));
        return new IndexBuilder().buildPages(rows.iterator());
    }
}
