package io.beacon.runtime.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A directory of the file system, locked so that no other node uses it. The lock ends with the process. Names that
 * start with a dot belong to the process, not to node logic, and are not listed. Its subdirectories and files hold
 * every account's orders, so only their owner can read them.
 */
public final class FileDisk implements Disk, AutoCloseable {
    /** Another FileDisk, in this process or another, holds the directory's lock. */
    public static final class DirectoryLockedException extends IOException {
        private static final long serialVersionUID = 1;

        private DirectoryLockedException(Path directory) {
            super("data directory is in use by another node: directory=" + directory);
        }
    }

    private static final String LOCK_FILE_NAME = ".lock";
    /** Closing any descriptor of a file releases the process's POSIX lock, so a second open must fail before that. */
    private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

    private static final FileAttribute<?> OWNER_ONLY_DIRECTORY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    private static final FileAttribute<?> OWNER_ONLY_FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();
    private final Path root;
    private final FileChannel lockFile;
    private final BlockReclaimer reclaimer = new BlockReclaimer();
    /** The current name of each open file, added before it is opened. Such a file keeps its content when deleted. */
    private final Set<AtomicReference<Path>> openPaths = ConcurrentHashMap.newKeySet();

    private FileDisk(Path root, FileChannel lockFile) {
        this.root = root;
        this.lockFile = lockFile;
    }

    /** Creates the directory if needed, and locks it. */
    public static FileDisk open(Path directory) throws IOException {
        createDirectories(directory.toAbsolutePath());
        Path root = directory.toRealPath();
        if (LOCKED_DIRECTORIES.add(root)) {
            FileChannel lockFile = null;
            boolean locked = false;
            try {
                lockFile = FileChannel.open(root.resolve(LOCK_FILE_NAME), CREATE, WRITE);
                locked = lockFile.tryLock() != null;
                if (locked) {
                    return new FileDisk(root, lockFile);
                }
                lockFile.close();
            } finally {
                if (!locked) {
                    LOCKED_DIRECTORIES.remove(root);
                }
            }
        }
        throw new DirectoryLockedException(root);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        Path file = resolvePath(path);
        prepareParent(file);
        AtomicReference<Path> openPath = new AtomicReference<>(file);
        openPaths.add(openPath);
        try {
            return new OpenFile(
                    FileChannel.open(file, Set.of(CREATE, READ, WRITE), OWNER_ONLY_FILE),
                    () -> openPaths.remove(openPath));
        } catch (IOException e) {
            openPaths.remove(openPath);
            throw e;
        }
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        List<String> names = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(resolvePath(directory))) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                if (!name.startsWith(".") && isRegularFile(entry)) {
                    names.add(name);
                }
            }
        } catch (NoSuchFileException e) {
            return List.of();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
        return names.stream().sorted().toList();
    }

    /** Unlike Files.isRegularFile, it does not report a file as absent after an I/O error. */
    private static boolean isRegularFile(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        Path target = resolvePath(targetPath);
        prepareParent(target);
        Path source = resolvePath(sourcePath);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        openPaths.forEach(openPath -> openPath.updateAndGet(name -> name.equals(source) ? target : name));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        Path file = resolvePath(path);
        FileChannel channel = openIfReclaimable(file);
        boolean reclaimable = false;
        try {
            reclaimable =
                    Files.deleteIfExists(file) && openPaths.stream().noneMatch(openPath -> file.equals(openPath.get()));
        } finally {
            if (channel != null && reclaimable) {
                reclaimer.reclaimFile(channel, file.resolve("..").normalize());
            } else if (channel != null) {
                channel.close();
            }
        }
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        Path path = resolvePath(directory);
        if (!Files.notExists(path)) {
            forceDirectory(path);
        }
    }

    @Override
    public long getFreeBytes() throws IOException {
        return root.toFile().getUsableSpace();
    }

    @Override
    public void close() {
        reclaimer.close();
        if (lockFile.isOpen()) {
            try {
                lockFile.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                LOCKED_DIRECTORIES.remove(root);
            }
        }
    }

    private Path resolvePath(String path) throws IOException {
        Path resolved = root.resolve(path).normalize();
        if (!resolved.startsWith(root)) {
            throw new IOException("path is outside the data directory: path=" + path + ", directory=" + root);
        }
        return resolved;
    }

    /** Opens a large file, unless a link or a second name, such as a backup's, would share its truncation. */
    private static @Nullable FileChannel openIfReclaimable(Path file) {
        try {
            boolean reclaimable = Files.size(file) > BlockReclaimer.STEP_BYTES
                    && Files.getAttribute(file, "unix:nlink").equals(1);
            return reclaimable ? FileChannel.open(file, WRITE, LinkOption.NOFOLLOW_LINKS) : null;
        } catch (IOException | UnsupportedOperationException e) {
            return null; // It is deleted in one step.
        }
    }

    /** An existing directory is synced too, because an earlier process may have stopped right after creating it. */
    private void prepareParent(Path path) throws IOException {
        Path directory = path.resolve("..").normalize();
        if (!directory.equals(root) && !(durableDirectories.contains(directory) && Files.isDirectory(directory))) {
            prepareParent(directory);
            Files.createDirectories(directory, OWNER_ONLY_DIRECTORY);
            forceDirectory(directory.resolve("..").normalize());
            durableDirectories.add(directory);
        }
    }

    private static void createDirectories(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory);
            forceDirectory(parent);
        }
    }

    public static void forceDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    /** Opens an existing file without a lock on its directory. A write to the result fails. */
    public static DiskFile openReadOnlyFile(Path file) throws IOException {
        return new OpenFile(FileChannel.open(file, READ), () -> {});
    }

    private record OpenFile(FileChannel channel, Runnable onClose) implements DiskFile {
        @Override
        public int read(ByteBuffer destination, long position) throws IOException {
            int totalLength = 0;
            while (destination.hasRemaining()) {
                int length = channel.read(destination, position + totalLength);
                if (length < 0) {
                    break;
                }
                totalLength += length;
            }
            return totalLength;
        }

        @Override
        public void write(ByteBuffer source, long position) throws IOException {
            long next = position;
            while (source.hasRemaining()) {
                next += channel.write(source, next);
            }
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void close() throws IOException {
            onClose.run();
            channel.close();
        }
    }
}
