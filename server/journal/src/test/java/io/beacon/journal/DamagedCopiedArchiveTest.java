package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.journal.storage.JournalFiles.ARCHIVE_DIRECTORY;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replica 2 offloads, and restarts with damage in its newest archive files. Its oldest local file is intact. */
class DamagedCopiedArchiveTest {
    private static final int KEPT_FILE_COUNT = 5;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);

    @Test
    @ExpectedToFail(
            value = "files that were copied from a peer have no state, and count as damaged",
            withExceptions = BrokenPromiseException.class)
    void shouldRepairTheNewestFilesOfAReplacedReplica() throws IOException {
        checkPromise(recoversFromDamage(true), "notReadyReason=" + group.getNotReadyReason(2));
    }

    @Test
    void shouldRepairTheNewestFilesOfAnOriginalReplica() throws IOException {
        assertThat(recoversFromDamage(false)).isTrue();
    }

    private boolean recoversFromDamage(boolean replacesDisk) throws IOException {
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
        List<Long> localIds = new JournalFiles(group.getDisk(2).openDisk(), 2)
                .listIds(JournalFiles.getArchiveDirectory(ARCHIVE_DIRECTORY, 1), JournalFiles.ARCHIVE_SUFFIX);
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

        return group.world.runUntil(() -> group.isReady(2), 30 * SECOND);
    }
}
