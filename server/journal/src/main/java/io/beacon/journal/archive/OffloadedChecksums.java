package io.beacon.journal.archive;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Ties each offloaded file to this replica's disk, which lists its footer's checksum. An offload volume can be exchanged separately, and
 * one of another history has valid files under the same names. docs/formats/journal.md has the layout. Blocking.
 */
public final class OffloadedChecksums {
    /** A volume that was absent during a rewrite still has the original file. */
    private record Checksums(int original, int rewritten) {}

    private static final String LIST_PATH = JournalFiles.WAL_DIRECTORY + "/offloaded-checksums";
    private static final int CHECKED_LENGTH = 2 * Integer.BYTES;
    private static final int RECORD_LENGTH = 16;

    private OffloadedChecksums() {}

    /** Lists the file at path, which is about to be offloaded or restored under segmentId. */
    public static void recordOriginal(JournalFiles files, long segmentId, String path) throws IOException {
        try (DiskFile file = files.disk().openFile(path)) {
            int checksum = ArchiveIndex.readFooterChecksum(file, segmentId);
            writeRecord(files, segmentId, new Checksums(checksum, checksum));
        }
    }

    /** Lists a file before it replaces an offloaded one. */
    static void recordRewrite(JournalFiles files, long segmentId, DiskFile file) throws IOException {
        recordRewrite(files, segmentId, ArchiveIndex.readFooterChecksum(file, segmentId));
    }

    static void recordRewrite(JournalFiles files, long segmentId, int checksum) throws IOException {
        Checksums listed = readRecord(files, segmentId);
        writeRecord(files, segmentId, new Checksums(listed == null ? checksum : listed.original(), checksum));
    }

    /** Lists a file that release 0.4.0 or earlier has offloaded, or whose record is damaged. */
    static void recordIfUnlisted(JournalFiles files, long segmentId) throws IOException {
        try {
            if (readRecord(files, segmentId) == null && files.hasArchive(segmentId)) {
                recordOriginal(files, segmentId, files.locateArchive(segmentId));
            }
        } catch (DamageException e) {
            return; // Its rewrite lists it.
        }
    }

    /** Returns false if the file is offloaded, and listed with other checksums. */
    static boolean isAccepted(JournalFiles files, long segmentId, int footerChecksum) throws IOException {
        Checksums listed = files.isOffloaded(segmentId) ? readRecord(files, segmentId) : null;
        return listed == null || listed.original() == footerChecksum || listed.rewritten() == footerChecksum;
    }

    /** Returns whether the offload directory has a file with an intact footer that this replica's disk did not put there. */
    static boolean isForeignFile(JournalFiles files, long segmentId) throws IOException {
        if (!files.isOffloaded(segmentId) || !files.hasArchive(segmentId)) {
            return false;
        }
        int footerChecksum;
        try {
            footerChecksum = files.readArchive(segmentId, file -> ArchiveIndex.readFooterChecksum(file, segmentId));
        } catch (DamageException e) {
            return false;
        }
        return !isAccepted(files, segmentId, footerChecksum);
    }

    static String describeForeignFile(JournalFiles files, long segmentId) {
        return files.locateArchive(segmentId)
                + " is of another disk or history; mount this replica's volume, or move the"
                + " numbered directories off this one to copy their files from the peers";
    }

    private static @Nullable Checksums readRecord(JournalFiles files, long segmentId) throws IOException {
        if (!files.hasMarker(LIST_PATH)) {
            return null;
        }
        try (DiskFile list = files.disk().openFile(LIST_PATH)) {
            ByteBuffer bytes = JournalFiles.readBytes(list, segmentId * RECORD_LENGTH, RECORD_LENGTH);
            boolean intact = bytes.limit() == RECORD_LENGTH
                    && bytes.getInt(CHECKED_LENGTH) == JournalFiles.computeChecksum(bytes, 0, CHECKED_LENGTH);
            return intact ? new Checksums(bytes.getInt(), bytes.getInt()) : null;
        }
    }

    private static void writeRecord(JournalFiles files, long segmentId, Checksums checksums) throws IOException {
        ByteBuffer bytes = JournalFiles.allocateBuffer(RECORD_LENGTH)
                .putInt(checksums.original())
                .putInt(checksums.rewritten());
        bytes.putInt(JournalFiles.computeChecksum(bytes, 0, CHECKED_LENGTH));
        try (DiskFile list = files.disk().openFile(LIST_PATH)) {
            list.write(bytes.clear(), segmentId * RECORD_LENGTH);
            JournalFiles.syncFile(list);
        }
        files.syncDirectory(JournalFiles.WAL_DIRECTORY);
    }
}
