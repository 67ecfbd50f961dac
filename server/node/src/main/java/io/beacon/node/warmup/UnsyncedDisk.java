package io.beacon.node.warmup;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** A disk for the warm-up's throwaway journal. It skips syncs, which would slow it and the real journal nearby. */
record UnsyncedDisk(Disk disk) implements Disk {
    @Override
    public DiskFile openFile(String path) throws IOException {
        return new UnsyncedFile(disk.openFile(path));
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
    public void syncDirectory(String directory) {}

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    private record UnsyncedFile(DiskFile file) implements DiskFile {
        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            return file.read(destination, position);
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            file.write(source, position);
        }

        @Override
        public void sync() {}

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
