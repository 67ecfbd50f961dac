package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.archive.ArchiveIndex;
import io.beacon.journal.backup.BlockingClient;
import io.beacon.journal.backup.GroupBackup;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.SegmentFormat;
import io.beacon.runtime.Environment;
import io.beacon.runtime.security.ClusterIdentity;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/** A backup directory of a {@link SimulatedGroup}, which the command's own code fills from one replica. */
final class SimulatedBackup implements BlockingClient {
    static final String HOST_NAME = "operator";

    private final SimulatedGroup group;
    private final int sourceIndex;
    private final SimulatedDisk disk;
    private final SimulatedProcess process;
    private final ObjLongConsumer<BooleanSupplier> runUntil;
    private long lastFileId;
    private Map<Integer, Long> acknowledgedSequences = Map.of();

    SimulatedBackup(SimulatedGroup group, int sourceIndex) {
        this(group, sourceIndex, group.world::runUntil);
    }

    /** runUntil advances the world while the backup waits, until its condition holds or its timeout has expired. */
    SimulatedBackup(SimulatedGroup group, int sourceIndex, ObjLongConsumer<BooleanSupplier> runUntil) {
        this.group = group;
        this.sourceIndex = sourceIndex;
        this.runUntil = runUntil;
        disk = group.world.getHost("backup-" + group.createEntryId()).getDisk();
        process = group.world.startProcess(HOST_NAME, environment -> {});
    }

    @Override
    public void executeTask(Consumer<Environment> task) {
        process.execute(() -> task.accept(process.getEnvironment()));
    }

    @Override
    public void awaitCompletion(CompletableFuture<?> result, long timeoutNanos) {
        runUntil.accept(result::isDone, timeoutNanos);
    }

    int getSourceIndex() {
        return sourceIndex;
    }

    long getLastFileId() {
        return lastFileId;
    }

    JournalFiles openFiles() {
        return new JournalFiles(disk.openDisk(), group.getMember(sourceIndex).index());
    }

    void updateBackup() throws IOException {
        Map<Integer, Long> sequencesAtStart = group.oracle.getLastSequences();
        lastFileId = new GroupBackup(this, group.catalog, group.groupIndex)
                .copyFrom(group.getMember(sourceIndex), openFiles());
        acknowledgedSequences = sequencesAtStart;
    }

    /** Restores the last successful backup in another world, which must serve and continue what was acknowledged before it. */
    void verifyRestore() {
        SimulatedGroup restored = new SimulatedGroup(1, JournalSettings.createSmall());
        for (int index = 0; index < 3; index++) {
            restored.killReplica(index);
            restored.getDisk(index).wipe();
            restoreFiles(new JournalFiles(restored.getDisk(index).openDisk(), index));
            assertThat(restored.checkFiles(index).problems()).isEmpty();
        }
        restored.startStoppedReplicas();
        restored.waitUntilReady();
        SimulatedClient client = new SimulatedClient(restored, 0);
        acknowledgedSequences.forEach((pairId, sequence) -> {
            restored.oracle.copyEntries(group.oracle, pairId, sequence);
            client.takeOver(pairId).waitUntilCommitted();
            restored.verifyLog(pairId);
        });
    }

    private void restoreFiles(JournalFiles target) {
        try {
            for (long fileId = 1; fileId <= lastFileId; fileId++) {
                ByteBuffer file = openFiles().readWholeArchive(fileId);
                byte[] content = new byte[file.remaining()];
                file.get(content);
                target.writeVerifiedArchive(
                        fileId, ArchiveIndex.convertFile(content, fileId, ClusterIdentity.NONE, target));
            }
            target.writeFile(
                    JournalFiles.getSegmentPath(lastFileId + 1),
                    SegmentFormat.encodeHeader(target.memberIndex(), lastFileId + 1, 1));
            target.createMarker(JournalFiles.RESTORED_MARKER_PATH);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
