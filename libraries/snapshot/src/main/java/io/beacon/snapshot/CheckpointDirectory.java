package io.beacon.snapshot;

import io.beacon.runtime.Environment;
import io.beacon.runtime.Worker;
import io.beacon.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The published checkpoints of one server, and their retention. Used on the environment's thread. */
final class CheckpointDirectory {
    static final String NAME = "checkpoints";
    static final String TEMPORARY_SUFFIX = ".tmp";

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointDirectory.class);
    private static final long SCAN_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    final CheckpointArchive archive;
    private final Disk disk;
    private final Worker writer;
    private final int retainedCount;
    /** Each list is in ascending order of appliedSequence. */
    private final Int2ObjectHashMap<List<CheckpointId>> checkpointsByPair = new Int2ObjectHashMap<>();

    /** Listed checkpoints that count as no copy. A load still tries them, and so finds the evidence of lost entries. */
    private final Set<CheckpointId> unusableCheckpoints = new HashSet<>();

    private final List<IntConsumer> changeListeners = new ArrayList<>();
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

    List<CheckpointId> listUsableCheckpoints(int pairId) {
        List<CheckpointId> checkpoints = new ArrayList<>(getCheckpoints(pairId));
        checkpoints.removeAll(unusableCheckpoints);
        return checkpoints;
    }

    Set<Integer> listPairIds() {
        return new TreeSet<>(checkpointsByPair.keySet());
    }

    /** The listener receives the pair whose usable checkpoints have changed. */
    void addChangeListener(IntConsumer listener) {
        changeListeners.add(listener);
    }

    /** Lists a durable checkpoint, and only then moves those that {@link CheckpointRetention} removes to the archive. */
    void addCheckpoint(CheckpointId id) {
        List<CheckpointId> checkpoints = checkpointsByPair.computeIfAbsent(id.pairId(), pairId -> new ArrayList<>());
        unusableCheckpoints.remove(id);
        if (!checkpoints.contains(id)) {
            checkpoints.add(id);
            checkpoints.sort(CheckpointId.ASCENDING_ORDER);
        }
        // A discarded history's checkpoints can be ahead of the log, and must not displace the current ones.
        for (CheckpointId removed :
                CheckpointRetention.removeUnneeded(listUsableCheckpoints(id.pairId()), retainedCount)) {
            checkpoints.remove(removed);
            submitDeletion(getPath(removed), () -> archive.archiveOrDeleteFile(removed, getPath(removed)));
        }
        notifyListeners(id.pairId());
    }

    void markUnusable(CheckpointId id) {
        unusableCheckpoints.add(id);
        notifyListeners(id.pairId());
    }

    /** Returns where the checkpoint is, if it exists. */
    String findPath(CheckpointId id) {
        return getCheckpoints(id.pairId()).contains(id) ? getPath(id) : CheckpointArchive.getPath(id);
    }

    void deleteCheckpoint(CheckpointId id) {
        deleteFile(findPath(id));
        List<CheckpointId> checkpoints = checkpointsByPair.get(id.pairId());
        if (checkpoints != null && checkpoints.remove(id)) {
            unusableCheckpoints.remove(id);
            notifyListeners(id.pairId());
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

    private void notifyListeners(int pairId) {
        changeListeners.forEach(listener -> listener.accept(pairId));
    }

    void deleteFile(String path) {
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
