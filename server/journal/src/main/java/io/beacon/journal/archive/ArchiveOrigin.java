package io.beacon.journal.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Ties each archive file to its cluster. A file names the cluster in a label before its footer. The files of earlier releases have no
 * label, so the replica lists their footers' checksums, and accepts no other unnamed file in their place.
 */
public final class ArchiveOrigin {
    /** Has the int32 checksum of file segmentId at offset 4 * segmentId. It is empty until the files are listed. */
    private static final String FINAL_LIST_PATH = JournalFiles.WAL_DIRECTORY + "/.unnamed-archives";

    /** Release 0.5.0 wrote it at feature level 1, in the same layout. It permits any later file, which release 0.3.0 may have written. */
    private static final String OPEN_LIST_PATH = JournalFiles.WAL_DIRECTORY + "/.known-archives";

    /** The file was missing or unreadable when the list was written, for example on a volume that was not mounted. */
    private static final int UNKNOWN_CHECKSUM = 0;

    private ArchiveOrigin() {}

    /** The label of {@link ClusterIdentity#NONE} is empty. */
    static ByteBuffer encodeLabel(String clusterId) {
        ByteBuffer label = JournalFiles.allocateBuffer(clusterId.length() + Integer.BYTES);
        if (!clusterId.equals(ClusterIdentity.NONE)) {
            label.put(clusterId.getBytes(US_ASCII)).putInt(JournalFiles.computeChecksum(label, 0, clusterId.length()));
        }
        return label.flip();
    }

    /** Returns the clusterId in label. */
    static String decodeLabel(ByteBuffer label, long segmentId) throws DamageException {
        String clusterId = US_ASCII.decode(label.slice(0, Math.max(0, label.limit() - Integer.BYTES)))
                .toString();
        if (!encodeLabel(clusterId).equals(label)) {
            throw new DamageException(segmentId, "invalid cluster label");
        }
        return clusterId;
    }

    /** Stops the node rather than use or overwrite the file of another cluster. */
    static void requireClusterId(String path, String clusterId, String expectedId) {
        if (!clusterId.equals(ClusterIdentity.NONE)
                && !expectedId.equals(ClusterIdentity.NONE)
                && !clusterId.equals(expectedId)) {
            throw new IllegalStateException("the archive file is the data of another cluster; move it away: path="
                    + path + ", clusterId=" + clusterId + ", expectedClusterId=" + expectedId);
        }
    }

    static void verifyUnnamedFile(JournalFiles files, long segmentId, int footerChecksum) throws IOException {
        if (files.clusterId().equals(ClusterIdentity.NONE)) {
            return;
        }
        boolean isFinal = hasFinalList(files);
        try (DiskFile list = files.disk().openFile(isFinal ? FINAL_LIST_PATH : OPEN_LIST_PATH)) {
            ByteBuffer listed = JournalFiles.readBytes(list, segmentId * Integer.BYTES, Integer.BYTES);
            boolean isOwn = listed.limit() == Integer.BYTES
                    ? listed.getInt(0) == footerChecksum || listed.getInt(0) == UNKNOWN_CHECKSUM
                    : !isFinal;
            if (!isOwn) {
                throw new DamageException(segmentId, "it names no cluster, and this replica did not write it");
            }
        }
    }

    /** Returns a job that adds the files up to newestId to the list, one directory per step, unless the final list exists. */
    public static BackgroundJobs.Job createListingJob(JournalFiles files, long newestId) {
        ByteBuffer checksums = JournalFiles.allocateBuffer(Math.toIntExact((newestId + 1) * Integer.BYTES));
        long[] nextId = {-1};
        return stepBytes -> {
            if (hasFinalList(files)) {
                return true;
            }
            if (nextId[0] < 0) {
                try (DiskFile list = files.disk().openFile(OPEN_LIST_PATH)) {
                    ByteBuffer listed = JournalFiles.readBytes(list, 0, checksums.capacity());
                    nextId[0] = checksums.clear().put(listed).position() / Integer.BYTES;
                }
            }
            if (nextId[0] > newestId) {
                files.writeFile(FINAL_LIST_PATH, checksums.clear());
                files.syncDirectory(JournalFiles.WAL_DIRECTORY);
                return true;
            }
            for (long segmentId : files.listArchiveIds(nextId[0])) {
                if (segmentId >= nextId[0] && segmentId <= newestId) {
                    checksums.putInt((int) segmentId * Integer.BYTES, readFooterChecksum(files, segmentId));
                }
            }
            nextId[0] += JournalFiles.FILES_PER_DIRECTORY - nextId[0] % JournalFiles.FILES_PER_DIRECTORY;
            return false;
        };
    }

    private static boolean hasFinalList(JournalFiles files) throws IOException {
        try (DiskFile list = files.disk().openFile(FINAL_LIST_PATH)) {
            return list.getSize() > 0;
        }
    }

    private static int readFooterChecksum(JournalFiles files, long segmentId) {
        try {
            return files.readArchive(segmentId, file -> ArchiveIndex.readFooterChecksum(file, segmentId));
        } catch (DamageException e) {
            return UNKNOWN_CHECKSUM;
        }
    }
}
