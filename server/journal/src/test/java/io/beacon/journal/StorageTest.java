package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.SegmentFormat;
import io.beacon.journal.storage.StorageLoader;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks how a replica's files survive crashes, damage and a full disk. */
class StorageTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);
    private final SimulatedDisk disk = group.getDisk(0);
    private final JournalFiles files = new JournalFiles(disk.openDisk(), 0);

    /** etcd issue 5230: a torn write prevented the restart. */
    @Test
    void shouldLoadAfterLastBatchIsTruncatedOrZeroedAtEveryOffset() throws IOException {
        commitAndSettle(2);
        int batchStart = findSegmentEnd();
        commitAndSettle(3);
        int batchEnd = findSegmentEnd();
        group.killReplica(0);
        SimulatedDisk.Image image = disk.copyImage();

        for (int offset = batchStart; offset < batchEnd; offset++) {
            for (boolean truncated : List.of(true, false)) {
                disk.restoreImage(image);
                boolean changed = tearSegment(offset, batchEnd, truncated);
                StorageLoader.Result result = loadState();
                assertThat(result.state().getLog(PAIR_ID).getLastSequence()).isEqualTo(changed ? 3 : 6);
                assertThat(result.incomplete()).isFalse();
            }
        }
    }

    @Test
    void shouldReportFlippedBitAnywhereBeforeLastBatchAsDamage() throws IOException {
        commitAndSettle(2);
        int lastBatchStart = findSegmentEnd();
        commitAndSettle(3);
        group.killReplica(0);
        SimulatedDisk.Image image = disk.copyImage();

        for (int offset = 0; offset < lastBatchStart; offset++) {
            disk.restoreImage(image);
            disk.flipBit(JournalFiles.getSegmentPath(1), offset);
            assertThat(group.checkFiles(0).problems()).hasSize(1);
            assertThat(loadState().incomplete()).isTrue();
            assertThat(disk.listPaths()).anyMatch(path -> path.endsWith(".damaged"));
        }
    }

    /** NATS 2.12.1: file corruption on a minority lost acknowledged writes. */
    @Test
    void shouldRestoreEntriesAfterDamageOnOneOfTwoHolders() {
        group.killReplica(2);
        commitAndSettle(2);
        commitAndSettle(2);
        writer.close();
        group.killReplica(0);
        disk.flipBit(JournalFiles.getSegmentPath(1), SegmentFormat.HEADER_LENGTH);
        group.startStoppedReplicas();
        group.waitUntilReady();
        group.killReplica(1);

        assertThat(new SimulatedClient(group, 1).takeOver(PAIR_ID).committedSequence)
                .isEqualTo(6);
        group.verifyLog(PAIR_ID);
    }

    /** etcd 3.5: the applied index was persisted ahead of the state. */
    @Test
    void shouldLoadSameLogAfterPowerLossAtEachStepOfArchiving() throws IOException {
        for (int operationCount = 0; operationCount < 60; operationCount++) {
            group.startStoppedReplicas();
            group.waitUntilReady();
            group.killReplica(2);
            group.getHost(0).losePowerDuringDiskOperation(operationCount);
            while (group.getProcess(0).isAlive()) {
                writer.appendEntries(20);
                group.waitUntil(
                        "commit or power loss",
                        () -> writer.getUncommittedCount() == 0
                                || !group.getProcess(0).isAlive());
            }

            assertThat(group.checkFiles(0).problems()).isEmpty();
            assertThat(loadState().state().getLog(PAIR_ID).getLastSequence())
                    .isGreaterThanOrEqualTo(writer.committedSequence);
        }
        group.startStoppedReplicas();
        writer.waitUntilCommitted();
        group.hideFromVerifier(1);
        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldStopAcksOnFullDiskAndResumeWhenSpaceReturns() {
        group.killReplica(2);
        disk.setCapacityBytes(disk.getUsedBytes());
        writer.appendEntries(1000);
        group.world.runFor(5 * SECOND);
        assertThat(writer.committedSequence).isLessThan(1001);
        assertThat(group.getNotReadyReason(0)).startsWith("cannot write the journal");

        disk.setCapacityBytes(Long.MAX_VALUE);
        commitAndSettle(10);

        assertThat(group.checkFiles(0).problems()).isEmpty();
        group.hideFromVerifier(1);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldBoundSegmentsAndNotReadOldArchivesAtRestart() throws IOException {
        writer.commitEntries(20_000);
        group.world.runFor(SECOND);
        group.killReplica(0);
        assertThat(files.listSegmentIds()).hasSizeLessThanOrEqualTo(4);
        assertThat(disk.getUsedBytes()).isLessThan(20_000 * 68 / 2);
        long newestArchiveId = files.findNewestArchiveId(0);
        for (long segmentId = 1; segmentId < newestArchiveId; segmentId++) {
            files.disk().deleteFile(JournalFiles.getArchivePath(segmentId));
        }

        StorageLoader.Result result = loadState();

        assertThat(result.state().getLog(PAIR_ID).getLastSequence()).isEqualTo(20_001);
        assertThat(20_001 - result.state().getLog(PAIR_ID).getArchivedSequence())
                .isLessThanOrEqualTo(10);
    }

    @Test
    void shouldRewriteDamagedAndMissingArchiveFilesFromPeers() throws IOException {
        Writer otherWriter = new SimulatedClient(group, 1).takeOver(2);
        for (int round = 0; round < 100; round++) {
            writer.commitEntries(20);
            otherWriter.commitEntries(3);
        }
        group.world.runFor(SECOND);
        disk.flipBit(JournalFiles.getArchivePath(1), 0);
        disk.flipBit(JournalFiles.getArchivePath(files.findNewestArchiveId(0)), 0);
        for (long segmentId = 4; segmentId <= 6; segmentId++) {
            files.disk().deleteFile(JournalFiles.getArchivePath(segmentId));
        }
        assertThat(group.checkFiles(0).problems()).hasSize(5);

        group.world.runFor(20 * SECOND);

        assertThat(group.checkFiles(0).problems()).isEmpty();
        group.killReplica(1);
        group.killReplica(2);
        group.verifyLog(PAIR_ID);
        group.verifyLog(2);
    }

    @Test
    void shouldRecoverWhenOnlyReplicaThatKnowsCommitHasDamagedArchive() throws IOException {
        ScriptedWriter script = damageOnlyReplicaThatKnowsCommit();
        for (int index = 0; index < 3; index++) {
            group.restartReplica(index);
        }

        group.waitUntilReady();

        assertThat(script.sendFence(2)).isEqualTo("granted sequence=102 term=2");
    }

    /** The takeover adopts the log of replica 0, which the voting replica 1 has to copy. */
    @Test
    void shouldTakeOverWhenOnlyReplicaThatKnowsCommitHasDamagedArchive() throws IOException {
        damageOnlyReplicaThatKnowsCommit();
        group.startReplica(0);
        group.waitUntilReady();
        // Otherwise replica 1 would copy its only peer's log before the takeover.
        group.world.getNetwork().cut("journal-0", "journal-1");
        group.killReplica(2);
        ScriptedWriter successor = new ScriptedWriter(group, 3);

        assertThat(successor.sendFence(0)).isEqualTo("granted sequence=102 term=2");
        assertThat(successor.sendFence(1)).isEqualTo("granted sequence=101 term=2");
        assertThat(successor.sendAppend(1, 102, 2, 0, 0)).isEqualTo("refused");
        group.world.getNetwork().healAll();
        assertThat(successor.sendAppend(1, 102, 2, 1, 0)).isEqualTo("ack 103");
    }

    /** No writer tells replica 1 of the commit, as in the log of a FIX session that is logged out. */
    @Test
    void shouldRepairIdleLogFromPeerThatDoesNotKnowCommit() throws IOException {
        damageOnlyReplicaThatKnowsCommit();
        group.startReplica(0);
        group.restartReplica(2);

        group.waitUntilReady();

        group.world.runFor(20 * SECOND);
        assertThat(group.checkFiles(0).problems()).isEmpty();
    }

    @Test
    void shouldRecoverFromPeersWithMoreThan65535Logs() {
        new ScriptedWriter(group, 2).createEmptyLogs(1, 70_000);
        commitAndSettle(3);
        group.restartReplica(0);

        group.waitUntilReady();

        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldFindEntriesAcrossArchiveDirectories() throws IOException {
        JournalSettings settings = new JournalSettings(256, 256, 64 << 10, 64 << 10, 4 << 10, 0, 4, 64, 60_000, 4);
        SimulatedGroup tinyGroup = new SimulatedGroup(1, settings);
        Writer tinyWriter = new SimulatedClient(tinyGroup, 0).takeOver(PAIR_ID);
        JournalFiles tinyFiles = new JournalFiles(tinyGroup.getDisk(0).openDisk(), 0);
        while (tinyFiles.findNewestArchiveId(1000) < 1010) {
            tinyWriter.commitEntries(500);
        }
        tinyGroup.restartReplica(0);
        tinyGroup.waitUntilReady();

        tinyGroup.hideFromVerifier(1);
        tinyGroup.hideFromVerifier(2);
        tinyGroup.verifyLog(PAIR_ID);
        assertThat(tinyGroup.checkFiles(0).problems()).isEmpty();
    }

    @Test
    void shouldNoticeThatTheLastWrittenSegmentIsMissing() throws IOException {
        commitAndSettle(2000);
        group.killReplica(0);
        group.killReplica(2);
        List<Long> segmentIds = files.listSegmentIds();
        files.disk().deleteFile(JournalFiles.getSegmentPath(segmentIds.get(segmentIds.size() - 2)));

        assertThat(group.checkFiles(0).problems()).singleElement().asString().contains("segment is missing");
        group.startReplica(0);
        group.world.runFor(SECOND);
        assertThat(group.declareLost(2, 0, false).detail()).contains("empty or damaged");
        group.startReplica(2);
        group.waitUntilRedundant();
        assertThat(group.checkFiles(0).problems()).isEmpty();
    }

    @Test
    void shouldWaitForMissingArchiveDirectory() throws IOException {
        commitAndSettle(2000);
        group.killReplica(0);
        List<String> paths = disk.listPaths().stream()
                .filter(path -> path.startsWith("journal/archive"))
                .toList();
        for (String path : paths) {
            files.disk().renameFile(path, "unmounted/" + path);
        }
        group.startReplica(0);
        group.world.runFor(SECOND);
        assertThat(group.getNotReadyReason(0)).contains("journal/archive has no files");

        for (String path : paths) {
            files.disk().renameFile("unmounted/" + path, path);
        }
        group.waitUntilReady();
        assertThat(disk.listPaths()).noneMatch(path -> path.endsWith(".damaged"));
    }

    @Test
    void shouldRefuseBudgetsThatExceedDirectMemory() {
        group.getHost(0).setDirectMemoryLimitBytes(256 << 20);

        assertThatThrownBy(() -> new JournalNode(
                        group.getProcess(0).getEnvironment(),
                        group.catalog,
                        group.catalog.members().get(0),
                        JournalSettings.createDefault()))
                .hasMessageContaining("direct_memory_mebibytes is too small");
    }

    @Test
    void shouldRefuseDiskOfAnotherMember() {
        group.killReplica(0);
        disk.restoreImage(group.getDisk(1).copyImage());

        assertThatThrownBy(this::loadState).hasMessageContaining("memberIndex=1; expected");
    }

    /** Replica 0 is stopped and has 102 entries, of which it knows 101 as committed. Replica 1 has 101, and knows 1. */
    private ScriptedWriter damageOnlyReplicaThatKnowsCommit() throws IOException {
        ScriptedWriter script = new ScriptedWriter(group, 2);
        commitAndSettle(0);
        writer.close();
        script.sendAppend(1, 1, 1, 100, 1);
        script.sendAppend(0, 1, 1, 101, 101);
        group.killReplica(0);
        loadState();
        long newestArchiveId = files.findNewestArchiveId(0);
        for (long segmentId = 1; segmentId <= newestArchiveId; segmentId++) {
            if (!new ArchiveReader(files).readRow(segmentId, PAIR_ID).blocks().isEmpty()) {
                disk.flipBit(JournalFiles.getArchivePath(segmentId), 0);
            }
        }
        return script;
    }

    private void commitAndSettle(int entryCount) {
        writer.commitEntries(entryCount);
        group.world.runFor(SECOND);
    }

    private StorageLoader.Result loadState() throws IOException {
        return new StorageLoader(files, JournalSettings.createSmall(), 0).loadState(false);
    }

    private int findSegmentEnd() throws IOException {
        return SegmentFormat.HEADER_LENGTH
                + SegmentFormat.scanSegment(files, 1).batches().stream()
                        .mapToInt(batch -> SegmentFormat.BATCH_HEADER_LENGTH + batch.remaining())
                        .sum();
    }

    /** Returns whether the content changed; zeroing bytes that are zero does not change it. */
    private boolean tearSegment(int offset, int endOffset, boolean truncated) throws IOException {
        try (DiskFile file = files.disk().openFile(JournalFiles.getSegmentPath(1))) {
            ByteBuffer zeros = ByteBuffer.allocate(endOffset - offset);
            boolean changed = truncated || !zeros.equals(JournalFiles.readBytes(file, offset, zeros.capacity()));
            if (truncated) {
                file.truncate(offset);
            } else {
                file.write(zeros, offset);
            }
            return changed;
        }
    }
}
