package io.beacon.journal.backup;

import io.beacon.journal.archive.ArchiveDirectories;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.runtime.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A directory that is neither locked nor changed, such as a backup on read-only storage. */
record ReadOnlyDisk(Path root) implements Disk {
    @Override
    public DiskFile openFile(String path) throws IOException {
        return FileDisk.openReadOnlyFile(root.resolve(path));
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        return ArchiveDirectories.listEntries(root.resolve(directory)).stream()
                .filter(entry -> !Files.isDirectory(entry))
                .map(entry -> entry.getFileName().toString())
                .sorted()
                .toList();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        throw new IOException("cannot rename a read-only file: path=" + root.resolve(sourcePath));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        throw new IOException("cannot delete a read-only file: path=" + root.resolve(path));
    }

    @Override
    public void syncDirectory(String directory) {}

    @Override
    public long getFreeBytes() {
        return 0;
    }
}
