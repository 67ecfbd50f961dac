package io.beacon.snapshot;

import io.beacon.protocol.EntryMark;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The checkpoint directory of a backup or of a stopped replica. It has the layout of a running server's. Blocking. */
public final class CheckpointFiles {
    public static final String DIRECTORY = CheckpointDirectory.NAME;

    private static final int COPY_BUFFER_BYTES = 1 << 20;

    private final Disk disk;

    public CheckpointFiles(Disk disk) {
        this.disk = disk;
    }

    /** Returns where a checkpoint stays until {@link #publishFile}. */
    public static String getTemporaryPath(CheckpointId id) {
        return CheckpointDirectory.getPath(id) + CheckpointDirectory.TEMPORARY_SUFFIX;
    }

    /** Each list is in ascending order. */
    public Map<Integer, List<CheckpointId>> listCheckpointsByPairId() throws IOException {
        Map<Integer, List<CheckpointId>> checkpoints = new TreeMap<>();
        for (String name : disk.listFiles(DIRECTORY)) {
            CheckpointId id = CheckpointId.parseFileName(name);
            if (id != null) {
                checkpoints
                        .computeIfAbsent(id.pairId(), pairId -> new ArrayList<>())
                        .add(id);
            }
        }
        checkpoints.values().forEach(list -> list.sort(CheckpointId.ASCENDING_ORDER));
        return checkpoints;
    }

    /**
     * Returns the checkpoint's last entry, or {@link EntryMark#NONE} if this release cannot load it.
     *
     * @throws IOException if any part of the file is damaged or unreadable
     */
    public EntryMark verifyFile(CheckpointId id) throws IOException {
        try (CheckpointFileReader reader = new CheckpointFileReader(disk, CheckpointDirectory.getPath(id), id)) {
            var unused = reader.verifyChunks(Long.MAX_VALUE);
            return reader.getLastEntry();
        }
    }

    /** The copy is durable after {@link #syncDirectory}. */
    public void copyFile(CheckpointFiles source, CheckpointId id) throws IOException {
        try (DiskFile input = source.disk.openFile(CheckpointDirectory.getPath(id));
                DiskFile output = disk.openFile(getTemporaryPath(id))) {
            output.truncate(0);
            ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(COPY_BUFFER_BYTES, input.getSize()));
            for (long position = 0; position < input.getSize(); position += buffer.capacity()) {
                input.read(buffer.clear(), position);
                output.write(buffer.flip(), position);
            }
            output.sync();
        }
        publishFile(id);
    }

    /** The new name is durable after {@link #syncDirectory}. */
    public void publishFile(CheckpointId id) throws IOException {
        disk.renameFile(getTemporaryPath(id), CheckpointDirectory.getPath(id));
    }

    public void syncDirectory() throws IOException {
        if (!disk.listFiles(DIRECTORY).isEmpty()) {
            disk.syncDirectory(DIRECTORY);
        }
    }

    public void deleteFile(CheckpointId id) throws IOException {
        disk.deleteFile(CheckpointDirectory.getPath(id));
    }

    public void deleteTemporaryFiles() throws IOException {
        for (String name : disk.listFiles(DIRECTORY)) {
            if (name.endsWith(CheckpointDirectory.TEMPORARY_SUFFIX)) {
                disk.deleteFile(DIRECTORY + "/" + name);
            }
        }
    }

    /** Applies a server's retention, but deletes what that would archive. */
    public void thinCheckpoints(int retainedCount) throws IOException {
        for (List<CheckpointId> checkpoints : listCheckpointsByPairId().values()) {
            for (CheckpointId id : CheckpointRetention.removeUnneeded(checkpoints, retainedCount)) {
                deleteFile(id);
            }
        }
    }
}
