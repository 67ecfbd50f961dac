package io.beacon.simulatedruntime;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process's access to its host's disk. A killed process can modify nothing. */
final class ProcessDisk implements Disk {
    private final @Nullable SimulatedProcess process;
    private final SimulatedDisk disk;

    ProcessDisk(@Nullable SimulatedProcess process, SimulatedDisk disk) {
        this.process = process;
        this.disk = disk;
    }

    @Override
    public DiskFile openFile(String path) {
        beginModification();
        return new OpenFile(disk.openFile(path));
    }

    @Override
    public List<String> listFiles(String directory) {
        return disk.listFiles(directory);
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        beginModification();
        disk.renameFile(sourcePath, targetPath);
    }

    @Override
    public void deleteFile(String path) {
        beginModification();
        disk.deleteFile(path);
    }

    @Override
    public void syncDirectory(String directory) {
        beginModification();
        disk.syncDirectory(directory);
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    private void beginModification() {
        if (process != null && process.isAlive()) {
            disk.countOperation();
        }
        if (process != null && !process.isAlive()) {
            throw new ProcessKilledError();
        }
    }

    private final class OpenFile implements DiskFile {
        private final SimulatedFile file;
        private boolean closed;

        OpenFile(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            return getOpenFile().read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            beginModification();
            long addedBytes = position + source.remaining() - getSize();
            if (addedBytes > 0 && addedBytes > disk.getFreeBytes()) {
                throw new IOException("No space left on device");
            }
            file.write(source, position);
        }

        @Override
        public void sync() throws IOException {
            beginModification();
            disk.syncFile(getOpenFile());
        }

        @Override
        public long getSize() throws IOException {
            return getOpenFile().getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            beginModification();
            getOpenFile().truncate(size);
        }

        @Override
        public void close() {
            closed = true;
        }

        private SimulatedFile getOpenFile() throws IOException {
            if (closed) {
                throw new ClosedChannelException();
            }
            if (disk.isBroken(file)) {
                throw new IOException("Input/output error");
            }
            return file;
        }
    }
}
