package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.journal.storage.JournalFiles.ARCHIVE_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.storage.JournalFiles;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replica 2 offloads, and restarts with damage in its newest archive files. Its oldest local file is intact. */
class DamagedCopiedArchiveTest {
    private static final int KEPT_FILE_COUNT = 5;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);

    /** The files that a replaced replica has copied from its peers have no state. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRepairTheNewestFilesAndOffloadAgain(boolean replacesDisk) throws IOException {
        new SimulatedClient(group, 0).takeOver(1).commitEntries(5000);
        group.world.runFor(20 * SECOND);
        if (replacesDisk) {
            group.killReplica(2);
            group.getDisk(2).wipe();
            group.startReplica(2);
        }
        group.waitUntilRedundant();
        group.configureOffload(2, KEPT_FILE_COUNT);
        group.world.runFor(5 * SECOND);
        List<Long> localIds = listLocalIds();
        assertThat(localIds).hasSize(KEPT_FILE_COUNT);

        group.killReplica(2);
        // With these small segments, a recovery archives more than one segment of its own.
        for (long id : localIds.stream().sorted().skip(1).toList()) {
            String path = JournalFiles.getArchivePath(id);
            try (var file = group.getDisk(2).openDisk().openFile(path)) {
                group.getDisk(2).flipBit(path, file.getSize() - 10);
            }
        }
        group.startReplica(2);

        group.waitUntilReady();
        group.world.runFor(10 * SECOND);
        assertThat(group.getDegradedReason(2)).isNull();
        assertThat(listLocalIds()).hasSize(KEPT_FILE_COUNT);
        assertThat(group.checkFiles(2).problems()).isEmpty();
        group.killReplica(0);
        group.killReplica(1);
        group.verifyLog(1);
    }

    private List<Long> listLocalIds() throws IOException {
        return new JournalFiles(group.getDisk(2).openDisk(), 2)
                .listIds(JournalFiles.getArchiveDirectory(ARCHIVE_DIRECTORY, 1), JournalFiles.ARCHIVE_SUFFIX);
    }
}
