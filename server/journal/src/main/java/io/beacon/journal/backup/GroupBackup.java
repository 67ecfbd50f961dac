package io.beacon.journal.backup;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.backup.BackupSource.SourceException;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.Marker;
import io.beacon.journal.storage.PairLog;
import io.beacon.journal.storage.ReplicaState;
import io.beacon.protocol.Records;
import io.beacon.replay.LogReader;
import java.io.IOException;
import java.util.List;
import org.agrona.collections.MutableLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One backup of one journal group. It copies a replica's archive files, and succeeds only if the copies themselves reach the
 * {@link RequiredEnds}. Blocking.
 */
public final class GroupBackup {
    private static final Logger LOG = LoggerFactory.getLogger(GroupBackup.class);
    private static final int READ_ENTRY_COUNT = 4096;

    /** A source of release 0.4.0 can answer before it has received entries that were in flight at the start. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final BlockingClient client;
    private final RequiredEnds requiredEnds;

    /** Asks the group's voters for their logs' ends. */
    public GroupBackup(BlockingClient client, Catalog catalog, int group) throws IOException {
        this.client = client;
        requiredEnds = RequiredEnds.queryVoters(client, catalog, group);
    }

    boolean isVoter(Member replica) {
        return requiredEnds.hasReport(replica);
    }

    /** Returns the last of the files that hold every entry committed before this instance was created. */
    public long copyFrom(Member replica, JournalFiles files) throws IOException {
        try (BackupSource source = new BackupSource(client, replica)) {
            long lastFileId = source.startBackup();
            verifyEarlierFiles(source, files, lastFileId);
            for (int attemptCount = 1; ; attemptCount++) {
                copyNewFiles(source, files, lastFileId);
                String problem = requiredEnds.findMissingEntries(readState(files, lastFileId));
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

    /** Passes to listener every entry of a log that a restore would have, in order. Its first takeover commits the last ones. */
    public static void readLog(JournalFiles files, long lastFileId, int logId, LogReader.Listener listener)
            throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        ArchiveRange range = new ArchiveRange(lastFileId, List.of());
        PairLog log = readState(files, lastFileId).getLog(logId);
        UnsafeBuffer entries = new UnsafeBuffer(new byte[READ_ENTRY_COUNT * Records.ENTRY_LENGTH]);
        for (long sequence = 1; sequence <= log.getLastSequence(); ) {
            long limitSequence = sequence + READ_ENTRY_COUNT - 1;
            int entryCount = sequence <= log.getArchivedSequence()
                    ? reader.readEntries(
                            logId, sequence, Math.min(limitSequence, log.getArchivedSequence()), range, entries)
                    : log.getMemoryEntries()
                                    .copyRecords(sequence, Math.min(limitSequence, log.getLastSequence()), entries)
                            / Records.ENTRY_LENGTH;
            listener.onEntries(sequence, entries, 0, entryCount);
            sequence += entryCount;
        }
    }

    /** Returns the state that a replica loads after a restore of the files up to fileId. */
    private static ReplicaState readState(JournalFiles files, long fileId) throws DamageException {
        ArchiveReader reader = new ArchiveReader(files);
        if (!reader.hasState(fileId)) {
            throw new DamageException(fileId, "it was repaired, and so has no state records; repeat the command");
        }
        ReplicaState state = new ReplicaState(JournalSettings.createDefault().memoryChunkShift());
        reader.restoreState(fileId, state);
        return state;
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
            throw new IOException(
                    "the backup of journal-" + files.memberIndex() + " is damaged; use a new directory: "
                            + e.getMessage(),
                    e);
        }
        repairCopiedFiles(source, files, newestId);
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
                return readState(files, fileId).getDiskGenerations().getMaxGeneration();
            }
        }
        return 0;
    }

    /** Reads every file up to newestId as a restore would, and copies each damaged or missing one again. */
    private static void repairCopiedFiles(BackupSource source, JournalFiles files, long newestId) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        for (long fileId = 1; fileId <= newestId; fileId++) {
            try {
                reader.verifyFile(fileId);
            } catch (DamageException e) {
                LOG.warn("replacing a damaged file of the backup; check its disk: {}", e.getMessage());
                files.writeVerifiedArchive(fileId, source.readFile(fileId));
                reader.evictIndex(fileId);
            }
        }
    }

    /** Each file must continue every log exactly where the backup ends, whatever the source now has under the earlier identifiers. */
    private static void copyNewFiles(BackupSource source, JournalFiles files, long lastFileId) throws IOException {
        for (long fileId = Marker.COPIED_ID.readValue(files) + 1; fileId <= lastFileId; fileId++) {
            files.writeFile(files.locateArchive(fileId), source.readFile(fileId));
            files.syncDirectory(files.locateDirectory(fileId));
            ArchiveReader reader = new ArchiveReader(files);
            if (fileId > 1 && !(isContinued(reader, fileId, fileId - 1) && isContinued(reader, fileId, fileId))) {
                throw createMismatchException(files, fileId - 1);
            }
            reader.verifyFile(fileId);
            Marker.COPIED_ID.writeValue(files, fileId);
        }
        files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
    }

    /** Returns whether the file fileId continues its predecessor in every log that the file listingId has a row for. */
    private static boolean isContinued(ArchiveReader reader, long fileId, long listingId) throws IOException {
        MutableLong mismatchCount = new MutableLong();
        reader.visitRows(listingId, row -> {
            if (reader.readRow(fileId - 1, row.pairId()).lastSequence() + 1
                    != reader.readRow(fileId, row.pairId()).firstSequence()) {
                mismatchCount.increment();
            }
        });
        return mismatchCount.get() == 0;
    }

    private static IOException createMismatchException(JournalFiles files, long fileId) {
        return new IOException("the backup does not match the files of journal-" + files.memberIndex()
                + ", which may have been replaced or restored; use a new directory: fileId=" + fileId);
    }
}
