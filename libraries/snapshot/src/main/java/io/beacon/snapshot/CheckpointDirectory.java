package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The published checkpoints of one server, and their retention. Used on the environment's thread. */
final class CheckpointDirectory {
    static final String NAME = "checkpoints";

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDirectory.class);
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private static final int MAX_GAP_FACTOR = 3;
    private static final long SCAN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final CheckpointArchive archive;
    private final Disk disk;
    private final Worker writer;
    private final int retainedCount;
    /** Each list is in ascending order of appliedSequence. */
    private final Int2ObjectHashMap<List<CheckpointId>> checkpointsByPair = new Int2ObjectHashMap<>();

    private long temporaryFileCount;

    CheckpointDirectory(Disk disk, Worker writer, int retainedCount) {
        this.disk = disk;
        archive = new CheckpointArchive(disk);
        this.writer = writer;
        this.retainedCount = retainedCount;
    }

    static String getPath(CheckpointId id) {
        return NAME + "/" + id.getFileName();
    }

    String createTemporaryPath() {
        return NAME + "/upload-" + temporaryFileCount++ + TEMPORARY_SUFFIX;
    }

    /** Lists the files of an earlier process and deletes its unfinished ones. */
    void scanFiles(Environment environment, Runnable onScanned) {
        List<String> fileNames = new ArrayList<>();
        writer.submit(() -> fileNames.addAll(disk.listFiles(NAME)), failure -> {
            if (failure != null) {
                LOG.warn("cannot scan directory={}, which is retried: {}", NAME, failure.toString());
                environment.schedule(SCAN_RETRY_NANOS, () -> scanFiles(environment, onScanned));
                return;
            }
            for (String fileName : fileNames) {
                CheckpointId id = CheckpointId.parseFileName(fileName);
                if (id != null) {
                    addCheckpoint(id);
                } else if (fileName.endsWith(TEMPORARY_SUFFIX)) {
                    deleteFile(NAME + "/" + fileName);
                }
            }
            onScanned.run();
        });
    }

    List<CheckpointId> getCheckpoints(int pairId) {
        return checkpointsByPair.getOrDefault(pairId, List.of());
    }

    /**
     * Lists a durable checkpoint, and only then thins those before the newest retainedCount. No gap grows beyond
     * MAX_GAP_FACTOR times its distance from the newest, so their number grows with the logarithm of the length of the
     * log. The others go to the archive.
     */
    void addCheckpoint(CheckpointId id) {
        List<CheckpointId> checkpoints = checkpointsByPair.computeIfAbsent(id.pairId(), pairId -> new ArrayList<>());
        if (!checkpoints.contains(id)) {
            checkpoints.add(id);
            checkpoints.sort(Comparator.comparingLong(CheckpointId::appliedSequence));
        }
        long newestSequence = checkpoints.get(checkpoints.size() - 1).appliedSequence();
        for (int index = checkpoints.size() - retainedCount - 1; index >= 0; index--) {
            long previousSequence = index == 0 ? 0 : checkpoints.get(index - 1).appliedSequence();
            long nextSequence = checkpoints.get(index + 1).appliedSequence();
            if (nextSequence - previousSequence <= MAX_GAP_FACTOR * (newestSequence - nextSequence)) {
                CheckpointId removed = checkpoints.remove(index);
                submitDeletion(getPath(removed), () -> archive.archiveOrDeleteFile(removed, getPath(removed)));
            }
        }
    }

    /** Returns where the checkpoint is, if it exists. */
    String findPath(CheckpointId id) {
        return getCheckpoints(id.pairId()).contains(id) ? getPath(id) : CheckpointArchive.getPath(id);
    }

    void deleteCheckpoint(CheckpointId id) {
        deleteFile(findPath(id));
        List<CheckpointId> checkpoints = checkpointsByPair.get(id.pairId());
        if (checkpoints != null) {
            checkpoints.remove(id);
        }
    }

    /** Deletes the listed or archived checkpoint after entry appliedSequence, if there is one. */
    void deleteCheckpoint(int pairId, long appliedSequence) {
        List<CheckpointId> listed = List.copyOf(getCheckpoints(pairId));
        long maxOutcomeSequence =
                listed.stream().mapToLong(CheckpointId::outcomeSequence).max().orElse(0);
        listed.stream().filter(id -> id.appliedSequence() == appliedSequence).forEach(this::deleteCheckpoint);
        submitDeletion(NAME, () -> archive.deleteCheckpoint(pairId, appliedSequence, maxOutcomeSequence));
    }

    private void deleteFile(String path) {
        submitDeletion(path, () -> disk.deleteFile(path));
    }

    private void submitDeletion(String path, Worker.Task deletion) {
        writer.submit(deletion, failure -> {
            if (failure != null) {
                LOG.warn("cannot delete checkpoint: path={}: {}", path, failure.toString());
            }
        });
    }
}
