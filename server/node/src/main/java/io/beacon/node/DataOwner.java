package io.beacon.node;

import io.beacon.cluster.ClusterIdFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Members run as the owner of their machine's data directory, and cannot open the files that a command of root creates there. */
public final class DataOwner {
    private static final String ROOT_NAME = "root";

    private DataOwner() {}

    /** Gives root's files of the members and of the machine's identity, and its offloadDirectories, to the owner of dataDirectory. */
    public static void transferFiles(Path dataDirectory, List<Path> offloadDirectories) throws IOException {
        if (!ROOT_NAME.equals(System.getProperty("user.name")) || !Files.isDirectory(dataDirectory)) {
            return;
        }
        PosixFileAttributes expected = Files.readAttributes(dataDirectory, PosixFileAttributes.class);
        if (expected.owner().getName().equals(ROOT_NAME)) {
            return;
        }
        List<Path> roots = new ArrayList<>(offloadDirectories);
        roots.add(new ClusterIdFile(dataDirectory).getPath());
        roots.add(dataDirectory.resolve(MachineIdentity.LOCK_FILE_NAME));
        MemberDirectory.listDirectories(dataDirectory).forEach(directory -> roots.add(directory.path()));
        for (Path root : roots) {
            if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
                transferTree(root, expected);
            }
        }
    }

    /** Follows no link, because the owner of the data directory controls its target. */
    private static void transferTree(Path root, PosixFileAttributes expected) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                PosixFileAttributeView view =
                        Files.getFileAttributeView(path, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS);
                if (view.getOwner().getName().equals(ROOT_NAME)) {
                    view.setGroup(expected.group());
                    view.setOwner(expected.owner());
                }
            }
        }
    }
}
