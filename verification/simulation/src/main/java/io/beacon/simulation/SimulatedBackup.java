package io.beacon.simulation;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.coordinator.api.AdminService;
import io.beacon.journal.backup.BlockingClient;
import io.beacon.journal.backup.CheckpointBackup;
import io.beacon.journal.backup.GroupBackup;
import io.beacon.journal.backup.GroupCopy;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.runtime.Environment;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import io.beacon.snapshot.CheckpointFiles;
import io.beacon.snapshot.CheckpointId;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A backup of one journal group, which the command's own code fills while the cluster trades. */
final class SimulatedBackup implements BlockingClient {
    final SimulatedDisk disk;

    private final Simulation simulation;
    private final int group;
    private final SimulatedProcess process;

    SimulatedBackup(Simulation simulation, int group) {
        this.simulation = simulation;
        this.group = group;
        process = simulation.world.startProcess("backup", environment -> {});
        disk = simulation.world.getHost("backup-volume").getDisk();
    }

    @Override
    public void executeTask(Consumer<Environment> task) {
        process.execute(() -> task.accept(process.getEnvironment()));
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> result, long timeoutNanos) {
        var unused = simulation.world.runUntil(result::isDone, timeoutNanos);
    }

    /** Copies the group's first replica, and returns the copied logs. */
    GroupCopy updateBackup() throws IOException {
        Catalog catalog = Objects.requireNonNull(simulation.cluster.callAdmin(AdminService::getCatalog));
        List<Member> replicas = catalog.getJournalGroup(group);
        JournalFiles files = new JournalFiles(disk.openDisk(), replicas.get(0).index());
        GroupBackup entries = new GroupBackup(this, catalog, group);
        CheckpointBackup checkpoints = new CheckpointBackup(this, files.disk());
        checkpoints.downloadCheckpoints(replicas);
        GroupCopy logs = new GroupCopy(files, entries.copyFrom(replicas.get(0), files));
        var unused = checkpoints.publishCheckpoints(logs);
        return logs;
    }

    /** Restores the backup's checkpoints for logs to an empty disk, and returns them by pairId. */
    Map<Integer, List<CheckpointId>> restoreCheckpoints(GroupCopy logs) throws IOException {
        SimulatedDisk restoredDisk = simulation.world.getHost("restored-volume").getDisk();
        restoredDisk.wipe();
        CheckpointFiles restored = new CheckpointFiles(restoredDisk.openDisk());
        var unused = CheckpointBackup.restoreCheckpoints(new CheckpointFiles(disk.openDisk()), logs, restored);
        return restored.listCheckpointsByPairId();
    }
}
