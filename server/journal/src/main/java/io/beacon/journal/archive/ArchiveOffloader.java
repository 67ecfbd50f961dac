package io.beacon.journal.archive;

import static io.beacon.journal.storage.JournalFiles.ARCHIVE_DIRECTORY;
import static io.beacon.journal.storage.JournalFiles.OFFLOAD_DIRECTORY;

import io.beacon.journal.storage.BackgroundJobs;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.Environment;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the oldest archive files to the offload directory, once an operator has configured one. A file is deleted only after its
 * copy is durable and verified, so the group never has fewer copies.
 */
final class ArchiveOffloader {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int STALLED_POLL_COUNT = 10;
    private static final int LISTED_FILES_PER_POLL = 64;

    private final JournalFiles files;
    private final BackgroundJobs jobs;
    private final UnlistedFileCheck unlistedFiles;
    private final Runnable onMounted;
    private long keptFileCount;
    private @Nullable String foreignVolumeReason;

    /** The worker has passed the files up to this one to {@link OffloadedChecksums#recordIfUnlisted}. */
    private long listedId;

    private boolean polling;
    private int skippedPollCount;
    private boolean retryDelayed;
    private @Nullable String failureMessage;

    ArchiveOffloader(
            Environment environment,
            JournalFiles files,
            BackgroundJobs jobs,
            UnlistedFileCheck unlistedFiles,
            Runnable onMounted) {
        this.unlistedFiles = unlistedFiles;
        this.onMounted = onMounted;
        this.files = files;
        this.jobs = jobs;
        readConfiguration();
        environment.scheduleRepeating(POLL_INTERVAL_NANOS, this::readConfiguration);
    }

    /** Returns whether the file is in an offload directory that is not mounted, or has another disk's files. */
    boolean isUnavailable(long segmentId) {
        return keptFileCount == 0 && files.isOffloaded(segmentId);
    }

    String getUnavailableReason() {
        return foreignVolumeReason != null ? foreignVolumeReason : OFFLOAD_DIRECTORY + " is not mounted";
    }

    /** Returns whether the worker, which also verifies and repairs files, is blocked in a file operation. */
    boolean isStalled() {
        return skippedPollCount >= STALLED_POLL_COUNT;
    }

    @Nullable
    String getFailureMessage() {
        return failureMessage;
    }

    /** Returns the file that is due to be moved, or 0. */
    long findDueFile(ArchiveRange range) {
        long segmentId = files.offloadedId().get() + 1;
        boolean due = keptFileCount > 0 && !retryDelayed && segmentId <= range.newestId() - keptFileCount;
        return due && range.skipGap(segmentId) == segmentId ? segmentId : 0;
    }

    /** No other archive file may be rewritten meanwhile. onDone receives whether the file was moved. */
    void moveFile(long segmentId, Consumer<Boolean> onDone) {
        Runnable onMoved = () -> {
            failureMessage = null;
            onDone.accept(true);
        };
        jobs.attemptJob(new Move(segmentId), () -> false, onMoved, failure -> {
            failureMessage = "cannot move an archive file to " + OFFLOAD_DIRECTORY + ": " + failure;
            retryDelayed = true;
            if (failure instanceof ForeignCopyException) {
                unlistedFiles.renameObstructingFile(segmentId, () -> retryDelayed = false);
            }
            onDone.accept(false);
        });
    }

    private void readConfiguration() {
        if (polling) {
            skippedPollCount++;
            return;
        }
        polling = true;
        long[] count = {0};
        AtomicReference<@Nullable String> foreignReason = new AtomicReference<>();
        boolean wasUnavailable = keptFileCount == 0;
        BackgroundJobs.Job job = stepBytes -> {
            long markedCount = Marker.KEPT_FILE_COUNT.readValue(files);
            long newestId = files.offloadedId().get();
            // Two histories differ from some file on. Every read checks its own file too.
            if (markedCount > 0
                    && wasUnavailable
                    && newestId > 0
                    && OffloadedChecksums.isForeignFile(files, newestId)) {
                foreignReason.set(OffloadedChecksums.describeForeignFile(files, newestId));
            } else if (markedCount > 0) {
                count[0] = markedCount;
                if (wasUnavailable && newestId > 0) {
                    OffloadedChecksums.recordIfUnlisted(files, newestId);
                }
                for (long lastId = Math.min(newestId, listedId + LISTED_FILES_PER_POLL); listedId < lastId; ) {
                    OffloadedChecksums.recordIfUnlisted(files, ++listedId);
                }
            }
            return true;
        };
        Runnable onRead = () -> {
            keptFileCount = count[0];
            foreignVolumeReason = foreignReason.get();
            if (foreignVolumeReason != null) {
                unlistedFiles.acceptRewrittenFile(files.offloadedId().get());
            }
            polling = false;
            skippedPollCount = 0;
            retryDelayed = false;
            if (wasUnavailable && keptFileCount > 0) {
                onMounted.run();
            }
        };
        jobs.attemptJob(job, () -> true, onRead, failure -> onRead.run());
    }

    /** The offload volume has another file under the name of the one to be moved. */
    private static final class ForeignCopyException extends IOException {
        private static final long serialVersionUID = 1;

        ForeignCopyException(String message) {
            super(message);
        }
    }

    /** A failed sync of the copy does not stop the replica: the next attempt writes all of it again. */
    private final class Move implements BackgroundJobs.Job {
        private final long segmentId;
        private long position;

        Move(long segmentId) {
            this.segmentId = segmentId;
        }

        @Override
        public boolean runStep(int stepBytes) throws IOException {
            if (position == 0 && Marker.KEPT_FILE_COUNT.readValue(files) == 0) {
                throw new IOException("the directory is not mounted");
            }
            ByteBuffer chunk = readChunk(files, position, stepBytes);
            JournalFiles moved = new JournalFiles(files.disk(), files.memberIndex(), new AtomicLong(segmentId));
            if (position == 0) {
                requireNoForeignCopy(moved, stepBytes);
                OffloadedChecksums.recordOriginal(files, segmentId, files.locateArchive(segmentId));
            }
            try (DiskFile copy = files.disk().openFile(moved.locateArchive(segmentId))) {
                copy.truncate(position);
                copy.write(chunk, position);
                copy.sync();
            }
            position += chunk.limit();
            if (chunk.limit() == stepBytes) {
                return false;
            }
            files.disk().syncDirectory(moved.locateDirectory(segmentId));
            new ArchiveReader(moved).verifyFile(segmentId);
            // The preceding original remains if the previous process stopped just after it had stored the marker.
            deleteOriginals(segmentId - 1);
            Marker.OFFLOADED_ID.writeValue(files, segmentId);
            files.syncDirectory(ARCHIVE_DIRECTORY);
            files.offloadedId().set(segmentId);
            deleteOriginals(segmentId);
            return true;
        }

        /** A copy of the data directory links to the same offload directory, and has other entries under the same segmentId. */
        private void requireNoForeignCopy(JournalFiles moved, int stepBytes) throws IOException {
            try {
                new ArchiveReader(moved).verifyFile(segmentId);
            } catch (JournalFiles.DamageException e) {
                if (!OffloadedChecksums.isForeignFile(moved, segmentId)) {
                    return; // The file is missing, or the result of an interrupted move.
                }
            }
            ByteBuffer chunk;
            long offset = 0;
            do {
                chunk = readChunk(files, offset, stepBytes);
                if (!chunk.equals(readChunk(moved, offset, stepBytes))) {
                    throw new ForeignCopyException(moved.locateArchive(segmentId)
                            + ": exists with other content, and is kept unless the peers confirm its entries; if no copy of this replica"
                            + " uses the same directory, move that file and the later ones off the volume");
                }
                offset += stepBytes;
            } while (chunk.limit() == stepBytes);
        }

        private ByteBuffer readChunk(JournalFiles source, long offset, int length) throws IOException {
            return source.readArchive(segmentId, file -> JournalFiles.readBytes(file, offset, length));
        }

        private void deleteOriginals(long lastId) throws IOException {
            String directory = JournalFiles.getArchiveDirectory(ARCHIVE_DIRECTORY, lastId);
            for (long id : files.listIds(directory, JournalFiles.ARCHIVE_SUFFIX)) {
                if (id <= lastId) {
                    files.disk().deleteFile(JournalFiles.getArchivePath(id));
                }
            }
        }
    }
}
