package io.beacon.journal.backup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.ClusterMarkers;
import io.beacon.cluster.Member;
import io.beacon.journal.archive.ArchiveDirectories;
import io.beacon.journal.archive.ArchiveIndex;
import io.beacon.journal.backup.JournalBackup.Manifest;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.journal.storage.SegmentFormat;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.snapshot.CheckpointFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the journals of stopped replicas from a {@link JournalBackup}. Blocking. */
public final class JournalRestore {
    /** All but the newest keptFileCount archive files go to the replica's subdirectory of directory. */
    public record Offload(Path directory, int keptFileCount) {}

    private static final Logger LOG = LoggerFactory.getLogger(JournalRestore.class);

    private final JournalBackup backup;
    private final Catalog catalog;
    private final @Nullable Offload offload;

    /** The restored replicas belong to the cluster that catalog names. */
    public JournalRestore(JournalBackup backup, Catalog catalog, @Nullable Offload offload) {
        this.backup = backup;
        this.catalog = catalog;
        this.offload = offload;
    }

    /** Gives a replica without a journal the state of the backup. After an interruption it does not start until this is repeated. */
    public Manifest restoreReplica(Member replica, Path dataDirectory) throws IOException {
        Manifest manifest = readVerifiedManifest(replica);
        createJournal(replica, dataDirectory, manifest);
        return manifest;
    }

    /** The same for a group that the backup lacks. Its journal is empty, and has a new history like any restored one. */
    public void restoreEmptyReplica(Member replica, Path dataDirectory) throws IOException {
        createJournal(replica, dataDirectory, null);
    }

    private void createJournal(Member replica, Path dataDirectory, @Nullable Manifest manifest) throws IOException {
        String clusterId =
                ClusterMarkers.verifyMarker(dataDirectory.resolve(JournalFiles.WAL_DIRECTORY), catalog.clusterId());
        var unused = ClusterMarkers.verifyMarker(dataDirectory.resolve(CheckpointFiles.DIRECTORY), clusterId);
        try (FileDisk disk = FileDisk.open(dataDirectory)) {
            JournalFiles files = new JournalFiles(disk, replica.index(), new AtomicLong(), clusterId);
            files.offloadedId().set(Marker.OFFLOADED_ID.readValue(files));
            if (isRestoredFrom(manifest, files)) {
                return;
            }
            beginRestore(files, dataDirectory);
            ClusterMarkers.writeMarker(disk, JournalFiles.WAL_DIRECTORY, clusterId);
            ClusterMarkers.writeMarker(disk, JournalFiles.ARCHIVE_DIRECTORY, clusterId);
            if (offload != null) {
                ArchiveDirectories.configureOffload(
                        dataDirectory, offload.directory().resolve(replica.getName()), offload.keptFileCount());
            }
            restoreFiles(manifest, files);
            if (manifest != null && manifest.formatVersion() > 1) {
                restoreCheckpoints(replica, manifest, disk, clusterId);
            }
            disk.renameFile(JournalFiles.RESTORING_MARKER_PATH, JournalFiles.RESTORED_MARKER_PATH);
            files.syncDirectory(JournalFiles.WAL_DIRECTORY);
        }
    }

    /** Opening the copy also compares its last file with manifest. */
    private void restoreCheckpoints(Member replica, Manifest manifest, FileDisk disk, String clusterId)
            throws IOException {
        GroupCopy logs = backup.openCopy(getGroup(replica), manifest);
        ClusterMarkers.writeMarker(disk, CheckpointFiles.DIRECTORY, clusterId);
        int pairCount =
                CheckpointBackup.restoreCheckpoints(backup.openCheckpoints(manifest), logs, new CheckpointFiles(disk));
        if (pairCount < manifest.checkpointedPairCount()) {
            LOG.warn(
                    "checkpoints are missing from the backup, so their pairs replay their whole logs: member={}, pairCount={}, expectedPairCount={}",
                    replica.getName(),
                    pairCount,
                    manifest.checkpointedPairCount());
        }
    }

    private List<Member> getGroup(Member replica) {
        return catalog.getJournalGroup(replica.index() / Catalog.JOURNAL_GROUP_SIZE);
    }

    /** Throws IllegalArgumentException if the backup of the group of replica is missing, or newer than that of group 0. */
    public Manifest readVerifiedManifest(Member replica) throws IOException {
        Manifest manifest = backup.readManifest(getGroup(replica));
        requireCoveredByFirstGroup(manifest);
        return manifest;
    }

    /** Throws IllegalArgumentException if dataDirectory has a journal that {@link #restoreEmptyReplica} has not created. */
    public static void requireEmptyJournal(Member replica, Path dataDirectory) throws IOException {
        try (FileDisk disk = FileDisk.open(dataDirectory)) {
            JournalFiles files = new JournalFiles(disk, replica.index());
            files.offloadedId().set(Marker.OFFLOADED_ID.readValue(files));
            if (files.findNewestArchiveId(0) > 0
                    || !(files.listSegmentIds().isEmpty()
                            || files.hasMarker(JournalFiles.RESTORING_MARKER_PATH)
                            || files.hasMarker(JournalFiles.RESTORED_MARKER_PATH))) {
                throw createExistingJournalException(dataDirectory);
            }
        }
    }

    private static IllegalArgumentException createExistingJournalException(Path dataDirectory) {
        return new IllegalArgumentException(
                "the replica already has a journal; move its data directory away first: directory=" + dataDirectory);
    }

    /** Release 0.2.0 replaced each group's manifest at once. A machine may have been given only its own group's directory. */
    private void requireCoveredByFirstGroup(Manifest manifest) throws IOException {
        List<Member> firstGroup = catalog.getJournalGroup(0);
        if (firstGroup.stream().map(Member::getName).noneMatch(backup.listMemberNames()::contains)) {
            return;
        }
        String firstStartTime = backup.readManifest(firstGroup).startTime();
        if (Instant.parse(manifest.startTime()).isAfter(Instant.parse(firstStartTime))) {
            throw new IllegalArgumentException("the last backup to this directory failed, and left " + manifest.member()
                    + " newer than the catalog in group 0; repeat it, or use another backup: startTime="
                    + manifest.startTime() + ", group0StartTime=" + firstStartTime);
        }
    }

    /** Returns whether an earlier command has completed this replica, which has not voted since. */
    private boolean isRestoredFrom(@Nullable Manifest manifest, JournalFiles files) throws IOException {
        long fileId = manifest == null ? 0 : manifest.lastFileId();
        return files.hasMarker(JournalFiles.RESTORED_MARKER_PATH)
                && files.findNewestArchiveId(0) == fileId
                && (manifest == null
                        || files.readWholeArchive(fileId).equals(readConvertedFile(manifest, fileId, files)));
    }

    private ByteBuffer readConvertedFile(Manifest manifest, long fileId, JournalFiles files) throws IOException {
        return ArchiveIndex.convertFile(
                backup.readArchiveFile(manifest, fileId), fileId, backup.readClusterId(manifest), files);
    }

    private static void beginRestore(JournalFiles files, Path dataDirectory) throws IOException {
        long newestId = files.findNewestArchiveId(0);
        List<Long> segmentIds = files.listSegmentIds();
        if ((newestId > 0 || !segmentIds.isEmpty()) && !files.hasMarker(JournalFiles.RESTORING_MARKER_PATH)) {
            throw createExistingJournalException(dataDirectory);
        }
        files.createMarker(JournalFiles.RESTORING_MARKER_PATH);
        files.disk().deleteFile(JournalFiles.INCOMPLETE_MARKER_PATH);
        // An interrupted restore may have used another backup.
        for (long segmentId : segmentIds) {
            files.disk().deleteFile(JournalFiles.getSegmentPath(segmentId));
        }
        for (long fileId = newestId; fileId > 0; fileId--) {
            files.disk().deleteFile(files.locateArchive(fileId));
            files.syncDirectory(files.locateDirectory(fileId));
        }
    }

    /** A replica without any segment would consider its disk lost, so it gets an empty one. */
    private void restoreFiles(@Nullable Manifest manifest, JournalFiles files) throws IOException {
        long lastFileId = manifest == null ? 0 : manifest.lastFileId();
        long keptFileCount = Marker.KEPT_FILE_COUNT.readValue(files);
        long offloadedId = keptFileCount == 0 ? 0 : Math.max(0, lastFileId - keptFileCount);
        if (files.offloadedId().getAndSet(offloadedId) != offloadedId) {
            Marker.OFFLOADED_ID.writeValue(files, offloadedId);
            files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
        }
        for (long fileId = 1; manifest != null && fileId <= lastFileId; fileId++) {
            files.writeVerifiedArchive(fileId, readConvertedFile(manifest, fileId, files));
        }
        long segmentId = lastFileId + 1;
        files.writeFile(
                JournalFiles.getSegmentPath(segmentId), SegmentFormat.encodeHeader(files.memberIndex(), segmentId, 1));
        files.syncDirectory(JournalFiles.WAL_DIRECTORY);
    }
}
