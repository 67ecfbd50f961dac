package io.beacon.journal.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/**
 * Makes a segment name its cluster in its salt. The directory's marker does not reveal segments that were copied into it without
 * their own marker, as `cp other/wal/* wal/` does.
 */
final class SegmentSalts {
    /** Is not empty once every segment that is not archived has such a salt, and no release that writes other salts can run. */
    private static final String MARKER_PATH = JournalFiles.WAL_DIRECTORY + "/.named-segments";

    private SegmentSalts() {}

    /** Keeps the high half of randomBits. The result is never 0. */
    static long createSalt(String clusterId, long randomBits) {
        int highBits = (int) (randomBits >>> Integer.SIZE);
        CRC32C checksum = new CRC32C();
        checksum.update((clusterId + HexFormat.of().toHexDigits(highBits)).getBytes(US_ASCII));
        return (long) highBits << Integer.SIZE | checksum.getValue() | 1;
    }

    static void requireOwnSegment(JournalFiles files, String path, long salt) throws IOException {
        if (!files.clusterId().equals(ClusterIdentity.NONE)
                && salt != createSalt(files.clusterId(), salt)
                && hasMarker(files)) {
            throw new IllegalStateException(
                    "the segment does not name this cluster, and may be the data of another cluster: path=" + path
                            + ", expectedClusterId=" + files.clusterId()
                            + "; copy a replica's directory only as a whole, with its hidden files");
        }
    }

    static void writeMarker(JournalFiles files) throws IOException {
        try (DiskFile marker = files.disk().openFile(MARKER_PATH)) {
            if (marker.getSize() == 0) {
                marker.write(ByteBuffer.allocate(1), 0);
                marker.sync();
                files.syncDirectory(JournalFiles.WAL_DIRECTORY);
            }
        }
    }

    /** A disk does not list hidden files, and creates the file that it opens. */
    private static boolean hasMarker(JournalFiles files) throws IOException {
        try (DiskFile marker = files.disk().openFile(MARKER_PATH)) {
            return marker.getSize() > 0;
        }
    }
}
