package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Reader;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk returns after its group has continued without entries that it holds. */
class DiscardedHistoryTest {
    private static final int PAIR_ID = 1;
    private static final String DISCARDED = "its disk may hold a discarded history";

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void shouldNeitherVoteNorServeFromDiskWhoseLossWasAccepted(int returningIndex) {
        commitEntriesWithoutReplica2();
        List<SimulatedDisk.Image> images = copyImages();
        group.killReplica(1);
        acceptLossOfReplicas0And1();
        commitEpochs();

        group.killReplica(returningIndex);
        group.getDisk(returningIndex).restoreImage(images.get(returningIndex));
        SimulatedClient client = new SimulatedClient(group, 5);
        group.world.getNetwork().cut(client.hostName, "journal-2");
        group.world.getNetwork().cut(client.hostName, SimulatedGroup.getHostName(1 - returningIndex));
        Reader reader = client.startReader(PAIR_ID, 1);
        group.getProcess(2).pause();
        group.killReplica(1 - returningIndex);
        group.startReplica(returningIndex);
        group.world.runFor(SECOND);
        group.getProcess(2).resume();
        group.world.runFor(5 * SECOND);

        assertThat(reader.nextSequence).isOne();
        assertThat(group.getNotReadyReason(returningIndex)).startsWith(DISCARDED);
    }

    @Test
    void shouldIgnoreReplicaThatKeptRunningUntilItIsEmptied() {
        commitEntriesWithoutReplica2();
        group.world.getNetwork().isolate("journal-1");
        acceptLossOfReplicas0And1();
        commitEpochs();
        SimulatedClient client = new SimulatedClient(group, 5);
        client.startReader(PAIR_ID, 1);
        group.world.runFor(SECOND);

        group.world.getNetwork().healAll();
        group.world.getNetwork().cut("journal-1", "journal-0");
        group.world.getNetwork().cut("journal-1", "journal-2");
        for (int count = 0; count < 300; count++) {
            client.startReader(PAIR_ID, 1);
            group.world.runFor(SECOND / 100);
        }
        Writer writer = client.takeOver(2);
        group.world.getNetwork().cut(client.hostName, "journal-0");
        writer.appendEntries(1);
        group.world.runFor(5 * SECOND);
        assertThat(writer.getUncommittedCount()).isOne();

        group.world.getNetwork().healAll();
        group.world.runFor(5 * SECOND);
        assertThat(group.getNotReadyReason(1)).startsWith(DISCARDED);
        assertThat(group.getDegradedReason(0)).isNull();
        group.killReplica(1);
        group.getDisk(1).wipe();
        group.startReplica(1);
        group.waitUntilRedundant();
        group.hideFromVerifier(0);
        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldNotServeDiscardedEntriesFromReplicaThatKeptRunning() {
        commitEntriesWithoutReplica2();
        group.world.getNetwork().isolate("journal-1");
        acceptLossOfReplicas0And1();
        new SimulatedClient(group, 0).takeOver(2).commitEntries(1);
        group.world.runFor(10 * SECOND);

        SimulatedClient client = new SimulatedClient(group, 5);
        group.world.getNetwork().cut(client.hostName, "journal-0");
        group.world.getNetwork().cut(client.hostName, "journal-2");
        Reader reader = client.startReader(PAIR_ID, 1);
        group.world.runFor(SECOND);
        checkPromise(reader.nextSequence == 1, "nextSequence=" + reader.nextSequence);
    }

    @Test
    void shouldNotServeDiscardedEntriesToClientThatWasIdleSinceItsLastRead() {
        commitEntriesWithoutReplica2();
        SimulatedClient client = new SimulatedClient(group, 5);
        Reader firstReader = client.startReader(PAIR_ID, 1);
        group.world.runFor(SECOND);
        client.process.execute(firstReader.log::close);
        group.world.getNetwork().cut("journal-1", "partition-0");
        for (String hostName : List.of("journal-0", "journal-2")) {
            group.world.getNetwork().cut("journal-1", hostName);
            group.world.getNetwork().cut(client.hostName, hostName);
        }
        acceptLossOfReplicas0And1();
        new SimulatedClient(group, 0).takeOver(2).commitEntries(1);
        group.world.runFor(10 * SECOND);

        Reader reader = client.startReader(PAIR_ID, 1);
        group.world.runFor(SECOND);

        assertThat(reader.nextSequence).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldContinueBatchedReadWhileReplicasHaveNoPeerContact(boolean replica2Killed) {
        Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);
        SimulatedClient client = new SimulatedClient(group, 5);
        Reader reader = client.startReader(PAIR_ID, 1);
        client.process.execute(() -> reader.log.setBatched(true));
        if (replica2Killed) {
            group.killReplica(2);
        }
        group.world.getNetwork().cut("journal-0", "journal-1");
        group.world.getNetwork().cut("journal-0", "journal-2");
        group.world.getNetwork().cut("journal-1", "journal-2");

        for (int count = 0; count < 1000; count++) {
            writer.commitEntries(1);
            group.world.runFor(SECOND / 100);
            assertThat(writer.committedSequence - reader.nextSequence).isLessThan(30);
        }
    }

    @Test
    void shouldReadFromReplicasWithoutPeerContactIfReaderReachesTwo() {
        commitEpochs();
        group.killReplica(2);
        group.world.getNetwork().cut("journal-0", "journal-1");
        group.world.runFor(10 * SECOND);

        Reader reader = new SimulatedClient(group, 5).startReader(PAIR_ID, 1);
        group.world.runFor(SECOND);

        assertThat(reader.nextSequence).isEqualTo(group.oracle.getLastSequence(PAIR_ID) + 1);
    }

    @Test
    void shouldRefuseOneNewerDiskInRestoredGroupButAcceptAllThree() throws IOException {
        commitEpochs();
        List<SimulatedDisk.Image> backups = copyImages();
        commitEpochs();
        long lastSequence = group.oracle.getLastSequence(PAIR_ID);
        List<SimulatedDisk.Image> newerImages = copyImages();
        restoreReplicas(backups, 3);
        group.oracle.clearHistory();
        commitEpochs();

        group.killReplica(1);
        group.getDisk(1).restoreImage(newerImages.get(1));
        group.startReplica(1);
        group.world.runFor(5 * SECOND);
        assertThat(group.getNotReadyReason(1)).startsWith(DISCARDED);

        IntStream.range(0, 3).forEach(group::killReplica);
        group.getDisk(0).restoreImage(newerImages.get(0));
        group.getDisk(2).restoreImage(newerImages.get(2));
        group.startStoppedReplicas();
        group.oracle.clearHistory();
        assertThat(new SimulatedClient(group, 0).takeOver(PAIR_ID).committedSequence)
                .isEqualTo(lastSequence + 1);
        group.waitUntilRedundant();
    }

    @Test
    void shouldAdoptNewerDiskThatStartsWithTwoRestoredOnes() throws IOException {
        commitEpochs();
        List<SimulatedDisk.Image> backups = copyImages();
        commitEpochs();

        restoreReplicas(backups, 2);

        commitEpochs();
        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldGiveEachRestoreOfABackupAnotherHistoryIfTheClocksAreBehindIt() throws IOException {
        commitEpochs();
        restoreReplicas(copyImages(), 3);
        List<SimulatedDisk.Image> backups = copyImages();
        long backupGeneration = readHistoryGeneration();
        IntStream.range(0, 3)
                .forEach(index -> group.world.getHost("journal-" + index).setClockSkewNanos(-3600 * SECOND));

        restoreReplicas(backups, 3);
        long firstGeneration = readHistoryGeneration();
        restoreReplicas(backups, 3);

        assertThat(firstGeneration).isGreaterThan(backupGeneration);
        assertThat(readHistoryGeneration()).isGreaterThan(backupGeneration).isNotEqualTo(firstGeneration);
    }

    @Test
    void shouldRequireConsentToDeclareLostOnRestoredDisk() throws IOException {
        group.killReplica(2);
        group.killReplica(0);
        new JournalFiles(group.getDisk(0).openDisk(), 0).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        group.startReplica(0);
        group.world.runFor(SECOND);

        assertThat(group.declareLost(2, 0, false).detail()).contains("restored from a backup");
        assertThat(group.declareLost(2, 0, true).accepted()).isTrue();
        commitEpochs();
    }

    @Test
    void shouldNotApplyDeclarationToLaterRecovery() {
        group.killReplica(2);
        group.restartReplica(0);
        group.world.runFor(SECOND);
        assertThat(group.declareLost(2, 0, true).accepted()).isTrue();
        group.waitUntil("journal-0 votes", () -> group.isReady(0));

        new ScriptedWriter(group, 1).sendVector(0, 100);

        assertThat(group.getNotReadyReason(0)).startsWith("learner: waiting for journal-2");
    }

    private void commitEntriesWithoutReplica2() {
        group.killReplica(2);
        SimulatedClient client = new SimulatedClient(group, 0);
        client.takeOver(PAIR_ID).commitEntries(50);
        client.process.kill();
    }

    private void acceptLossOfReplicas0And1() {
        group.killReplica(0);
        group.getDisk(0).wipe();
        group.startReplica(0);
        group.startReplica(2);
        group.world.runFor(SECOND);
        assertThat(group.declareLost(1, 0, true).accepted()).isTrue();
        assertThat(group.declareLost(1, 2, true).accepted()).isTrue();
        group.oracle.clearHistory();
    }

    /** Commits more epochs than a replica retains, and fills a segment. */
    private void commitEpochs() {
        SimulatedClient client = new SimulatedClient(group, 0);
        for (int count = 0; count < 4; count++) {
            client.takeOver(PAIR_ID).commitEntries(150);
        }
        group.world.runFor(SECOND);
        client.process.kill();
    }

    private long readHistoryGeneration() {
        List<Long> generations = new ArrayList<>();
        SimulatedProcess client =
                group.world.startProcess("reader", environment -> new JournalClient(environment, group.catalog, 0)
                        .readHistoryGeneration(generations::add));
        group.world.runFor(SECOND);
        client.kill();
        return generations.get(0);
    }

    private List<SimulatedDisk.Image> copyImages() {
        return IntStream.range(0, 3)
                .mapToObj(index -> group.getDisk(index).copyImage())
                .toList();
    }

    private void restoreReplicas(List<SimulatedDisk.Image> images, int replicaCount) throws IOException {
        for (int index = 0; index < replicaCount; index++) {
            group.killReplica(index);
            group.getDisk(index).restoreImage(images.get(index));
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        }
        group.startStoppedReplicas();
        group.waitUntilRedundant();
    }
}
