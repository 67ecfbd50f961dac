package io.beacon.node;

import io.beacon.cluster.ClusterIdFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Members run as the owner of their machine's data directory, and cannot open the files that a command of root creates there. */
public final class DataOwner {
    private static final String ROOT_NAME = "root";

    private DataOwner() {}

    /**
     * Creates the directories that a command of root will write to, and gives them to the owner of dataDirectory.
     *
     * @throws IllegalArgumentException if that owner could not use what the command writes to one of them
     */
    public static void prepareDirectories(Path dataDirectory, List<Path> directories) throws IOException {
        PosixFileAttributes expected = readOwner(dataDirectory);
        if (expected == null) {
            return;
        }
        for (Path directory : directories) {
            createDirectory(directory.toAbsolutePath(), expected);
            List<Path> skippedLinks = transferTree(directory, expected, new HashSet<>());
            if (!skippedLinks.isEmpty()) {
                Path link = skippedLinks.get(0);
                throw new IllegalArgumentException("the members' user must own the target of a link: link=" + link
                        + ", target=" + link.toRealPath() + ", expectedOwner=" + expected.owner() + ", actualOwner="
                        + Files.getOwner(link));
            }
        }
    }

    /** Gives root's files of the members and of the machine's identity, and its offloadDirectories, to the owner of dataDirectory. */
    public static void transferFiles(Path dataDirectory, List<Path> offloadDirectories) throws IOException {
        PosixFileAttributes expected = readOwner(dataDirectory);
        if (expected == null) {
            return;
        }
        List<Path> roots = new ArrayList<>(offloadDirectories);
        roots.add(new ClusterIdFile(dataDirectory).getPath());
        roots.add(dataDirectory.resolve(MachineIdentity.LOCK_FILE_NAME));
        MemberDirectory.listDirectories(dataDirectory).forEach(directory -> roots.add(directory.path()));
        Set<Path> linkTargets = new HashSet<>();
        for (Path root : roots) {
            if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
                var unused = transferTree(root, expected, linkTargets);
            }
        }
    }

    /** Returns null unless this process is root's, and dataDirectory another user's. */
    private static @Nullable PosixFileAttributes readOwner(Path dataDirectory) throws IOException {
        if (!ROOT_NAME.equals(System.getProperty("user.name")) || !Files.isDirectory(dataDirectory)) {
            return null;
        }
        PosixFileAttributes attributes = Files.readAttributes(dataDirectory, PosixFileAttributes.class);
        return attributes.owner().getName().equals(ROOT_NAME) ? null : attributes;
    }

    private static void createDirectory(Path directory, PosixFileAttributes expected) throws IOException {
        Path parent = directory.getParent();
        if (parent == null) {
            return;
        }
        if (Files.exists(directory)) {
            requireAccess(directory.toRealPath().getParent(), expected);
            requireAccess(parent, expected);
        } else {
            createDirectory(parent, expected);
            requireAccess(parent, expected);
            transferFile(Files.createDirectory(directory), expected);
        }
    }

    /** The owner's groups are unknown, so only a directory that its own owner alone can enter is refused. */
    private static void requireAccess(@Nullable Path directory, PosixFileAttributes expected) throws IOException {
        for (Path path = directory; path != null; path = path.getParent()) {
            PosixFileAttributes actual = Files.readAttributes(path, PosixFileAttributes.class);
            if (!actual.owner().equals(expected.owner())
                    && !actual.permissions().contains(PosixFilePermission.GROUP_EXECUTE)
                    && !actual.permissions().contains(PosixFilePermission.OTHERS_EXECUTE)) {
                throw new IllegalArgumentException("the members' user cannot enter the directory: directory=" + path
                        + ", user=" + expected.owner() + ", owner=" + actual.owner());
            }
        }
    }

    /**
     * The owner of the data directory controls a link's target, so this follows only the links to directories that are already its own.
     * Returns the links to other directories.
     */
    private static List<Path> transferTree(Path root, PosixFileAttributes expected, Set<Path> linkTargets)
            throws IOException {
        List<Path> skippedLinks = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                transferFile(path, expected);
                if (Files.isSymbolicLink(path) && Files.isDirectory(path)) {
                    Path target = path.toRealPath();
                    if (!Files.getOwner(target).equals(expected.owner())) {
                        skippedLinks.add(path);
                    } else if (linkTargets.add(target)) {
                        skippedLinks.addAll(transferTree(target, expected, linkTargets));
                    }
                }
            }
        }
        return skippedLinks;
    }

    private static void transferFile(Path path, PosixFileAttributes expected) throws IOException {
        PosixFileAttributeView view =
                Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
        if (view.getOwner().getName().equals(ROOT_NAME)) {
            view.setGroup(expected.group());
            view.setOwner(expected.owner());
        }
    }
}
