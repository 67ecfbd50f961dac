package io.beacon.journal.archive;

import io.beacon.journal.archive.ArchiveComparison.LastEntry;
import io.beacon.journal.archive.ArchiveComparison.Result;
import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalFiles.DamageException;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each archive file that names no cluster with the peers, once and from the oldest on. Release 0.3.0 and earlier wrote such
 * files, and one may have been copied from another cluster. A file that both peers contradict is renamed, and then counts as missing.
 */
final class UnnamedFileCheck {
    private static final Logger LOG = LoggerFactory.getLogger(UnnamedFileCheck.class);
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Every entry of another cluster has another timestamp, so a few logs suffice. */
    private static final int MAX_COMPARED_LOG_COUNT = 8;

    private static final long NOT_LOADED = -1;

    private final Environment environment;
    private final JournalFiles files;
    private final JournalStorage storage;
    private final BackgroundJobs jobs;
    private final ArchiveComparison comparison;
    private final LongPredicate isUnavailable;
    private final LongConsumer onRenamed;
    private long comparedId = NOT_LOADED;
    private boolean checking;

    UnnamedFileCheck(
            Environment environment,
            JournalFiles files,
            JournalStorage storage,
            BackgroundJobs jobs,
            ArchiveComparison comparison,
            LongPredicate isUnavailable,
            LongConsumer onRenamed) {
        this.environment = environment;
        this.files = files;
        this.storage = storage;
        this.jobs = jobs;
        this.comparison = comparison;
        this.isUnavailable = isUnavailable;
        this.onRenamed = onRenamed;
    }

    /** Continues the pass, unless it is running. */
    void checkNextFile() {
        ArchiveRange range = storage.getArchiveRange();
        long segmentId = range.skipGap(comparedId + 1);
        if (checking || segmentId > range.newestId() || files.clusterId().equals(ClusterIdentity.NONE)) {
            return;
        }
        if (comparedId == NOT_LOADED) {
            AtomicLong storedId = new AtomicLong();
            runTask(() -> storedId.set(Marker.COMPARED_ID.readValue(files)), () -> continueAfter(storedId.get()));
        } else if (!isUnavailable.test(segmentId)) {
            List<LastEntry> entries = new ArrayList<>();
            runTask(() -> entries.addAll(readEntries(segmentId)), () -> compareEntries(segmentId, entries));
        }
    }

    /** Returns no entries for a named file, or for a missing or damaged one, which the repair replaces. */
    private List<LastEntry> readEntries(long segmentId) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        try {
            return files.hasArchive(segmentId)
                            && reader.readClusterId(segmentId).equals(ClusterIdentity.NONE)
                    ? ArchiveComparison.readLastEntries(reader, segmentId, MAX_COMPARED_LOG_COUNT)
                    : List.of();
        } catch (DamageException e) {
            if (e.getCause() != null) {
                throw e;
            }
            return List.of();
        }
    }

    private void compareEntries(long segmentId, List<LastEntry> entries) {
        // The peers cannot show an entry beyond a log's end. The ranges of such a file do not meet those of its
        // successor.
        entries.removeIf(entry -> !storage.getState().hasLog(entry.pairId())
                || storage.getState().getLog(entry.pairId()).getCommittedSequence()
                        < entry.mark().sequence());
        comparison.compareEntries(entries.iterator(), result -> {
            if (result == Result.UNKNOWN) {
                retryLater();
            } else if (result == Result.OTHER_HISTORY) {
                runTask(() -> renameFile(segmentId), () -> {
                    onRenamed.accept(segmentId);
                    continueAfter(segmentId);
                });
            } else if (!entries.isEmpty() || segmentId % JournalFiles.FILES_PER_DIRECTORY == 0) {
                runTask(() -> Marker.COMPARED_ID.writeValue(files, segmentId), () -> continueAfter(segmentId));
            } else {
                continueAfter(segmentId);
            }
        });
    }

    private void renameFile(long segmentId) throws IOException {
        LOG.error("both peers have other entries than an archive file: path={}", files.locateArchive(segmentId));
        files.renameReplacedArchive(
                segmentId, files.readArchive(segmentId, file -> ArchiveIndex.readFooterChecksum(file, segmentId)));
    }

    private void continueAfter(long segmentId) {
        comparedId = segmentId;
        checking = false;
        checkNextFile();
    }

    private void runTask(Worker.Task task, Runnable onComplete) {
        checking = true;
        BackgroundJobs.Job job = stepBytes -> {
            task.run();
            return true;
        };
        jobs.attemptJob(job, () -> true, onComplete, failure -> retryLater());
    }

    private void retryLater() {
        environment.schedule(RETRY_DELAY_NANOS, () -> checking = false);
    }
}
