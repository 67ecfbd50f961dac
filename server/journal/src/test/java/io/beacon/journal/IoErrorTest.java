package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.simulatedruntime.SimulatedDisk;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    @Test
    void shouldKeepArchivingWhenTemporaryFileIsBroken() throws IOException {
        JournalFiles files = new JournalFiles(disk.openDisk(), 0);
        long newestId = files.findNewestArchiveId(0);
        disk.breakFile(JournalFiles.getArchivePath(newestId + 1) + ".tmp");
        writer.commitEntries(2000);

        assertThat(files.findNewestArchiveId(0)).isGreaterThan(newestId + 5);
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
