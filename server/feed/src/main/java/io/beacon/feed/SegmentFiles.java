package io.beacon.feed;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The names of segment files, and the index file of a closed segment (docs/formats/feed.md). Blocking. */
final class SegmentFiles {
    /** Bounds the size of an index, and of the in-memory index, when blocks are small. */
    static final int MAX_BLOCK_COUNT = 1 << 16;

    static final String DIRECTORY = "outcomes";
    private static final Pattern FILE_NAME = Pattern.compile("(\\d{12})\\.(segment|index)");
    /** The ASCII bytes "BFIX". */
    private static final int INDEX_MAGIC = 0x58494642;

    private static final int INDEX_VERSION = 1;
    private static final int INDEX_HEADER_LENGTH = 16;
    private static final int INDEX_RECORD_LENGTH = 24;

    private SegmentFiles() {}

    static String getSegmentPath(long segmentNumber) {
        return String.format(Locale.ROOT, "%s/%012d.segment", DIRECTORY, segmentNumber);
    }

    /** Returns, in ascending order, each number that has a segment file or an index file. */
    static List<Long> listSegments(Disk disk) throws IOException {
        return disk.listFiles(DIRECTORY).stream()
                .map(FILE_NAME::matcher)
                .filter(Matcher::matches)
                .map(matcher -> Long.parseLong(matcher.group(1)))
                .distinct()
                .toList();
    }

    static void deleteSegment(Disk disk, long segmentNumber) throws IOException {
        disk.deleteFile(getIndexPath(segmentNumber));
        disk.deleteFile(getSegmentPath(segmentNumber));
    }

    /** Returns the blocks of a segment from its index, or else those of its intact prefix. */
    static List<BlockLocation> readLocations(Disk disk, long segmentNumber) throws IOException {
        List<BlockLocation> indexed = readIndex(disk, segmentNumber);
        if (indexed != null) {
            return indexed;
        }
        List<BlockLocation> locations = new ArrayList<>();
        BlockCodec codec = new BlockCodec();
        try (DiskFile file = disk.openFile(getSegmentPath(segmentNumber))) {
            BlockLocation location = codec.readLocation(file, segmentNumber, 0);
            while (location != null) {
                locations.add(location);
                location = codec.readLocation(file, segmentNumber, location.position() + location.length());
            }
        }
        writeIndex(disk, segmentNumber, locations);
        return locations;
    }

    static void writeIndex(Disk disk, long segmentNumber, List<BlockLocation> locations) throws IOException {
        ByteBuffer index = ByteBuffer.allocate(getIndexLength(locations.size())).order(LITTLE_ENDIAN);
        index.putInt(INDEX_MAGIC).putInt(INDEX_VERSION).putLong(segmentNumber);
        for (BlockLocation location : locations) {
            index.putInt(location.pairId()).putLong(location.firstSequence()).putInt(location.outcomeCount());
            index.putInt(location.position()).putInt(location.length());
        }
        index.putInt(computeChecksum(index.array(), index.position()));
        try (DiskFile file = disk.openFile(getIndexPath(segmentNumber))) {
            file.truncate(0);
            file.write(index.flip(), 0);
            file.sync();
        }
    }

    private static @Nullable List<BlockLocation> readIndex(Disk disk, long segmentNumber) throws IOException {
        ByteBuffer index;
        try (DiskFile file = disk.openFile(getIndexPath(segmentNumber))) {
            index = ByteBuffer.allocate((int) Math.min(file.getSize(), getIndexLength(MAX_BLOCK_COUNT)));
            file.read(index, 0);
        }
        int checksumOffset = index.order(LITTLE_ENDIAN).flip().limit() - Integer.BYTES;
        if (checksumOffset < INDEX_HEADER_LENGTH
                || index.getInt(checksumOffset) != computeChecksum(index.array(), checksumOffset)
                || index.getInt() != INDEX_MAGIC
                || index.getInt() != INDEX_VERSION
                || index.getLong() != segmentNumber) {
            return null;
        }
        List<BlockLocation> locations = new ArrayList<>();
        while (index.remaining() > INDEX_RECORD_LENGTH) {
            locations.add(new BlockLocation(
                    index.getInt(), index.getLong(), index.getInt(), segmentNumber, index.getInt(), index.getInt()));
        }
        return locations;
    }

    private static String getIndexPath(long segmentNumber) {
        return String.format(Locale.ROOT, "%s/%012d.index", DIRECTORY, segmentNumber);
    }

    private static int getIndexLength(int blockCount) {
        return INDEX_HEADER_LENGTH + blockCount * INDEX_RECORD_LENGTH + Integer.BYTES;
    }

    private static int computeChecksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
