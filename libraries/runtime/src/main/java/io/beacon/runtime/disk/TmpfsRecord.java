package io.beacon.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in tmpfs that holds the kernel's boot identifier, followed by the content. One thread at a time uses it. */
public final class TmpfsRecord implements BootRecord {
    private static final Logger LOG = LoggerFactory.getLogger(TmpfsRecord.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private final Path path;
    private final byte[] bootId;
    private boolean failureLogged;

    private TmpfsRecord(Path path, byte[] bootId) {
        this.path = path;
        this.bootId = bootId;
    }

    /** Creates directory if needed. Returns {@link #NONE} unless it is in tmpfs, and only this user can access it. */
    public static BootRecord openRecord(Path directory, String name) {
        try {
            Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            PosixFileAttributes attributes = Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
            String fileSystemType = Files.getFileStore(directory).type();
            if (!fileSystemType.equals("tmpfs")
                    || !attributes.permissions().equals(OWNER_ONLY)
                    || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
                throw new IOException("expected this user's directory with mode 700 in tmpfs: fileSystemType="
                        + fileSystemType + ", owner=" + attributes.owner() + ", permissions="
                        + PosixFilePermissions.toString(attributes.permissions()));
            }
            return new TmpfsRecord(
                    directory.resolve(name), Files.readAllBytes(Path.of("/proc/sys/kernel/random/boot_id")));
        } catch (IOException e) {
            LOG.warn("cannot keep a record across restarts: directory={}, cause={}", directory, e.toString());
            return NONE;
        }
    }

    @Override
    public byte[] readContent() {
        try {
            byte[] bytes = Files.readAllBytes(path);
            return Arrays.mismatch(bytes, bootId) == bootId.length
                    ? Arrays.copyOfRange(bytes, bootId.length, bytes.length)
                    : new byte[0];
        } catch (IOException e) {
            return new byte[0];
        }
    }

    /** Throws UncheckedIOException if the earlier content can be neither replaced nor deleted. */
    @Override
    public void writeContent(byte[] content) {
        if (content.length == 0 || !tryWriteFile(content)) {
            try {
                Files.deleteIfExists(path);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot delete an outdated record: path=" + path, e);
            }
        }
    }

    /** A cleanup of tmpfs can remove the directory. The next process checks its owner before it reads the file. */
    private FileChannel openFile() throws IOException {
        try {
            return FileChannel.open(path, CREATE, WRITE, NOFOLLOW_LINKS);
        } catch (NoSuchFileException e) {
            Files.createDirectories(
                    Objects.requireNonNull(path.getParent()), PosixFilePermissions.asFileAttribute(OWNER_ONLY));
            return FileChannel.open(path, CREATE, WRITE, NOFOLLOW_LINKS);
        }
    }

    private boolean tryWriteFile(byte[] content) {
        ByteBuffer bytes = ByteBuffer.allocate(bootId.length + content.length)
                .put(bootId)
                .put(content)
                .flip();
        try (FileChannel file = openFile()) {
            return file.truncate(bytes.limit()).write(bytes, 0) == bytes.limit();
        } catch (IOException e) {
            if (!failureLogged) {
                failureLogged = true;
                LOG.warn("cannot keep a record across restarts: path={}, cause={}", path, e.toString());
            }
            return false;
        }
    }
}
