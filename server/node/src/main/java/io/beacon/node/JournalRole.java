package io.beacon.node;

import io.beacon.cluster.ClusterFile;
import io.beacon.cluster.Role;
import io.beacon.journal.CheckpointService;
import io.beacon.journal.JournalNode;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.archive.ArchiveDirectories;
import io.beacon.runtime.disk.BootRecord;
import io.beacon.runtime.disk.FileDisk;
import io.beacon.runtime.disk.TmpfsRecord;
import io.beacon.runtime.metrics.Metric;
import io.beacon.runtime.metrics.MetricSink;
import io.beacon.runtime.metrics.MetricSource;
import io.beacon.snapshot.CheckpointSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a journal replica, and its checkpoint server on another event loop so that it never delays an append. */
final class JournalRole implements NodeRole {
    private static final Metric ARCHIVE_SPACE = Metric.createGauge(
            "journal_archive_disk_bytes",
            "The file system of each directory with archive files.",
            "state",
            "directory");

    private final Path witnessDirectory;
    private final JournalSettings journalSettings;
    private final CheckpointSettings checkpointSettings;

    JournalRole(ClusterFile file) {
        witnessDirectory = file.getDataDirectory().resolve("witnesses");
        journalSettings = file.getSettings(Role.JOURNAL.getLabel(), JournalSettings.createDefault());
        checkpointSettings = file.getSettings(ClusterFile.CHECKPOINT_SECTION, CheckpointSettings.createDefault());
    }

    @Override
    public void start(NodeContext context) throws IOException {
        FileDisk witnessDisk =
                FileDisk.open(witnessDirectory.resolve(context.getMember().getName()));

        context.getMonitor().addProbe(new MetricSource() {
            @Override
            public void collectMetrics(MetricSink sink) {
                for (String path : ArchiveDirectories.PATHS) {
                    File directory = context.getDataDirectory().resolve(path).toFile();
                    if (directory.exists()) {
                        sink.addValue(ARCHIVE_SPACE, (double) directory.getUsableSpace(), "free", path);
                        sink.addValue(ARCHIVE_SPACE, (double) directory.getTotalSpace(), "total", path);
                    }
                }
            }
        });
        Path recordDirectory = Path.of("/dev/shm/beacon-" + System.getProperty("user.name"));
        String markName = context.getCatalog().clusterId() + "-"
                + context.getMember().getName() + "-" + context.getMember().getInternalAddress();
        BootRecord markRecord = TmpfsRecord.openRecord(recordDirectory, markName);
        // A copy of the data in another directory, such as a rehearsal in its own network, has its own witness.
        int directoryHash =
                witnessDirectory.toAbsolutePath().normalize().toString().hashCode();
        BootRecord witnessRecord =
                TmpfsRecord.openRecord(recordDirectory, markName + "-witness-" + Integer.toHexString(directoryHash));
        CheckpointService checkpoints =
                new CheckpointService(context.getCatalog(), context.getMember(), checkpointSettings);
        context.startEnvironment("journal", environment -> {
            JournalNode node = new JournalNode(environment, context.getCatalog(), context.getMember(), journalSettings);
            node.setCatalogListener(context.getLiveCatalog().createWriter(environment));
            node.setWitness(witnessDisk, witnessRecord);
            node.setMarkRecord(markRecord);
            node.setCheckpointService(checkpoints);
            node.start();
        });
        context.startEnvironment("checkpoint", checkpoints::start);
    }
}
