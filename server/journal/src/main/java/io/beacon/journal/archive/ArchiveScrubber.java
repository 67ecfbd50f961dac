package io.beacon.journal.archive;

import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.JournalStorage;
import io.beacon.journal.storage.Marker;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the archive files to verify: all of them from the newest down, in a pass that continues after a restart, and
 * those that a directory lacks. It lists every directory after a start, and then one per interval.
 */
final class ArchiveScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrubber.class);

    /** A large archive gets several files per interval. With the default interval, a pass takes at most 29 days. */
    private static final int MAX_INTERVALS_PER_PASS = 250_000;

    private final JournalFiles files;
    private final JournalStorage storage;
    private final BackgroundJobs jobs;
    private final LongConsumer onSuspect;
    private final LongPredicate isUnverified;
    private final List<Long> selectedIds = new ArrayList<>();

    /** The last file that was selected, or 0 before the stored position is read. */
    private long scrubbedId;

    private boolean storingPosition;

    /** The highest identifier that the current pass over the directories has not covered, or 0. */
    private long unlistedId;

    private boolean firstPass = true;
    private boolean listing;

    ArchiveScrubber(
            JournalFiles files,
            JournalStorage storage,
            BackgroundJobs jobs,
            LongConsumer onSuspect,
            LongPredicate isUnverified) {
        this.isUnverified = isUnverified;
        this.files = files;
        this.storage = storage;
        this.jobs = jobs;
        this.onSuspect = onSuspect;
    }

    void onInterval() {
        listNextDirectory();
        if (storingPosition || selectedIds.stream().anyMatch(isUnverified::test)) {
            return;
        }
        storingPosition = true;
        long[] position = {scrubbedId};
        BackgroundJobs.Job job = stepBytes -> {
            if (position[0] == 0) {
                position[0] = Marker.SCRUBBED_ID.readValue(files);
            } else {
                Marker.SCRUBBED_ID.writeValue(files, position[0]);
            }
            return true;
        };
        Runnable selectFiles = () -> selectFilesBefore(position[0]);
        jobs.attemptJob(job, () -> true, selectFiles, failure -> selectFiles.run());
    }

    private void selectFilesBefore(long endId) {
        storingPosition = false;
        selectedIds.clear();
        ArchiveRange range = storage.getArchiveRange();
        scrubbedId = endId;
        while (range.newestId() > 0 && selectedIds.size() <= range.newestId() / MAX_INTERVALS_PER_PASS) {
            long previousId = range.findFileBefore(scrubbedId);
            scrubbedId = previousId > 0 ? previousId : range.newestId();
            selectedIds.add(scrubbedId);
        }
        selectedIds.forEach(onSuspect::accept);
    }

    /** For an offload volume that has returned, and may lack files. */
    void listAllDirectories() {
        unlistedId = storage.getArchiveRange().newestId();
        firstPass = true;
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
            LOG.warn("cannot list {}: {}", files.locateDirectory(lastId), failure.toString());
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
