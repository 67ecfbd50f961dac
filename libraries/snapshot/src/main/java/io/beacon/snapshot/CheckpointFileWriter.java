package io.beacon.snapshot;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint to a temporary file and publishes it by renaming. Used on one worker. */
final class CheckpointFileWriter {
    private final Disk disk;
    private final String temporaryPath;
    private final long requiredFreeBytes;
    private @Nullable DiskFile file;
    private long position;

    CheckpointFileWriter(Disk disk, String temporaryPath, long requiredFreeBytes) {
        this.disk = disk;
        this.temporaryPath = temporaryPath;
        this.requiredFreeBytes = requiredFreeBytes;
    }

    /** Appends bytes and syncs them, so that the file never has more dirty pages than one call wrote. */
    void appendBytes(byte[] bytes, int length) throws IOException {
        if (file == null) {
            long freeBytes = disk.getFreeBytes();
            if (freeBytes < requiredFreeBytes) {
                throw new IOException(
                        "not enough disk space: freeBytes=" + freeBytes + ", requiredFreeBytes=" + requiredFreeBytes);
            }
            file = disk.openFile(temporaryPath);
        }
        file.write(ByteBuffer.wrap(bytes, 0, length), position);
        file.sync();
        position += length;
    }

    void publishFile(CheckpointId id) throws IOException {
        closeFile();
        publishFile(disk, temporaryPath, id);
    }

    static void publishFile(Disk disk, String temporaryPath, CheckpointId id) throws IOException {
        disk.renameFile(temporaryPath, CheckpointDirectory.getPath(id));
        disk.syncDirectory(CheckpointDirectory.NAME);
    }

    void discardFile() throws IOException {
        closeFile();
        disk.deleteFile(temporaryPath);
    }

    void closeFile() throws IOException {
        if (file != null) {
            file.close();
            file = null;
        }
    }
}
