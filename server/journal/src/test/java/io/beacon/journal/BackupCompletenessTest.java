package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.backup.GroupCopy;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup from replica 0 of group 1, which has no catalog, holds every acknowledged entry or fails. */
class BackupCompletenessTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall(), false, 1);
    private final SimulatedNetwork network = group.world.getNetwork();
    private final SimulatedBackup backup = new SimulatedBackup(group, 0);
    private Writer writer;

    @BeforeEach
    void commitFirstEntries() {
        group.waitUntilReady();
        writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);
        writer.commitEntries(10);
        group.waitUntilRedundant();
    }

    /** With fenced, a takeover has obtained the peers' promises and then ended. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldHoldEntryWhoseCommitNoReplicaKnows(boolean fenced) throws IOException {
        commitWithoutSourceAndKillWriter();
        if (fenced) {
            ScriptedWriter successor = new ScriptedWriter(group, 9);
            assertThat(successor.sendFence(1)).startsWith("granted");
            assertThat(successor.sendFence(2)).startsWith("granted");
        }
        network.healAll();
        group.world.runFor(5 * SECOND);

        backup.updateBackup();

        backup.verifyRestore();
        AtomicLong readCount = new AtomicLong();
        new GroupCopy(backup.openFiles(), backup.getLastFileId())
                .readLog(PAIR_ID, (firstSequence, entries, offset, entryCount) -> readCount.addAndGet(entryCount));
        assertThat(readCount).hasValue(writer.committedSequence);
    }

    @Test
    void shouldFailIfTheOnlyPeerIsAnEmptyLearner() {
        commitWithoutSourceAndKillWriter();
        group.killReplica(2);
        group.replaceWithHiddenEmptyReplica(1);
        network.healAll();
        group.world.runFor(5 * SECOND);

        assertThatThrownBy(backup::updateBackup).hasMessageContainingAll("journal-4: it does not vote", "journal-5");
        assertThat(group.getDegradedReason(0)).contains("has not compared its logs with a voting peer's");
    }

    /** The source is right to rely on replica 1, but the command has no evidence against replica 2's longer log. */
    @Test
    void shouldFailIfTheCopiedFilesDoNotReachTheEndsOfTwoVoters() {
        network.cut(writer.getClient().hostName, "journal-0");
        network.cut(writer.getClient().hostName, "journal-1");
        writer.appendEntries(1);
        group.world.runFor(10 * MILLISECOND);
        writer.getClient().process.kill();
        network.cut(SimulatedBackup.HOST_NAME, "journal-1");

        assertThatThrownBy(backup::updateBackup).hasMessageContaining("it lacks entries of journal-5");
    }

    @Test
    void shouldIgnoreUncommittedEntriesOfOneReplica() throws IOException {
        network.cut(writer.getClient().hostName, "journal-0");
        network.cut(writer.getClient().hostName, "journal-1");
        writer.appendEntries(1);
        group.world.runFor(10 * MILLISECOND);
        writer.getClient().process.kill();

        backup.updateBackup();

        backup.verifyRestore();
    }

    @Test
    void shouldSucceedUnderLoadWhileOnePeerIsDown() throws IOException {
        group.getHost(2).losePower();
        group.getDisk(1).setSyncLatencyNanos(20 * MILLISECOND, 40 * MILLISECOND);
        appendPeriodically();

        for (int count = 0; count < 3; count++) {
            backup.updateBackup();
        }

        backup.verifyRestore();
    }

    /** The source archives the later entries under the identifier of a file that has none in the backup. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void shouldRefuseDirectoryWhoseEmptyFilesTheSourceHasRewritten(int emptyFileCount) throws IOException {
        backup.updateBackup();
        SimulatedDisk.Image image = group.getDisk(0).copyImage();
        for (int count = 0; count < emptyFileCount; count++) {
            backup.updateBackup();
        }
        writer.commitEntries(5);
        restartOnImage(0, image);
        group.waitUntilRedundant();

        for (int count = 0; count < 3; count++) {
            assertThatThrownBy(backup::updateBackup).hasMessageContaining("use a new directory");
        }
        backup.verifyRestore();
    }

    /** In both histories, each file has as many entries of each log. */
    @Test
    void shouldRefuseDirectoryOfAnotherHistory() throws IOException {
        writer.close();
        backup.updateBackup();
        SimulatedBackup older = new SimulatedBackup(group, 0);
        older.updateBackup();
        SimulatedDisk.Image[] images = new SimulatedDisk.Image[3];
        for (int index = 0; index < 3; index++) {
            images[index] = group.getDisk(index).copyImage();
        }
        backup.updateBackup();

        for (int index = 0; index < 3; index++) {
            restartOnImage(index, images[index]);
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        }
        group.waitUntilRedundant();
        for (int count = 0; count < 3; count++) {
            older.updateBackup();
        }

        assertThatThrownBy(backup::updateBackup).hasMessageContaining("use a new directory");
    }

    private void appendPeriodically() {
        writer.appendEntries(2);
        group.world.schedule(2 * MILLISECOND, this::appendPeriodically);
    }

    private void restartOnImage(int replicaIndex, SimulatedDisk.Image image) {
        group.killReplica(replicaIndex);
        group.getDisk(replicaIndex).restoreImage(image);
        group.startReplica(replicaIndex);
    }

    private void commitWithoutSourceAndKillWriter() {
        network.isolate("journal-0");
        group.world.runFor(5 * SECOND);
        writer.commitEntries(30);
        writer.getClient().process.kill();
    }
}
