package io.beacon.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.security.ClusterIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** The file that names the cluster of a machine. It is beside the members' directories, so it outlasts an emptied one. */
public record ClusterIdFile(Path dataDirectory) {
    public Path getPath() {
        return dataDirectory.resolve("cluster-id");
    }

    /** Returns {@link ClusterIdentity#NONE} if the file is absent, or this user has no access to its directory. */
    public String readClusterId() {
        if (!Files.exists(getPath())) {
            return ClusterIdentity.NONE;
        }
        try {
            String clusterId = new String(Files.readAllBytes(getPath()), UTF_8).strip();
            if (!ClusterIds.isValid(clusterId)) {
                throw new IllegalStateException("the file does not contain a cluster identifier: path=" + getPath()
                        + "; delete it, or set cluster_id in the cluster file");
            }
            return clusterId;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + getPath() + ": " + e, e);
        }
    }

    /** Atomically and durably replaces the file. The caller excludes other writers. */
    public void writeClusterId(String clusterId) throws IOException {
        Path temporary = dataDirectory.resolve("cluster-id.tmp");
        Files.writeString(
                temporary,
                clusterId + "\n",
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.SYNC);
        Files.move(temporary, getPath(), StandardCopyOption.ATOMIC_MOVE);
        FileDisk.forceDirectory(dataDirectory);
    }
}
