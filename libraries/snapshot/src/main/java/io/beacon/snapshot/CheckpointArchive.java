package io.beacon.snapshot;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The old checkpoints that a server keeps at even distances, so that regenerating an outcome takes a bounded replay
 * whatever its age. They are found through their directories, and so cost neither memory nor time at a start. Blocking.
 */
final class CheckpointArchive {
    /** Two archived checkpoints are at least this many entries apart, and a gap of twice that size gets one. */
    static final long MIN_DISTANCE = 1 << 17;

    /** Lengthens the distance for large books, so that the archive adds at most this much disk space per entry. */
    private static final int MAX_BYTES_PER_ENTRY = 4;

    /** A directory holds the checkpoints of 2^DIRECTORY_SHIFT outcomes. */
    private static final int DIRECTORY_SHIFT = 26;

    private static final int MAX_SEARCHED_DIRECTORY_COUNT = 16;

    private final Disk disk;

    CheckpointArchive(Disk disk) {
        this.disk = disk;
    }

    static String getPath(CheckpointId id) {
        return getDirectory(id.pairId(), id.outcomeSequence() >> DIRECTORY_SHIFT) + "/" + id.getFileName();
    }

    /** Moves the file at path into the archive, or deletes it if an archived checkpoint or the log's start is near. */
    void archiveOrDeleteFile(CheckpointId id, String path) throws IOException {
        long distance;
        try (DiskFile file = disk.openFile(path)) {
            distance = Math.max(MIN_DISTANCE, file.getSize() / MAX_BYTES_PER_ENTRY);
        }
        if (id.appliedSequence() < distance
                || listDirectory(id.pairId(), id.outcomeSequence() >> DIRECTORY_SHIFT).stream()
                        .anyMatch(other -> Math.abs(other.appliedSequence() - id.appliedSequence()) < distance)) {
            disk.deleteFile(path);
        } else {
            disk.openFile(getPath(id)).close(); // Creates the directory.
            disk.renameFile(path, getPath(id));
        }
    }

    /** Returns the newest archived checkpoint whose outcome sequence is at most maxOutcomeSequence, or null. */
    @Nullable
    CheckpointId findCheckpoint(int pairId, long maxOutcomeSequence) throws IOException {
        long lastNumber = maxOutcomeSequence >> DIRECTORY_SHIFT;
        CheckpointId found = null;
        for (long number = lastNumber;
                found == null && number >= 0 && lastNumber - number < MAX_SEARCHED_DIRECTORY_COUNT;
                number--) {
            found = listDirectory(pairId, number).stream()
                    .filter(id -> id.outcomeSequence() <= maxOutcomeSequence)
                    .max(Comparator.comparingLong(CheckpointId::appliedSequence))
                    .orElse(null);
        }
        return found;
    }

    /** Deletes the checkpoint after entry appliedSequence, if one is archived up to maxOutcomeSequence. */
    void deleteCheckpoint(int pairId, long appliedSequence, long maxOutcomeSequence) throws IOException {
        for (long number = 0; number <= maxOutcomeSequence >> DIRECTORY_SHIFT; number++) {
            for (CheckpointId id : listDirectory(pairId, number)) {
                if (id.appliedSequence() == appliedSequence) {
                    disk.deleteFile(getPath(id));
                }
            }
        }
    }

    private List<CheckpointId> listDirectory(int pairId, long number) throws IOException {
        return disk.listFiles(getDirectory(pairId, number)).stream()
                .map(CheckpointId::parseFileName)
                .filter(Objects::nonNull)
                .toList();
    }

    private static String getDirectory(int pairId, long number) {
        return CheckpointDirectory.NAME + "/pair-" + pairId + "/" + number;
    }
}
