package io.beacon.journal.archive;

import io.beacon.journal.archive.ArchiveComparison.LastEntry;
import io.beacon.journal.archive.ArchiveComparison.Result;
import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resolves a file on the offload volume that the replica's disk does not list, if the peers confirm that it is of the group's history.
 * Any other file stays unchanged. One check runs at a time, and a call during it has no effect, so the callers repeat theirs.
 */
final class UnlistedFileCheck {
    private interface EntrySource {
        List<LastEntry> readEntries() throws IOException;
    }

    private interface FileAction {
        void applyTo(int footerChecksum) throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(UnlistedFileCheck.class);

    private final JournalFiles files;
    /** Locates every archive file in the offload directory. */
    private final JournalFiles volume;

    private final BackgroundJobs jobs;
    private final ArchiveComparison comparison;
    private boolean checking;

    UnlistedFileCheck(JournalFiles files, BackgroundJobs jobs, ArchiveComparison comparison) {
        this.files = files;
        this.jobs = jobs;
        this.comparison = comparison;
        volume = new JournalFiles(files.disk(), files.memberIndex(), new AtomicLong(Long.MAX_VALUE), files.clusterId());
    }

    /** Lists an offloaded file that release 0.4.0 has rewritten. Such a file has no state, and its ranges meet those of its neighbors. */
    void acceptRewrittenFile(long segmentId) {
        EntrySource source = () -> {
            ArchiveReader reader = ArchiveReader.createForUnlistedFiles(files);
            if (reader.hasState(segmentId)) {
                throw new IOException("the file is no rewrite: segmentId=" + segmentId);
            }
            reader.verifyContinuity(segmentId);
            if (files.hasArchive(segmentId + 1) && reader.isIndexReadable(segmentId + 1)) {
                reader.verifyContinuity(segmentId + 1);
            }
            return ArchiveComparison.readLastEntries(reader, segmentId, Integer.MAX_VALUE);
        };
        FileAction action = footerChecksum -> {
            OffloadedChecksums.recordRewrite(files, segmentId, footerChecksum);
            LOG.info("accepted a rewritten file that matches the peers: path={}", volume.locateArchive(segmentId));
        };
        checkFile(segmentId, source, action, () -> {});
    }

    /**
     * Renames a file that occupies the name of the next one to be offloaded, as those do that the replica wrote before its disk
     * returned to an older state. The volume's newest file must match too, because that of a copy of the cluster has diverged.
     */
    void renameObstructingFile(long segmentId, Runnable onRenamed) {
        EntrySource source = () -> {
            ArchiveReader reader = ArchiveReader.createForUnlistedFiles(volume);
            List<LastEntry> entries = new ArrayList<>(readNewestEntries(reader, segmentId));
            entries.addAll(ArchiveComparison.readLastEntries(reader, segmentId, Integer.MAX_VALUE));
            return entries;
        };
        FileAction action = footerChecksum -> {
            if (!files.isOffloaded(segmentId)) {
                volume.renameReplacedArchive(segmentId, footerChecksum);
                LOG.warn("renamed a file of this replica's earlier disk: path={}", volume.locateArchive(segmentId));
            }
        };
        checkFile(segmentId, source, action, onRenamed);
    }

    private void checkFile(long segmentId, EntrySource source, FileAction action, Runnable onApplied) {
        if (checking) {
            return;
        }
        checking = true;
        AtomicInteger footerChecksum = new AtomicInteger();
        List<LastEntry> entries = new ArrayList<>();
        BackgroundJobs.Job readJob = stepBytes -> {
            footerChecksum.set(readFooterChecksum(segmentId));
            try {
                entries.addAll(source.readEntries());
            } catch (IllegalStateException e) {
                throw new IOException("the file is of another member or cluster: segmentId=" + segmentId, e);
            }
            return true;
        };
        BackgroundJobs.Job applyJob = stepBytes -> {
            if (readFooterChecksum(segmentId) == footerChecksum.get()) {
                action.applyTo(footerChecksum.get());
            }
            return true;
        };
        runJob(
                readJob,
                () -> comparison.compareEntries(entries.iterator(), result -> {
                    if (result == Result.SAME_HISTORY) {
                        runJob(applyJob, () -> {
                            checking = false;
                            onApplied.run();
                        });
                    } else {
                        checking = false;
                    }
                }));
    }

    /** The caller reports the file for as long as it is not resolved, so a failure only ends the check. */
    private void runJob(BackgroundJobs.Job job, Runnable onComplete) {
        jobs.attemptJob(job, () -> true, onComplete, failure -> checking = false);
    }

    private int readFooterChecksum(long segmentId) throws IOException {
        if (!volume.hasArchive(segmentId)) {
            throw new DamageException(segmentId, "missing");
        }
        return volume.readArchive(segmentId, file -> ArchiveIndex.readFooterChecksum(file, segmentId));
    }

    /** Reads the volume's newest file after firstId that has entries. An interrupted move leaves an unreadable one. */
    private List<LastEntry> readNewestEntries(ArchiveReader reader, long firstId) throws IOException {
        long endId = (firstId / JournalFiles.FILES_PER_DIRECTORY + 1) * JournalFiles.FILES_PER_DIRECTORY;
        while (!volume.listArchiveIds(endId).isEmpty()) {
            endId += JournalFiles.FILES_PER_DIRECTORY;
        }
        List<LastEntry> entries = List.of();
        for (long id = volume.findArchiveIdBefore(endId);
                id > firstId && entries.isEmpty();
                id = volume.findArchiveIdBefore(id)) {
            if (reader.isIndexReadable(id)) {
                entries = ArchiveComparison.readLastEntries(reader, id, Integer.MAX_VALUE);
            }
        }
        return entries;
    }
}
