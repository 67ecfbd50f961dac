package io.beacon.cli;

import io.beacon.cluster.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The --cluster option of every command that needs a cluster file. */
final class ClusterFileOption {
    private static final Path DEFAULT_FILE = Path.of("cluster.yaml");

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            defaultValue = "${env:BEACON_CLUSTER}",
            description = "The cluster file. Default: BEACON_CLUSTER from the environment, else cluster.yaml in the"
                    + " working directory.")
    @Nullable
    Path file;

    ClusterFile readFile() {
        if (file != null) {
            return ClusterFile.readFile(file);
        }
        if (!Files.exists(DEFAULT_FILE)) {
            throw new IllegalArgumentException(
                    Files.exists(Path.of("cluster.yml"))
                            ? "cluster.yml is not read by default; rename it to cluster.yaml, or pass --cluster"
                            : "there is no " + DEFAULT_FILE.toAbsolutePath()
                                    + "; pass --cluster, or set BEACON_CLUSTER");
        }
        return ClusterFile.readFile(DEFAULT_FILE);
    }
}
