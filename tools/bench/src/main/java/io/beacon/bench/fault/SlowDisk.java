package io.beacon.bench.fault;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/** Lengthens each sync of a file or a directory by the current value of getDelayNanos. */
record SlowDisk(Disk disk, LongSupplier getDelayNanos) implements Disk {
    @Override
    public DiskFile openFile(String path) throws IOException {
        return new SlowFile(this, disk.openFile(path));
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        return disk.listFiles(directory);
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        disk.renameFile(sourcePath, targetPath);
    }

    @Override
    public void deleteFile(String path) throws IOException {
        disk.deleteFile(path);
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        waitForDelay();
        disk.syncDirectory(directory);
    }

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    private void waitForDelay() {
        long deadlineNanos = System.nanoTime() + getDelayNanos.getAsLong();
        while (deadlineNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(deadlineNanos - System.nanoTime());
        }
    }

    private record SlowFile(SlowDisk disk, DiskFile file) implements DiskFile {
        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            return file.read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            file.write(source, position);
        }

        @Override
        public void sync() throws IOException {
            disk.waitForDelay();
            file.sync();
        }

        @Override
        public long getSize() throws IOException {
            return file.getSize();
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
