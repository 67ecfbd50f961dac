package io.beacon.journal;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.runtime.Disk;
import io.beacon.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32C;

/** The names of a replica's files, and the operations that all of them share. Usable from any thread. */
record JournalFiles(Disk disk, int memberIndex) {
    /** An archive file's content fails a check. */
    static final class DamageException extends IOException {
        private static final long serialVersionUID = 1;

        private final long segmentId;

        DamageException(long segmentId, String problem) {
            super(getArchivePath(segmentId) + ": " + problem);
            this.segmentId = segmentId;
        }

        long getSegmentId() {
            return segmentId;
        }
    }

    /** After a failed sync the written pages may be lost, although a second sync succeeds. It is never retried. */
    static final class SyncException extends IOException {
        private static final long serialVersionUID = 1;

        SyncException(IOException cause) {
            super("sync failed: " + cause.getMessage(), cause);
        }
    }

    static final int FORMAT_VERSION = 1;
    static final String WAL_DIRECTORY = "journal/wal";
    static final String SEGMENT_SUFFIX = ".wal";
    static final String ARCHIVE_SUFFIX = ".lz4";
    /** Exists from the discovery of an empty or damaged disk until the replica has caught up. */
    private static final String INCOMPLETE_MARKER_NAME = "incomplete";

    static final String INCOMPLETE_MARKER_PATH = WAL_DIRECTORY + "/" + INCOMPLETE_MARKER_NAME;
    private static final int FILES_PER_DIRECTORY = 1000;

    static String getSegmentPath(long segmentId) {
        return String.format(Locale.ROOT, "%s/%012d%s", WAL_DIRECTORY, segmentId, SEGMENT_SUFFIX);
    }

    static String getArchiveDirectory(long segmentId) {
        return String.format(Locale.ROOT, "journal/archive/%09d", segmentId / FILES_PER_DIRECTORY);
    }

    static String getArchivePath(long segmentId) {
        return String.format(Locale.ROOT, "%s/%012d%s", getArchiveDirectory(segmentId), segmentId, ARCHIVE_SUFFIX);
    }

    /** Returns the CRC-32C of a range, ignoring the buffer's position and limit. */
    static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.duplicate().limit(offset + length).position(offset));
        return (int) checksum.getValue();
    }

    static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
    }

    /** Returns length bytes from position, or fewer if the file ends. */
    static ByteBuffer readBytes(DiskFile file, long position, int length) throws IOException {
        ByteBuffer buffer = allocateBuffer(length);
        file.read(buffer, position);
        return buffer.flip();
    }

    static void syncFile(DiskFile file) throws SyncException {
        try {
            file.sync();
        } catch (IOException e) {
            throw new SyncException(e);
        }
    }

    /** Throws, which stops the node, if failure came from a sync. Any other operation may be retried. */
    static void stopOnSyncFailure(IOException failure) {
        if (failure instanceof SyncException) {
            throw new UncheckedIOException("the journal replica stops", failure);
        }
    }

    void syncDirectory(String directory) throws SyncException {
        try {
            disk.syncDirectory(directory);
        } catch (IOException e) {
            throw new SyncException(e);
        }
    }

    /** Stops the node rather than use or discard a file of another member or format version. */
    void requireCompatibleFile(String path, int version, int fileMemberIndex) {
        if (version != FORMAT_VERSION || fileMemberIndex != memberIndex) {
            throw new IllegalStateException(path + " has formatVersion=" + version + ", memberIndex=" + fileMemberIndex
                    + "; expected formatVersion=" + FORMAT_VERSION + ", memberIndex=" + memberIndex);
        }
    }

    boolean isMarkedIncomplete() throws IOException {
        return disk.listFiles(WAL_DIRECTORY).contains(INCOMPLETE_MARKER_NAME);
    }

    /** Opening a missing file would create it. */
    boolean hasArchive(long segmentId) throws IOException {
        String directory = getArchiveDirectory(segmentId);
        return disk.listFiles(directory).contains(getArchivePath(segmentId).substring(directory.length() + 1));
    }

    /** Returns the identifiers of the write-ahead log segments in ascending order. */
    List<Long> listSegmentIds() throws IOException {
        return listIds(WAL_DIRECTORY, SEGMENT_SUFFIX);
    }

    /** Returns the identifier of the newest archive file, or 0. The search starts at that of a recent segment. */
    long findNewestArchiveId(long recentSegmentId) throws IOException {
        long start = recentSegmentId - recentSegmentId % FILES_PER_DIRECTORY;
        while (!listIds(getArchiveDirectory(start + FILES_PER_DIRECTORY), ARCHIVE_SUFFIX)
                .isEmpty()) {
            start += FILES_PER_DIRECTORY;
        }
        for (; start >= 0; start -= FILES_PER_DIRECTORY) {
            List<Long> ids = listIds(getArchiveDirectory(start), ARCHIVE_SUFFIX);
            if (!ids.isEmpty()) {
                return ids.get(ids.size() - 1);
            }
        }
        return 0;
    }

    private List<Long> listIds(String directory, String suffix) throws IOException {
        List<Long> ids = new ArrayList<>();
        for (String name : disk.listFiles(directory)) {
            if (name.matches("\\d{12}\\" + suffix)) {
                ids.add(Long.parseLong(name.substring(0, name.length() - suffix.length())));
            }
        }
        return ids;
    }
}
