package io.beacon.bench.run;

import io.beacon.bench.scenario.Fault;
import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Member;
import io.beacon.launcher.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** Replaces the data directories of a temporary cluster's nodes with empty or old ones. */
final class DiskImages {
    private DiskImages() {}

    /** Copies the directory of each node that a fault restarts with an old disk. The node is paused meanwhile. */
    static void copyOldDisks(List<Fault> faults, LocalCluster processes) {
        ClusterFile file = processes.getFile();
        faults.stream()
                .filter(fault -> fault.disk == Fault.DiskState.OLD)
                .flatMap(fault -> FaultVictims.listVictims(
                        fault, FaultVictims.getIndexedMember(fault, file.getCatalog()), file.getCatalog())
                        .stream())
                .distinct()
                .forEach(member -> {
                    processes.pauseMember(member);
                    try {
                        copyRecursively(
                                file.getDataDirectory(member),
                                getImageDirectory(file).resolve(member.getName()));
                    } finally {
                        processes.resumeMember(member);
                    }
                });
    }

    /** The member must not be running. */
    static void replaceDisk(ClusterFile file, Member member, Fault.DiskState state) {
        if (state != Fault.DiskState.INTACT) {
            OutputDirectory.deleteRecursively(file.getDataDirectory(member));
        }
        if (state == Fault.DiskState.OLD) {
            copyRecursively(getImageDirectory(file).resolve(member.getName()), file.getDataDirectory(member));
        }
    }

    static void deleteImages(ClusterFile file) {
        OutputDirectory.deleteRecursively(getImageDirectory(file));
    }

    private static Path getImageDirectory(ClusterFile file) {
        return file.getPath().resolveSibling("old-disks");
    }

    private static void copyRecursively(Path source, Path destination) {
        try {
            FileUtils.copyDirectory(source.toFile(), destination.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + source + " to " + destination + ": " + e, e);
        }
    }
}
