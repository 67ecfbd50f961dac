package io.beacon.node;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.CatalogFile;
import io.beacon.cluster.ClusterMarkers;
import io.beacon.cluster.Role;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The cluster that each part of one member's data names. A part may be a volume of its own, and so come from another cluster. */
record MemberDirectory(Path path) {
    private static final List<String> JOURNAL_PARTS = List.of("journal/wal", "journal/archive");
    private static final String CHECKPOINT_PART = "checkpoints";

    /** Exists only after `beacon journal offload`, and may be unmounted or read-only. */
    private static final String OFFLOAD_PART = "journal/offloaded";

    /** A feed marks its own segments, and discards those of another cluster. */
    private static final String OUTCOME_PART = "outcomes";

    /** Omits a directory that was moved aside, such as journal-0.old, and everything if dataDirectory is not readable. */
    static List<MemberDirectory> listDirectories(Path dataDirectory) {
        if (!Files.isReadable(dataDirectory)) {
            return List.of();
        }
        return listNames(dataDirectory).stream()
                .map(name -> new MemberDirectory(dataDirectory.resolve(name)))
                .filter(directory -> Files.isReadable(directory.path)
                        && Stream.of(Role.values()).anyMatch(directory::hasRole))
                .toList();
    }

    String getMemberName() {
        return path.getFileName().toString();
    }

    boolean hasRole(Role role) {
        return getMemberName().matches(role.getLabel() + "-\\d+");
    }

    /**
     * Returns the clusterId that the data names, or expectedId if it names none.
     *
     * @throws IllegalStateException if a part names another cluster than the other parts, or than an expectedId other than NONE
     */
    String readClusterId(String expectedId) throws IOException {
        String clusterId = ClusterMarkers.verifyMarker(path, expectedId);
        for (String part : Stream.concat(JOURNAL_PARTS.stream(), Stream.of(CHECKPOINT_PART, OFFLOAD_PART))
                .toList()) {
            clusterId = ClusterMarkers.verifyMarker(path.resolve(part), clusterId);
        }
        return ClusterMarkers.verifyClusterId(
                path.resolve(CatalogFile.FILE_NAME), readCatalog().clusterId(), clusterId);
    }

    /** Throws IllegalStateException unless all data names clusterId. */
    void requireCluster(String clusterId) throws IOException {
        var unused = readClusterId(clusterId);
        if (hasUnnamedData()) {
            throw new IllegalStateException(
                    "the directory has data that names no cluster, such as that of release 0.2.0 or earlier: directory="
                            + path
                            + "; if it is this cluster's, run `beacon upgrade adopt` on this machine, and otherwise move it away");
        }
    }

    boolean hasUnnamedData() throws IOException {
        Catalog catalog = readCatalog();
        if (!catalog.equals(Catalog.EMPTY) && catalog.clusterId().equals(ClusterIdentity.NONE)) {
            return true;
        }
        for (String part : JOURNAL_PARTS) {
            if (hasFiles(part) && !isMarked(path.resolve(part))) {
                return true;
            }
        }
        // Release 0.3.0 does not mark the other parts in every case, so any part may name their cluster.
        boolean hasOtherData = DataLayout.hasRecordedPairs(path)
                || hasFiles(CHECKPOINT_PART)
                || (hasFiles(OUTCOME_PART)
                        && listNames(path.resolve(OUTCOME_PART)).stream()
                                .noneMatch(name -> name.endsWith(".cluster-id")));
        return hasOtherData && readClusterId(ClusterIdentity.NONE).equals(ClusterIdentity.NONE);
    }

    /** Durably names clusterId in each part, which must precede any data. disk has its root at path. */
    void writeMarkers(Disk disk, String clusterId) throws IOException {
        List<String> parts = new ArrayList<>(List.of("."));
        if (hasRole(Role.JOURNAL)) {
            parts.addAll(JOURNAL_PARTS);
            parts.add(CHECKPOINT_PART);
        }
        if (Files.isWritable(path.resolve(OFFLOAD_PART))) {
            parts.add(OFFLOAD_PART);
        }
        for (String part : parts) {
            if (!isMarked(path.resolve(part))) {
                ClusterMarkers.writeMarker(disk, part, clusterId);
            }
        }
    }

    /** Makes the data that names no cluster that of clusterId. The member must be stopped. It can be repeated after an interruption. */
    void adoptData(String clusterId) throws IOException {
        try (FileDisk disk = FileDisk.open(path)) {
            writeMarkers(disk, readClusterId(clusterId));
            Catalog catalog = readCatalog();
            if (!catalog.equals(Catalog.EMPTY)) {
                CatalogFile.writeFile(disk, catalog.withClusterId(clusterId));
            }
        }
    }

    /** Returns {@link Catalog#EMPTY} without a copy, and for a damaged one, which its member reports when it starts. */
    Catalog readCatalog() {
        try {
            return LiveCatalog.readStoredCopy(path);
        } catch (IOException e) {
            return Catalog.EMPTY;
        }
    }

    private boolean hasFiles(String part) {
        return listNames(path.resolve(part)).stream()
                .anyMatch(name -> !name.startsWith(".") && !name.equals("lost+found"));
    }

    private static boolean isMarked(Path directory) throws IOException {
        return !ClusterMarkers.verifyMarker(directory, ClusterIdentity.NONE).equals(ClusterIdentity.NONE);
    }

    private static List<String> listNames(Path directory) {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e, e);
        }
    }
}
