package io.beacon.journal.backup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.backup.BackupSource.SourceException;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import org.agrona.collections.MutableLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One backup of one journal group. It copies a replica's archive files, and succeeds only if the copies themselves reach the
 * {@link RequiredEnds}. Blocking.
 */
public final class GroupBackup {
    private static final Logger LOG = LoggerFactory.getLogger(GroupBackup.class);

    /** A source of release 0.4.0 can answer before it has received entries that were in flight at the start. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** The earlier files are damaged at their end, or of another disk than the source has now. */
    private static final class MismatchException extends SourceException {
        private static final long serialVersionUID = 1;

        MismatchException(String message) {
            super(message);
        }
    }

    private final long maxAuditBytes;
    private final BlockingClient client;
    private final RequiredEnds requiredEnds;

    public GroupBackup(BlockingClient client, Catalog catalog, int group) throws IOException {
        this(client, catalog, group, Long.MAX_VALUE);
    }

    /** Asks the group's voters for their logs' ends. A copy reads about maxAuditBytes of the earlier files again. */
    GroupBackup(BlockingClient client, Catalog catalog, int group, long maxAuditBytes) throws IOException {
        this.maxAuditBytes = maxAuditBytes;
        this.client = client;
        requiredEnds = RequiredEnds.queryVoters(client, catalog, group);
    }

    boolean isVoter(Member replica) {
        return requiredEnds.hasReport(replica);
    }

    long getHistoryGeneration() {
        return requiredEnds.getHistoryGeneration();
    }

    /** As {@link #copyFrom}, for files that another copy has superseded. They are overwritten if replica cannot continue them. */
    long copyOrReplace(Member replica, JournalFiles files) throws IOException {
        try {
            return copyFrom(replica, files);
        } catch (MismatchException e) {
            LOG.warn("overwriting a superseded copy that its replica cannot continue: member={}", replica.getName());
            Marker.COPIED_ID.writeValue(files, 0);
            files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
            return copyFrom(replica, files);
        }
    }

    /** Returns the last of the files that hold every entry committed before this instance was created. */
    public long copyFrom(Member replica, JournalFiles files) throws IOException {
        try (BackupSource source = new BackupSource(client, replica)) {
            long lastFileId = source.startBackup();
            verifyEarlierFiles(source, files, lastFileId);
            for (int attemptCount = 1; ; attemptCount++) {
                copyNewFiles(source, files, lastFileId);
                String problem = requiredEnds.findMissingEntries(new GroupCopy(files, lastFileId).getState());
                if (problem == null) {
                    return lastFileId;
                }
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new SourceException(problem);
                }
                lastFileId = source.startBackup();
            }
        }
    }

    /** Only the newest file shows that the backup and the source have the same history, so it cannot be replaced. */
    private void verifyEarlierFiles(BackupSource source, JournalFiles files, long lastFileId) throws IOException {
        long newestId = Marker.COPIED_ID.readValue(files);
        try {
            // The source has just written lastFileId, so a copy with that identifier is of another disk.
            if (newestId >= lastFileId || (newestId > 0 && !isSameHistory(source, files, newestId))) {
                throw createMismatchException(files, newestId);
            }
        } catch (DamageException e) {
            throw new MismatchException("the backup of journal-" + files.memberIndex()
                    + " is damaged; use a new directory: " + e.getMessage());
        }
        replaceIncompleteFiles(source, files, newestId);
        auditCopiedFiles(source, files, newestId);
    }

    /**
     * An equal file with state records names the same disk generations, so the source's history includes it. A file that the source has
     * repaired since has the same blocks, which come first, but no state records. If it has no blocks either, the preceding file decides.
     */
    private boolean isSameHistory(BackupSource source, JournalFiles files, long newestId) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        for (long fileId = newestId; fileId > 0; fileId--) {
            reader.verifyFile(fileId);
            MutableLong blockBytes = new MutableLong();
            reader.visitRows(fileId, row -> row.blocks().forEach(block -> blockBytes.addAndGet(block.length())));
            int mismatchOffset = source.readFile(fileId).mismatch(files.readWholeArchive(fileId));
            if (mismatchOffset < 0 && fileId == newestId && reader.hasState(fileId)) {
                return true;
            }
            if (mismatchOffset < 0 || blockBytes.get() > 0) {
                return (mismatchOffset < 0 || mismatchOffset >= blockBytes.get())
                        && readHistoryGeneration(files, newestId) == requiredEnds.getHistoryGeneration();
            }
        }
        return false;
    }

    private static long readHistoryGeneration(JournalFiles files, long newestId) throws DamageException {
        ArchiveReader reader = new ArchiveReader(files);
        for (long fileId = newestId; fileId > 0; fileId--) {
            if (reader.hasState(fileId)) {
                return new GroupCopy(files, fileId).getHistoryGeneration();
            }
        }
        return 0;
    }

    /**
     * Reads files up to newestId as a restore would, and copies each damaged or missing one again. It continues after the last file of
     * the previous run, so a run reads a bounded part of the backup.
     */
    private void auditCopiedFiles(BackupSource source, JournalFiles files, long newestId) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        long fileId = Marker.AUDITED_ID.readValue(files);
        long auditedBytes = 0;
        for (long fileCount = 0; fileCount < newestId; fileCount++) {
            if (auditedBytes >= maxAuditBytes) {
                Marker.AUDITED_ID.writeValue(files, fileId);
                return;
            }
            fileId = fileId % newestId + 1;
            try {
                reader.verifyFile(fileId);
            } catch (DamageException e) {
                replaceFile(source, files, fileId, e);
                reader.evictIndex(fileId);
            }
            auditedBytes += files.readArchive(fileId, DiskFile::getSize);
        }
    }

    /** Reads only each file's footer and directory, which a missing or truncated file lacks. */
    private static void replaceIncompleteFiles(BackupSource source, JournalFiles files, long newestId)
            throws IOException {
        for (long fileId = 1; fileId <= newestId; fileId++) {
            try {
                var unused = new ArchiveReader(files).readClusterId(fileId);
            } catch (DamageException e) {
                replaceFile(source, files, fileId, e);
            }
        }
    }

    private static void replaceFile(BackupSource source, JournalFiles files, long fileId, DamageException damage)
            throws IOException {
        LOG.warn("replacing a damaged file of the backup; check its disk: {}", damage.getMessage());
        files.writeVerifiedArchive(fileId, source.readFile(fileId));
    }

    /** Each file must continue every log exactly where the backup ends, whatever the source now has under the earlier identifiers. */
    private static void copyNewFiles(BackupSource source, JournalFiles files, long lastFileId) throws IOException {
        for (long fileId = Marker.COPIED_ID.readValue(files) + 1; fileId <= lastFileId; fileId++) {
            files.writeFile(files.locateArchive(fileId), source.readFile(fileId));
            files.syncDirectory(files.locateDirectory(fileId));
            if (!GroupCopy.isContinuation(files, fileId)) {
                throw createMismatchException(files, fileId - 1);
            }
            new ArchiveReader(files).verifyFile(fileId);
            Marker.COPIED_ID.writeValue(files, fileId);
        }
        files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
    }

    private static MismatchException createMismatchException(JournalFiles files, long fileId) {
        return new MismatchException("the backup does not match the files of journal-" + files.memberIndex()
                + ", which may have been replaced or restored; use a new directory: fileId=" + fileId);
    }
}
