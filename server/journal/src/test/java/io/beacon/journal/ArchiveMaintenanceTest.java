package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.journal.storage.JournalFiles.ARCHIVE_DIRECTORY;
import static io.beacon.journal.storage.JournalFiles.OFFLOAD_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.archive.ArchiveReader;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.journal.storage.Marker;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The offload and the scrub of replica 2. */
class ArchiveMaintenanceTest {
    private static final int PAIR_ID = 1;
    private static final int KEPT_FILE_COUNT = 3;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);

    @Test
    void shouldKeepOnlyNewestFilesAndServeAllEntriesDespitePowerLosses() throws IOException {
        writer.commitEntries(5000);
        group.configureOffload(2, KEPT_FILE_COUNT);
        for (int operationCount = 0; operationCount < 100; operationCount++) {
            group.getHost(2).losePowerDuringDiskOperation(operationCount);
            while (group.getProcess(2).isAlive()) {
                writer.commitEntries(100);
            }
            group.startReplica(2);
            group.waitUntilReady();
        }
        group.world.runFor(3 * SECOND);

        assertThat(listFiles(ARCHIVE_DIRECTORY)).hasSize(KEPT_FILE_COUNT);
        verifyReplica();
    }

    @Test
    void shouldRepairDamagedFileBeforeAndAfterItIsMoved() throws IOException {
        writer.commitEntries(5000);
        group.getDisk(2).flipBit(JournalFiles.getArchivePath(4), 0);
        group.configureOffload(2, KEPT_FILE_COUNT);
        group.world.runFor(3 * SECOND);
        assertThat(listFiles(ARCHIVE_DIRECTORY)).hasSize(KEPT_FILE_COUNT);
        assertThat(group.checkFiles(2).problems()).isEmpty();

        group.getDisk(2).flipBit(JournalFiles.getArchivePath(OFFLOAD_DIRECTORY, 5), 0);
        group.world.runFor(10 * SECOND);

        assertThat(listFiles(ARCHIVE_DIRECTORY)).hasSize(KEPT_FILE_COUNT);
        verifyReplica();
    }

    @Test
    void shouldReportUnmountedDirectoryAndNeitherMoveNorRewriteFiles() throws IOException {
        group.configureOffload(2, KEPT_FILE_COUNT);
        writer.commitEntries(5000);
        group.world.runFor(2 * SECOND);
        List<Long> offloadedIds = listFiles(OFFLOAD_DIRECTORY);
        renameFiles(offloadedIds, OFFLOAD_DIRECTORY, "unmounted");
        openFiles().disk().deleteFile(Marker.KEPT_FILE_COUNT.formatPath(KEPT_FILE_COUNT));

        group.restartReplica(2);
        writer.commitEntries(2000);
        group.world.runFor(10 * SECOND);

        assertThat(group.isReady(2)).isTrue();
        assertThat(group.getDegradedReason(2)).contains("journal/offloaded is not mounted");
        assertThat(listFiles(OFFLOAD_DIRECTORY)).isEmpty();
        renameFiles(offloadedIds, "unmounted", OFFLOAD_DIRECTORY);
        group.configureOffload(2, KEPT_FILE_COUNT);
        verifyReplica();
    }

    @Test
    void shouldScrubOldFileAlthoughReplicaRestartsDuringEachPass() {
        writer.commitEntries(20_000);
        group.restartReplica(2);
        group.getDisk(2).flipBit(JournalFiles.getArchivePath(20), 0);
        assertThat(group.checkFiles(2).problems()).hasSize(1);

        for (int restartCount = 0; restartCount < 20; restartCount++) {
            group.world.runFor(2 * SECOND);
            group.restartReplica(2);
        }

        assertThat(group.checkFiles(2).problems()).isEmpty();
    }

    @Test
    void shouldNotOverwriteFileThatACopyOfTheReplicaHasOffloaded() throws IOException {
        SimulatedGroup copy = SimulatedGroup.startGroup(2);
        new SimulatedClient(copy, 0).takeOver(PAIR_ID + 1).commitEntries(2000);
        copy.world.runFor(SECOND);
        ByteBuffer foreignContent = new JournalFiles(copy.getDisk(2).openDisk(), 2).readWholeArchive(1);
        JournalFiles offloaded = new JournalFiles(group.getDisk(2).openDisk(), 2, new AtomicLong(1));
        offloaded.writeVerifiedArchive(1, foreignContent.duplicate());
        writer.commitEntries(5000);

        group.configureOffload(2, KEPT_FILE_COUNT);
        group.world.runFor(3 * SECOND);

        assertThat(offloaded.readWholeArchive(1)).isEqualTo(foreignContent);
        assertThat(listFiles(ARCHIVE_DIRECTORY)).contains(1L);
        assertThat(group.getDegradedReason(2)).contains("exists with other content");
    }

    /** The other history has the same ranges in its files. With oneFile, the newest offloaded file is this replica's. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldNeitherServeNorOverwriteOffloadedFilesOfAnotherHistory(boolean oneFile) throws IOException {
        List<Long> offloadedIds = offloadEntries();
        List<Long> foreignIds = oneFile ? List.of(2L) : offloadedIds;

        JournalFiles foreignFiles = mountFilesOfAnotherHistory(foreignIds);

        assertForeignFilesAreRefused(foreignFiles, foreignIds);
        renameFiles(foreignIds, OFFLOAD_DIRECTORY, "elsewhere");
        group.world.runFor(2 * SECOND);
        verifyReplica();
    }

    /** The list of checksums is set aside during the repair, because release 0.4.0 neither reads nor updates it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldAcceptAnOffloadedFileThatAnEarlierReleaseHasRepaired(boolean newestFile) throws IOException {
        String listPath = JournalFiles.WAL_DIRECTORY + "/offloaded-checksums";
        offloadEntries();
        group.restartReplica(2);
        group.world.runFor(3 * SECOND);
        long repairedId = newestFile ? Collections.max(listFiles(OFFLOAD_DIRECTORY)) : 2;
        // No further file is offloaded.
        group.configureOffload(2, 1000);
        group.killReplica(2);
        openFiles().disk().renameFile(listPath, "earlier-list");
        renameFiles(List.of(repairedId), OFFLOAD_DIRECTORY, "elsewhere");
        startAndReadReplica();
        assertThat(listFiles(OFFLOAD_DIRECTORY)).contains(repairedId);
        assertThat(group.getDegradedReason(2)).isNull();
        group.killReplica(2);
        openFiles().disk().renameFile("earlier-list", listPath);

        startAndReadReplica();

        assertThat(group.getDegradedReason(2)).isNull();
        verifyReplica();
    }

    @Test
    void shouldRefuseARepairedFileOfAnotherHistory() throws IOException {
        offloadEntries();
        SimulatedGroup other = createOtherHistory();
        JournalFiles foreignFiles = new JournalFiles(other.getDisk(2).openDisk(), 2);
        other.getDisk(2).flipBit(JournalFiles.getArchivePath(2), 0);
        other.world.runFor(10 * SECOND);
        assertThat(new ArchiveReader(foreignFiles).hasState(2)).isFalse();

        mountFiles(foreignFiles, List.of(2L));

        assertForeignFilesAreRefused(foreignFiles, List.of(2L));
    }

    private void startAndReadReplica() {
        group.startReplica(2);
        SimulatedClient client = new SimulatedClient(group, 1);
        group.world.getNetwork().cut(client.hostName, "journal-0");
        group.world.getNetwork().cut(client.hostName, "journal-1");
        client.startReader(PAIR_ID, 1);
        group.world.runFor(15 * SECOND);
        client.process.kill();
    }

    @Test
    void shouldListFilesThatAnEarlierReleaseHasOffloaded() throws IOException {
        List<Long> offloadedIds = offloadEntries();
        group.killReplica(2);
        openFiles().disk().deleteFile(JournalFiles.WAL_DIRECTORY + "/offloaded-checksums");
        group.startReplica(2);
        group.waitUntilRedundant();
        group.world.runFor(3 * SECOND);

        assertForeignFilesAreRefused(mountFilesOfAnotherHistory(offloadedIds), offloadedIds);
    }

    @Test
    void shouldOffloadAgainAfterReturningToAnOlderDisk() throws IOException {
        returnToOlderDisk(Map.of());

        assertThat(group.getDegradedReason(2)).isNull();
        assertThat(listFiles(ARCHIVE_DIRECTORY)).hasSize(KEPT_FILE_COUNT);
        verifyReplica();
    }

    /** A copy of the cluster shares the entries from before it was made, so only its newest file is sure to differ. */
    @Test
    void shouldKeepEveryFileOfAVolumeWhoseNewestFileIsOfAnotherHistory() throws IOException {
        SimulatedGroup other = createOtherHistory();
        new SimulatedClient(other, 1).takeOver(PAIR_ID + 1).commitEntries(10_000);
        other.world.runFor(3 * SECOND);
        JournalFiles foreignFiles = new JournalFiles(other.getDisk(2).openDisk(), 2);
        long newestId = foreignFiles.findNewestArchiveId(0);

        returnToOlderDisk(Map.of(newestId, foreignFiles.readWholeArchive(newestId)));

        assertThat(group.getDegradedReason(2)).contains("exists with other content");
        assertThat(group.getDisk(2).listPaths()).noneMatch(path -> path.endsWith(".replaced"));
    }

    /** The offload volume keeps the later files, and gains addedFiles. */
    private void returnToOlderDisk(Map<Long, ByteBuffer> addedFiles) throws IOException {
        var unused = offloadEntries();
        SimulatedDisk.Image image = group.getDisk(2).copyImage();
        Map<Long, ByteBuffer> volumeFiles = new TreeMap<>(addedFiles);
        JournalFiles offloaded = new JournalFiles(group.getDisk(2).openDisk(), 2, new AtomicLong(Long.MAX_VALUE));
        for (long id : offloadEntries()) {
            volumeFiles.put(id, offloaded.readWholeArchive(id));
        }
        group.killReplica(2);
        group.getDisk(2).restoreImage(image);
        for (Map.Entry<Long, ByteBuffer> file : volumeFiles.entrySet()) {
            openFiles().writeFile(JournalFiles.getArchivePath(OFFLOAD_DIRECTORY, file.getKey()), file.getValue());
        }
        group.startReplica(2);
        writer.commitEntries(5000);
        group.world.runFor(30 * SECOND);
    }

    private List<Long> offloadEntries() throws IOException {
        group.configureOffload(2, KEPT_FILE_COUNT);
        writer.commitEntries(5000);
        group.world.runFor(3 * SECOND);
        return listFiles(OFFLOAD_DIRECTORY);
    }

    private static SimulatedGroup createOtherHistory() {
        SimulatedGroup other = SimulatedGroup.startGroup(1);
        Writer otherWriter = new SimulatedClient(other, 0).takeOver(PAIR_ID);
        var unused = other.createEntryId();
        otherWriter.timestampNanos = 1;
        otherWriter.commitEntries(5000);
        other.world.runFor(3 * SECOND);
        return other;
    }

    private JournalFiles mountFilesOfAnotherHistory(List<Long> ids) throws IOException {
        JournalFiles foreignFiles =
                new JournalFiles(createOtherHistory().getDisk(2).openDisk(), 2);
        mountFiles(foreignFiles, ids);
        return foreignFiles;
    }

    private void mountFiles(JournalFiles foreignFiles, List<Long> ids) throws IOException {
        group.killReplica(2);
        for (long id : ids) {
            openFiles()
                    .writeFile(JournalFiles.getArchivePath(OFFLOAD_DIRECTORY, id), foreignFiles.readWholeArchive(id));
        }
        group.startReplica(2);
    }

    /** The oracle fails if the reader receives an entry of the other history. */
    private void assertForeignFilesAreRefused(JournalFiles foreignFiles, List<Long> ids) throws IOException {
        SimulatedClient client = new SimulatedClient(group, 1);
        group.world.getNetwork().cut(client.hostName, "journal-0");
        group.world.getNetwork().cut(client.hostName, "journal-1");
        client.startReader(PAIR_ID, 1);
        group.world.runFor(10 * SECOND);
        client.process.kill();

        assertThat(group.getDegradedReason(2)).contains("is of another disk or history");
        assertThat(group.checkFiles(2).problems()).isNotEmpty();
        JournalFiles offloaded = new JournalFiles(group.getDisk(2).openDisk(), 2, new AtomicLong(Long.MAX_VALUE));
        for (long id : ids) {
            assertThat(offloaded.readWholeArchive(id)).isEqualTo(foreignFiles.readWholeArchive(id));
        }
    }

    private void verifyReplica() {
        group.waitUntilRedundant();
        assertThat(group.checkFiles(2).problems()).isEmpty();
        group.killReplica(0);
        group.killReplica(1);
        group.verifyLog(PAIR_ID);
    }

    private void renameFiles(List<Long> ids, String sourceRoot, String targetRoot) throws IOException {
        for (long id : ids) {
            openFiles()
                    .disk()
                    .renameFile(
                            JournalFiles.getArchivePath(sourceRoot, id), JournalFiles.getArchivePath(targetRoot, id));
        }
    }

    private List<Long> listFiles(String root) throws IOException {
        return openFiles().listIds(JournalFiles.getArchiveDirectory(root, 1), JournalFiles.ARCHIVE_SUFFIX);
    }

    private JournalFiles openFiles() {
        return new JournalFiles(group.getDisk(2).openDisk(), 2);
    }
}
