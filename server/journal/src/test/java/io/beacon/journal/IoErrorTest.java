package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.Records;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that an I/O error on one file ends no background job. */
class IoErrorTest {
    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(1);
    private final SimulatedDisk disk = group.getDisk(0);

    @BeforeEach
    void writeArchiveFiles() {
        writer.commitEntries(2000);
        group.world.runFor(SECOND);
    }

    @Test
    void shouldRewriteUnreadableArchiveFileAndLaterDamagedOnes() {
        disk.breakFile(JournalFiles.getArchivePath(5));
        disk.flipBit(JournalFiles.getArchivePath(2), 0);
        group.world.runFor(20 * SECOND);

        assertThat(group.checkFiles(0).problems()).isEmpty();
        assertThat(group.getDegradedReason(0)).isNull();
    }

    @Test
    void shouldRepairOtherFilesWhileNoPeerHasOneOfThem() {
        for (int index = 0; index < 3; index++) {
            group.getDisk(index).flipBit(JournalFiles.getArchivePath(1), 0);
        }
        group.world.runFor(10 * SECOND);
        disk.flipBit(JournalFiles.getArchivePath(7), 0);
        group.world.runFor(20 * SECOND);

        assertThat(group.checkFiles(0).problems()).singleElement().asString().contains(JournalFiles.getArchivePath(1));
        assertThat(group.getDegradedReason(0)).contains(JournalFiles.getArchivePath(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {JournalFiles.SEGMENT_SUFFIX, JournalFiles.ARCHIVE_SUFFIX})
    void shouldStartWithUnreadableNewestFile(String suffix) {
        group.killReplica(0);
        String path = disk.listPaths().stream()
                .filter(name -> name.endsWith(suffix))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        disk.breakFile(path);
        assertThat(group.checkFiles(0).problems()).anyMatch(problem -> problem.startsWith(path));

        group.startReplica(0);
        group.world.runFor(SECOND);
        assertThat(group.getNotReadyReason(0)).contains("cannot load the journal", path);
        group.waitUntilRedundant();

        assertThat(disk.listPaths()).anyMatch(name -> name.startsWith(path) && name.endsWith(".damaged"));
        group.hideFromVerifier(1);
        group.hideFromVerifier(2);
        group.verifyLog(1);
    }

    @Test
    void shouldKeepArchivingWhenTemporaryFileIsBroken() throws IOException {
        JournalFiles files = new JournalFiles(disk.openDisk(), 0);
        long newestId = files.findNewestArchiveId(0);
        disk.breakFile(JournalFiles.getArchivePath(newestId + 1) + ".tmp");
        writer.commitEntries(2000);

        assertThat(files.findNewestArchiveId(0)).isGreaterThan(newestId + 5);
    }

    @Test
    void shouldBoundEntriesInMemoryWhileNoArchiveFileCanBeWritten() throws IOException {
        group.killReplica(2);
        long nextId = new JournalFiles(disk.openDisk(), 0).findNewestArchiveId(0) + 1;
        long firstSequence = writer.committedSequence;

        for (int step = 0; step < 2000; step++) {
            disk.breakFile(JournalFiles.getArchivePath(nextId) + ".tmp");
            if (writer.getUncommittedCount() == 0) {
                writer.appendEntries(10);
            }
            group.world.runFor(SECOND / 100);
        }

        assertThat((writer.committedSequence - firstSequence) * Records.ENTRY_LENGTH)
                .isLessThanOrEqualTo(JournalSettings.createSmall().maxUnarchivedBytes());
        assertThat(group.getNotReadyReason(0)).startsWith("cannot write the journal");
        writer.waitUntilCommitted();
    }

    @Test
    void shouldBoundTheChunksOfManyLogsWhileNoArchiveFileCanBeWritten() throws IOException {
        JournalSettings settings = JournalSettings.createSmall();
        int chunkEntryCount = 1 << settings.memoryChunkShift();
        group.killReplica(2);
        long nextId = new JournalFiles(disk.openDisk(), 0).findNewestArchiveId(0) + 1;
        List<Writer> writers = new ArrayList<>();

        // Each log fills its small chunks, and then takes two large ones for one further entry.
        while (writers.size() < 300 && group.getNotReadyReason(0) == null) {
            Writer sessionWriter =
                    writer.getClient().startTakeover(JournalClient.FIRST_SESSION_LOG_ID + writers.size());
            writers.add(sessionWriter);
            for (int entryCount : new int[] {chunkEntryCount - 1, 1}) {
                disk.breakFile(JournalFiles.getArchivePath(nextId) + ".tmp");
                group.world.runFor(SECOND / 100);
                if (sessionWriter.started) {
                    sessionWriter.appendEntries(entryCount);
                }
            }
        }

        assertThat(3L * writers.size() * chunkEntryCount * Records.ENTRY_LENGTH)
                .isBetween(settings.maxUnarchivedBytes() / 2, settings.maxUnarchivedBytes() + settings.segmentBytes());
        group.waitUntil("every log has committed", () -> writers.stream()
                .allMatch(each -> each.started && each.getUncommittedCount() == 0));
    }

    @Test
    void shouldReportOffloadDirectoryThatDoesNotRespond() throws IOException {
        group.configureOffload(0, 2);
        disk.setSyncLatencyNanos(20 * SECOND, 20 * SECOND);
        group.world.runFor(15 * SECOND);
        assertThat(group.getDegradedReason(0)).contains("journal/offloaded does not return");

        disk.setSyncLatencyNanos(100_000, 600_000);
        group.world.runFor(60 * SECOND); // The running move has three syncs.
        group.waitUntilRedundant();
    }

    @Test
    void shouldKeepPreparingSegmentsWhenReusedFileIsBroken() throws IOException {
        JournalFiles files = new JournalFiles(disk.openDisk(), 0);
        long newestId = files.findNewestArchiveId(0);
        assertThat(files.listSegmentIds()).contains(newestId);
        disk.breakFile(JournalFiles.getSegmentPath(newestId));
        writer.commitEntries(2000);
        group.world.runFor(SECOND);
        writer.commitEntries(2000);

        assertThat(files.findNewestArchiveId(0)).isGreaterThan(newestId + 5);
    }
}
