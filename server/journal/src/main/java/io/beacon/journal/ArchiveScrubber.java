package io.beacon.journal;

import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the archive files to verify: one per interval in turn, and those that a directory lacks. It lists every directory
 * after a start, and then one per interval.
 */
final class ArchiveScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrubber.class);

    private final JournalFiles files;
    private final JournalStorage storage;
    private final BackgroundJobs jobs;
    private final LongConsumer onSuspect;
    private long scrubbedId;

    /** The highest identifier that the current pass over the directories has not covered, or 0. */
    private long unlistedId;

    private boolean firstPass = true;
    private boolean listing;

    ArchiveScrubber(JournalFiles files, JournalStorage storage, BackgroundJobs jobs, LongConsumer onSuspect) {
        this.files = files;
        this.storage = storage;
        this.jobs = jobs;
        this.onSuspect = onSuspect;
    }

    void onInterval() {
        ArchiveRange range = storage.getArchiveRange();
        scrubbedId = scrubbedId > 1 ? scrubbedId - 1 : range.newestId();
        if (range.skipGap(scrubbedId) != scrubbedId) {
            scrubbedId = range.newestId();
        }
        if (scrubbedId > 0) {
            onSuspect.accept(scrubbedId);
        }
        listNextDirectory();
    }

    void listNextDirectory() {
        ArchiveRange range = storage.getArchiveRange();
        long lastId = unlistedId > 0 ? unlistedId : range.newestId();
        if (listing || lastId == 0) {
            return;
        }
        listing = true;
        long firstId = Math.max(1, lastId - lastId % JournalFiles.FILES_PER_DIRECTORY);
        unlistedId = firstId - 1;
        Set<Long> existingIds = new TreeSet<>();
        BackgroundJobs.Job job = stepBytes -> {
            existingIds.addAll(files.listArchiveIds(lastId));
            return true;
        };
        Runnable onListed = () -> {
            LongStream.rangeClosed(firstId, lastId)
                    .filter(id -> !existingIds.contains(id) && range.skipGap(id) == id)
                    .forEach(onSuspect);
            completeDirectory();
        };
        jobs.attemptJob(job, () -> true, onListed, failure -> {
            LOG.warn("cannot list {}: {}", JournalFiles.getArchiveDirectory(lastId), failure.toString());
            onSuspect.accept(lastId);
            completeDirectory();
        });
    }

    private void completeDirectory() {
        listing = false;
        firstPass &= unlistedId > 0;
        if (firstPass) {
            listNextDirectory();
        }
    }
}
