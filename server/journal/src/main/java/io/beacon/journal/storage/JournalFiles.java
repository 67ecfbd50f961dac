package io.beacon.journal.storage;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.archive.OffloadedChecksums;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The names of a replica's files, and the operations that all of them share. Usable from any thread.
 *
 * @param offloadedId the archive files up to this one are in OFFLOAD_DIRECTORY
 * @param clusterId the cluster that the segments must name, or NONE
 */
public record JournalFiles(Disk disk, int memberIndex, AtomicLong offloadedId, String clusterId) {
    public JournalFiles(Disk disk, int memberIndex, AtomicLong offloadedId) {
        this(disk, memberIndex, offloadedId, ClusterIdentity.NONE);
    }

    public interface ArchiveRead<T> {
        T readFile(DiskFile file) throws IOException;
    }

    /** An archive file's content fails a check or, if there is a cause, cannot be read. */
    public static final class DamageException extends IOException {
        private static final long serialVersionUID = 1;

        private final long segmentId;

        public DamageException(long segmentId, String problem) {
            this(segmentId, problem, null);
        }

        DamageException(long segmentId, String problem, @Nullable IOException cause) {
            super(getArchivePath(segmentId) + ": " + problem, cause);
            this.segmentId = segmentId;
        }

        public long getSegmentId() {
            return segmentId;
        }
    }

    /** After a failed sync the written pages may be lost, although a second sync succeeds. It is never retried. */
    public static final class SyncException extends IOException {
        private static final long serialVersionUID = 1;

        SyncException(IOException cause) {
            super("sync failed: " + cause.getMessage(), cause);
        }
    }

    public static final String WAL_DIRECTORY = "journal/wal";
    public static final String ARCHIVE_DIRECTORY = "journal/archive";
    public static final String OFFLOAD_DIRECTORY = "journal/offloaded";
    public static final String SEGMENT_SUFFIX = ".wal";
    public static final String ARCHIVE_SUFFIX = ".lz4";
    /** Exists from the discovery of an empty or damaged disk until the replica has caught up. */
    public static final String INCOMPLETE_MARKER_PATH = WAL_DIRECTORY + "/incomplete";
    /** Exists while a restore writes the files. */
    public static final String RESTORING_MARKER_PATH = WAL_DIRECTORY + "/restoring";
    /** Replaces that marker until the replica first votes. */
    public static final String RESTORED_MARKER_PATH = WAL_DIRECTORY + "/restored";

    private static final String GAP_SUFFIX = ".gap";
    private static final int ID_DIGIT_COUNT = 12;
    private static final int DIRECTORY_DIGIT_COUNT = 9;
    private static final Pattern ID_NAME = Pattern.compile("\\d{12}\\.\\w+");
    public static final int FILES_PER_DIRECTORY = 1000;

    public JournalFiles(Disk disk, int memberIndex) {
        this(disk, memberIndex, new AtomicLong());
    }

    public static String getSegmentPath(long segmentId) {
        return WAL_DIRECTORY + formatName(segmentId, ID_DIGIT_COUNT) + SEGMENT_SUFFIX;
    }

    /** Returns the path of an archive file that is not offloaded. */
    public static String getArchivePath(long segmentId) {
        return getArchivePath(ARCHIVE_DIRECTORY, segmentId);
    }

    public static String getArchivePath(String root, long segmentId) {
        return getArchiveDirectory(root, segmentId) + formatName(segmentId, ID_DIGIT_COUNT) + ARCHIVE_SUFFIX;
    }

    public static String getArchiveDirectory(String root, long segmentId) {
        return root + formatName(segmentId / FILES_PER_DIRECTORY, DIRECTORY_DIGIT_COUNT);
    }

    /** String.format would take a third of the time of a small archive read. */
    private static String formatName(long number, int digitCount) {
        String digits = Long.toString(number);
        return "/" + "0".repeat(Math.max(0, digitCount - digits.length())) + digits;
    }

    public String locateArchive(long segmentId) {
        return getArchivePath(locateRoot(segmentId), segmentId);
    }

    public String locateDirectory(long segmentId) {
        return getArchiveDirectory(locateRoot(segmentId), segmentId);
    }

    public boolean isOffloaded(long segmentId) {
        return segmentId <= offloadedId.get();
    }

    private String locateRoot(long segmentId) {
        return isOffloaded(segmentId) ? OFFLOAD_DIRECTORY : ARCHIVE_DIRECTORY;
    }

    /** Returns the CRC-32C of a range, ignoring the buffer's position and limit. */
    public static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.duplicate().limit(offset + length).position(offset));
        return (int) checksum.getValue();
    }

    public static ByteBuffer allocateBuffer(int capacity) {
        return ByteBuffer.allocate(capacity).order(LITTLE_ENDIAN);
    }

    /** Returns length bytes from position, or fewer if the file ends. */
    public static ByteBuffer readBytes(DiskFile file, long position, int length) throws IOException {
        ByteBuffer buffer = allocateBuffer(length);
        file.read(buffer, position);
        return buffer.flip();
    }

    public static void syncFile(DiskFile file) throws SyncException {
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

    public void syncDirectory(String directory) throws SyncException {
        try {
            disk.syncDirectory(directory);
        } catch (IOException e) {
            throw new SyncException(e);
        }
    }

    /** Stops the node rather than use or discard a file of another member or format version. */
    public void requireCompatibleFile(String path, int version, int maxVersion, int fileMemberIndex) {
        if (version < 1 || version > maxVersion || fileMemberIndex != memberIndex) {
            throw new IllegalStateException(path + " has formatVersion=" + version + ", memberIndex=" + fileMemberIndex
                    + "; expected formatVersion=" + maxVersion + " or lower, memberIndex=" + memberIndex);
        }
    }

    /** Opens an archive file for one read, and attributes any I/O error to that file. */
    public <T> T readArchive(long segmentId, ArchiveRead<T> read) throws DamageException {
        try (DiskFile file = disk.openFile(locateArchive(segmentId))) {
            return read.readFile(file);
        } catch (DamageException e) {
            throw e;
        } catch (IOException e) {
            throw new DamageException(segmentId, e.toString(), e);
        }
    }

    public ByteBuffer readWholeArchive(long segmentId) throws DamageException {
        return readArchive(segmentId, file -> readBytes(file, 0, Math.toIntExact(file.getSize())));
    }

    /** Deletes a file whose write failed, if the disk permits. */
    public void discardFile(String path, IOException failure) {
        try {
            disk.deleteFile(path);
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
    }

    /** Records a gap before the file at its end is written. No directory stays empty, as that ends a search. */
    public void markGap(ArchiveRange.Gap gap) throws IOException {
        for (long id = gap.firstId();
                id / FILES_PER_DIRECTORY < gap.endId() / FILES_PER_DIRECTORY;
                id += FILES_PER_DIRECTORY) {
            disk.openFile(locateDirectory(id) + "/reserved").close();
            syncDirectory(locateDirectory(id));
        }
        disk.openFile(getGapMarkerPath(gap.endId())).close();
        syncDirectory(WAL_DIRECTORY);
    }

    /** Returns the gaps that remain. A gap is filled from its start. */
    public ArchiveRange readArchiveRange(long newestId) throws IOException {
        List<ArchiveRange.Gap> gaps = new ArrayList<>();
        for (long endId : listIds(WAL_DIRECTORY, GAP_SUFFIX)) {
            long firstId = findArchiveIdBefore(endId) + 1;
            if (firstId < endId && endId <= newestId) {
                gaps.add(new ArchiveRange.Gap(firstId, endId));
            }
        }
        return new ArchiveRange(newestId, gaps);
    }

    void deleteUnusedGapMarkers(ArchiveRange range) throws IOException {
        for (long endId : listIds(WAL_DIRECTORY, GAP_SUFFIX)) {
            if (range.skipGap(endId - 1) != endId) {
                disk.deleteFile(getGapMarkerPath(endId));
            }
        }
    }

    boolean isMarkedIncomplete() throws IOException {
        return hasMarker(INCOMPLETE_MARKER_PATH);
    }

    /** markerPath is in WAL_DIRECTORY. */
    public boolean hasMarker(String markerPath) throws IOException {
        return disk.listFiles(WAL_DIRECTORY).contains(markerPath.substring(WAL_DIRECTORY.length() + 1));
    }

    /** Durably creates the empty file markerPath in WAL_DIRECTORY. */
    public void createMarker(String markerPath) throws IOException {
        disk.openFile(markerPath).close();
        syncDirectory(WAL_DIRECTORY);
    }

    public void writeVerifiedArchive(long segmentId, ByteBuffer content) throws IOException {
        writeFile(locateArchive(segmentId), content);
        syncDirectory(locateDirectory(segmentId));
        if (isOffloaded(segmentId)) {
            OffloadedChecksums.recordOriginal(this, segmentId, locateArchive(segmentId));
        }
        new ArchiveReader(this).verifyFile(segmentId);
    }

    /** Frees the name of an archive file, and keeps its content. footerChecksum makes the new name unique. */
    public void renameReplacedArchive(long segmentId, int footerChecksum) throws IOException {
        String path = locateArchive(segmentId);
        disk.renameFile(path, path + "." + Integer.toHexString(footerChecksum) + ".replaced");
        disk.syncDirectory(locateDirectory(segmentId));
    }

    /** Replaces path atomically. Does not sync the directory. */
    public void writeFile(String path, ByteBuffer content) throws IOException {
        try (DiskFile file = disk.openFile(path + ".tmp")) {
            file.truncate(0);
            file.write(content, 0);
            file.sync();
        }
        disk.renameFile(path + ".tmp", path);
    }

    /** Opening a missing file would create it. */
    public boolean hasArchive(long segmentId) throws IOException {
        return listArchiveIds(segmentId).contains(segmentId);
    }

    /** Returns the identifiers of the write-ahead log segments in ascending order. */
    public List<Long> listSegmentIds() throws IOException {
        return listIds(WAL_DIRECTORY, SEGMENT_SUFFIX);
    }

    /** Returns the identifier of the newest archive file, or 0. The search starts at that of a recent segment. */
    public long findNewestArchiveId(long recentSegmentId) throws IOException {
        long start = Math.max(recentSegmentId, offloadedId.get()) / FILES_PER_DIRECTORY * FILES_PER_DIRECTORY;
        while (!disk.listFiles(locateDirectory(start + FILES_PER_DIRECTORY)).isEmpty()) {
            start += FILES_PER_DIRECTORY;
        }
        return findArchiveIdBefore(start + FILES_PER_DIRECTORY);
    }

    /** Returns the identifiers of the archive files in the directory of segmentId. */
    public List<Long> listArchiveIds(long segmentId) throws IOException {
        long lastOffloadedId = offloadedId.get();
        List<Long> ids = new ArrayList<>();
        if (lastOffloadedId >= Math.max(1, segmentId - segmentId % FILES_PER_DIRECTORY)) {
            ids.addAll(listIds(getArchiveDirectory(OFFLOAD_DIRECTORY, segmentId), ARCHIVE_SUFFIX));
            ids.removeIf(id -> id > lastOffloadedId);
        }
        listIds(getArchiveDirectory(ARCHIVE_DIRECTORY, segmentId), ARCHIVE_SUFFIX).stream()
                .filter(id -> id > lastOffloadedId)
                .forEach(ids::add);
        return ids;
    }

    /** Returns the highest identifier of an archive file below endId, or 0. */
    public long findArchiveIdBefore(long endId) throws IOException {
        for (long start = endId - 1; start >= 0; start -= FILES_PER_DIRECTORY) {
            long highestId =
                    listArchiveIds(start).stream().filter(id -> id < endId).reduce(0L, Math::max);
            if (highestId > 0) {
                return highestId;
            }
        }
        return 0;
    }

    private static String getGapMarkerPath(long endId) {
        return WAL_DIRECTORY + formatName(endId, ID_DIGIT_COUNT) + GAP_SUFFIX;
    }

    public List<Long> listIds(String directory, String suffix) throws IOException {
        List<Long> ids = new ArrayList<>();
        for (String name : disk.listFiles(directory)) {
            if (name.endsWith(suffix) && ID_NAME.matcher(name).matches()) {
                ids.add(Long.parseLong(name.substring(0, name.length() - suffix.length())));
            }
        }
        return ids;
    }
}
