package io.beacon.journal.storage;

import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveContent;
import io.beacon.journal.archive.ArchiveRange;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.archive.ArchiveWriter;
import io.beacon.journal.storage.JournalFiles.DamageException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores a replica's state at startup, on a worker: the newest archive file, then the later segments up to the first
 * invalid batch. It archives those segments at once, because their bytes may exist only in the page cache. Files after
 * damage are renamed, never deleted. A crash or an exception at any point leaves files that load again.
 */
public final class StorageLoader {
    /**
     * What the files of a replica hold.
     *
     * @param incomplete whether the disk was found empty or damaged, and has not caught up since
     * @param restored whether the files come from a backup, and the replica has not voted since
     * @param reusableSegmentIds archived segments whose files still exist
     */
    public record Result(
            ReplicaState state,
            ArchiveRange archiveRange,
            boolean incomplete,
            boolean restored,
            List<Long> reusableSegmentIds) {}

    private static final Logger LOG = LoggerFactory.getLogger(StorageLoader.class);

    private final JournalFiles files;
    private final JournalSettings settings;
    private final String damagedSuffix;
    private final ReplicaState state;
    private final ArrayDeque<ArchiveContent> unwrittenContents = new ArrayDeque<>();
    private final ArrayDeque<Long> damagedIds = new ArrayDeque<>();

    /** The newest archive file once unwrittenContents is empty, or -1 until the segments are replayed. */
    private long newestArchiveId = -1;

    /** startTime makes the names of damaged files unique. */
    public StorageLoader(JournalFiles files, JournalSettings settings, long startTime) {
        this.files = files;
        this.settings = settings;
        damagedSuffix = "." + startTime + ".damaged";
        state = new ReplicaState(settings.memoryChunkShift());
    }

    /** readErrorIsDamage is for an error that has persisted: discarding a file also discards the later segments. */
    public Result loadState(boolean readErrorIsDamage) throws IOException {
        if (!hasReplayedSegments()) {
            replaySegments(readErrorIsDamage);
        }
        for (; !unwrittenContents.isEmpty(); unwrittenContents.remove()) {
            writeArchive(unwrittenContents.element());
        }
        for (; !damagedIds.isEmpty(); damagedIds.remove()) {
            String path = JournalFiles.getSegmentPath(damagedIds.element());
            files.disk().renameFile(path, path + damagedSuffix);
        }
        ArchiveRange range = files.readArchiveRange(newestArchiveId);
        files.deleteUnusedGapMarkers(range);
        return new Result(
                state,
                range,
                files.isMarkedIncomplete(),
                files.hasMarker(JournalFiles.RESTORED_MARKER_PATH),
                files.listSegmentIds());
    }

    /** Returns whether a failed {@link #loadState} can be repeated on this instance, which allocates no entries again. */
    public boolean hasReplayedSegments() {
        return newestArchiveId >= 0;
    }

    private void replaySegments(boolean readErrorIsDamage) throws IOException {
        if (files.hasMarker(JournalFiles.RESTORING_MARKER_PATH)) {
            throw new IOException("`beacon journal restore` was interrupted; stop this replica, and repeat it");
        }
        files.offloadedId().set(Marker.OFFLOADED_ID.readValue(files));
        List<Long> segmentIds = files.listSegmentIds();
        long archiveId = loadNewestArchive(segmentIds.isEmpty() ? 0 : segmentIds.get(0), readErrorIsDamage);
        if (segmentIds.isEmpty()) {
            markIncomplete();
        }

        ArrayDeque<String> unusedPaths = new ArrayDeque<>();
        SegmentReplay replay = new SegmentReplay(files, state, archiveId, readErrorIsDamage);
        for (long segmentId : segmentIds) {
            if (segmentId <= archiveId) {
                continue;
            }
            SegmentReplay.Result result = replay.replaySegment(segmentId);
            String path = JournalFiles.getSegmentPath(segmentId);
            if (result.damage() != null) {
                reportDamage(result.damage());
            }
            if (result.applied()) {
                unwrittenContents.add(state.captureArchiveContent(segmentId));
                if (result.damage() != null) {
                    damagedIds.add(segmentId);
                }
            } else if (result.damage() != null) {
                files.disk().renameFile(path, path + damagedSuffix);
            } else if (segmentId != segmentIds.get(0) || segmentId != archiveId + 1) {
                // An unused segment stays if it is the only one left, because no segment at all means a lost disk.
                unusedPaths.push(path);
            }
        }
        // In descending order, because an unused segment without its predecessor means that a written one is missing.
        for (String path : unusedPaths) {
            files.syncDirectory(JournalFiles.WAL_DIRECTORY);
            files.disk().deleteFile(path);
        }
        files.syncDirectory(JournalFiles.WAL_DIRECTORY);
        newestArchiveId = archiveId + unwrittenContents.size();
    }

    /** Returns the identifier of the newest archive file with readable state, or 0. */
    private long loadNewestArchive(long recentSegmentId, boolean readErrorIsDamage) throws IOException {
        ArchiveReader reader = new ArchiveReader(files);
        long archiveId = files.findNewestArchiveId(recentSegmentId);
        if (archiveId == 0 && recentSegmentId > 1 && !files.isMarkedIncomplete()) {
            // Treating an unmounted volume as damage could empty all three replicas at once.
            throw new IOException("journal/archive has no files, but the oldest segmentId is " + recentSegmentId
                    + "; mount or restore that directory, or empty the data directory to copy it from the peers");
        }
        for (; archiveId > 0; archiveId = files.findArchiveIdBefore(archiveId)) {
            if (archiveId <= files.offloadedId().get()) {
                break;
            }
            String path = files.locateArchive(archiveId);
            try {
                if (reader.hasState(archiveId)) {
                    reader.restoreState(archiveId, state);
                    // The previous process may have stopped between the rename of this file and the sync.
                    files.syncDirectory(files.locateDirectory(archiveId));
                    break;
                }
                reportDamage(path + ": no state records");
            } catch (DamageException e) {
                // A FileSystemException comes from opening the file, and says nothing about its content.
                if (e.getCause() instanceof FileSystemException || (e.getCause() != null && !readErrorIsDamage)) {
                    throw e;
                }
                reportDamage(String.valueOf(e.getMessage()));
            }
            files.disk().renameFile(path, path + damagedSuffix);
            files.syncDirectory(files.locateDirectory(archiveId));
        }
        if (archiveId <= files.offloadedId().get() && files.offloadedId().get() > 0) {
            forgetOffloadedFiles();
            return loadNewestArchive(recentSegmentId, readErrorIsDamage);
        }
        return archiveId;
    }

    /** No local file has a state. The replica copies its history again, and each move replaces a file on the offload volume. */
    private void forgetOffloadedFiles() throws IOException {
        if (!files.isMarkedIncomplete()) {
            throw new IOException(
                    "journal/archive has no intact file; empty the data directory to copy it from the peers");
        }
        Marker.OFFLOADED_ID.writeValue(files, 0);
        files.syncDirectory(JournalFiles.ARCHIVE_DIRECTORY);
        files.offloadedId().set(0);
    }

    private void writeArchive(ArchiveContent content) throws IOException {
        ArchiveWriter writer = new ArchiveWriter(files, settings, content);
        boolean complete = false;
        while (!complete) {
            complete = writer.runStep(Integer.MAX_VALUE);
        }
        state.releaseArchivedEntries(content);
    }

    private void reportDamage(String description) throws IOException {
        LOG.error("damaged journal file; later data is copied from the peers: {}", description);
        markIncomplete();
    }

    private void markIncomplete() throws IOException {
        files.createMarker(JournalFiles.INCOMPLETE_MARKER_PATH);
    }
}
