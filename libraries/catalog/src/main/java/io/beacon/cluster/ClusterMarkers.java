package io.beacon.cluster;

import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The empty files that name the cluster of a directory's data. The clusterId is in the name, so a damaged file cannot change it. */
public final class ClusterMarkers {
    private static final String PREFIX = ".cluster-";

    private ClusterMarkers() {}

    /** Has no effect if clusterId is {@link ClusterIdentity#NONE}. */
    public static void writeMarker(Disk disk, String directory, String clusterId) throws IOException {
        if (!clusterId.equals(ClusterIdentity.NONE)) {
            disk.openFile(directory + "/" + PREFIX + clusterId).close();
            disk.syncDirectory(directory);
        }
    }

    /**
     * Returns the clusterId that directory names, or expectedId if it names none.
     *
     * @throws IllegalStateException if they differ, and expectedId is not {@link ClusterIdentity#NONE}
     */
    public static String verifyMarker(Path directory, String expectedId) throws IOException {
        String clusterId = expectedId;
        for (String markedId : listMarkedIds(directory)) {
            clusterId = verifyClusterId(directory, markedId, clusterId);
        }
        return clusterId;
    }

    /** As {@link #verifyMarker}, for the data at path, which names actualId. */
    public static String verifyClusterId(Path path, String actualId, String expectedId) {
        if (actualId.equals(ClusterIdentity.NONE)) {
            return expectedId;
        }
        if (!expectedId.equals(ClusterIdentity.NONE) && !expectedId.equals(actualId)) {
            throw new IllegalStateException(
                    "the directory has the data of another cluster: path=" + path + ", clusterId=" + actualId
                            + ", expectedClusterId=" + expectedId + "; see docs/cluster-identity.md");
        }
        return actualId;
    }

    private static List<String> listMarkedIds(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.matches("\\" + PREFIX + "\\p{XDigit}{" + ClusterIdentity.ID_LENGTH + "}"))
                    .map(name -> name.substring(PREFIX.length()))
                    .toList();
        }
    }
}
