package io.beacon.journal.archive;

import io.beacon.cluster.ClusterMarkers;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Configures, from another process, where a running replica keeps its archive files. */
public final class ArchiveDirectories {
    /** Relative to the replica's data directory. */
    public static final List<String> PATHS = List.of(JournalFiles.ARCHIVE_DIRECTORY, JournalFiles.OFFLOAD_DIRECTORY);

    /** A start needs an intact file that is not offloaded. */
    private static final int MIN_KEPT_FILE_COUNT = 2;

    private ArchiveDirectories() {}

    /** Makes the replica in dataDirectory move all but its newest keptFileCount archive files to target, from now on. */
    public static void configureOffload(Path dataDirectory, Path target, int keptFileCount) throws IOException {
        if (keptFileCount < MIN_KEPT_FILE_COUNT) {
            throw new IllegalArgumentException(
                    "at least " + MIN_KEPT_FILE_COUNT + " files must be kept: keptFileCount=" + keptFileCount);
        }
        Path link = dataDirectory.resolve(JournalFiles.OFFLOAD_DIRECTORY);
        Path marker = target.resolve(
                Path.of(Marker.KEPT_FILE_COUNT.formatPath(keptFileCount)).getFileName());
        String clusterId =
                ClusterMarkers.verifyMarker(dataDirectory.resolve(JournalFiles.WAL_DIRECTORY), ClusterIdentity.NONE);
        var unused = ClusterMarkers.verifyMarker(target, clusterId);
        if (Files.exists(link, LinkOption.NOFOLLOW_LINKS)) {
            Files.move(findMarker(link, target), marker);
            FileDisk.forceDirectory(target);
            return;
        }
        // The pending link shows that a marker in target is from an interrupted call, and not another replica's.
        Path pendingLink = link.resolveSibling(link.getFileName() + ".tmp");
        List<Path> entries = listEntries(target);
        if (entries.size() == 1
                && isMarker(entries.get(0))
                && Files.exists(pendingLink)
                && Files.isSameFile(pendingLink, target)) {
            Files.delete(entries.get(0));
        } else if (!entries.isEmpty()) {
            throw new IllegalArgumentException("the directory is not empty: directory=" + target);
        }
        try (FileDisk disk = FileDisk.open(target)) {
            requireSameOwner(dataDirectory, target);
            Files.deleteIfExists(pendingLink);
            Files.createSymbolicLink(pendingLink, target.toAbsolutePath());
            FileDisk.forceDirectory(link.resolveSibling("."));
            ClusterMarkers.writeMarker(disk, ".", clusterId);
            disk.openFile(marker.getFileName().toString()).close();
            disk.syncDirectory("");
        }
        Files.move(pendingLink, link, StandardCopyOption.ATOMIC_MOVE);
        FileDisk.forceDirectory(link.resolveSibling("."));
    }

    private static Path findMarker(Path link, Path target) throws IOException {
        if (!Files.exists(link) || !Files.exists(target) || !Files.isSameFile(link, target)) {
            throw new IllegalArgumentException(
                    "the replica already offloads to another directory, or to one that is not mounted: link=" + link);
        }
        return listEntries(target).stream()
                .filter(ArchiveDirectories::isMarker)
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the directory is not mounted: directory=" + target));
    }

    private static boolean isMarker(Path entry) {
        return entry.toString().endsWith(Marker.KEPT_FILE_COUNT.getSuffix());
    }

    private static void requireSameOwner(Path dataDirectory, Path target) throws IOException {
        if (!Files.getOwner(target).equals(Files.getOwner(dataDirectory))) {
            throw new IllegalArgumentException("the replica's user must own the directory: directory=" + target
                    + ", expectedOwner=" + Files.getOwner(dataDirectory) + ", actualOwner=" + Files.getOwner(target));
        }
    }

    /** Omits the names that start with a dot, and the directory that an empty ext4 volume has. */
    public static List<Path> listEntries(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(
                            entry -> !entry.getFileName().toString().startsWith(".") && !entry.endsWith("lost+found"))
                    .toList();
        }
    }
}
