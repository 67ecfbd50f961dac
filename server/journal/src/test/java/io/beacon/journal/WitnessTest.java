package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Reader;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.recovery.IncarnationVectors;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.runtime.disk.Disk;
import io.beacon.runtime.disk.DiskFile;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replicas start on old disks while no coordinator runs, so only their witnesses can show a loss. */
class WitnessTest {
    private static final int PAIR_ID = 1;
    private static final int INTACT_PAIR_ID = 2;
    private static final String LOSS_REASON = "its group lacks a committed entry that a witness has";

    private final SimulatedGroup group = SimulatedGroup.startGroupWithWitnesses(1);

    @ParameterizedTest
    @ValueSource(ints = {INTACT_PAIR_ID, JournalClient.FIRST_SESSION_LOG_ID})
    void shouldCommitNothingOnOldDisksUntilTheNewerOnesReturn(int logId) {
        Writer writer = new SimulatedClient(group, 1).takeOver(logId);
        List<SimulatedDisk.Image> newerImages = loseLastEntries();

        writer.appendEntries(1);
        Writer successor = new SimulatedClient(group, 2).startTakeover(logId + 1);
        group.world.runFor(5 * SECOND);

        assertThat(writer.getUncommittedCount()).isOne();
        assertThat(successor.started).isFalse();
        assertAllStopped();
        restartOnImages(newerImages);
        writer.waitUntilCommitted();
        group.waitUntil("the takeover starts", () -> successor.started);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldNeitherServeNorConfirmALogOnOldDisks() {
        new SimulatedClient(group, 1).takeOver(INTACT_PAIR_ID);
        loseLastEntries();

        SimulatedClient client = new SimulatedClient(group, 5);
        Reader reader = client.startReader(PAIR_ID, 1);
        Reader readerAtEnd = client.startReader(INTACT_PAIR_ID, 2);
        group.world.runFor(5 * SECOND);

        assertThat(reader.nextSequence).isOne();
        assertThat(readerAtEnd.log.computeStalenessNanos(1)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void shouldLetALeaderUseTheCatalogLogOnOldDisks() {
        loseLastEntries();

        new SimulatedClient(group, 1).takeOver(JournalClient.CATALOG_LOG_ID).commitEntries(1);

        group.verifyLog(JournalClient.CATALOG_LOG_ID);
        assertAllStopped();
    }

    @Test
    void shouldStopEveryReplicaIfOnlyOneWitnessIsCurrent() {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 5);
        group.removeWitness(0);
        group.removeWitness(1);

        restartOnImages(images);

        assertAllStopped();
    }

    @Test
    void shouldStopEveryReplicaIfOnlyTheWitnessOfAnEmptyDiskIsCurrent() {
        List<SimulatedDisk.Image> images = new ArrayList<>(copyImages());
        commitEntries(PAIR_ID, 5);
        group.removeWitness(0);
        group.removeWitness(2);
        images.set(1, createEmptyImage());

        restartOnImages(images);

        assertAllStopped();
        restartOnImages(List.of());
        assertAllStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldUseTheWitnessOfAnEmptyDiskInARestoredGroup(boolean rebooted) throws IOException {
        restartOnImages(prepareLossInARestoredGroup(rebooted));

        assertAllStopped();
    }

    @Test
    void shouldUseAVersion1WitnessWithItsGenerationFile() throws IOException {
        List<SimulatedDisk.Image> images = prepareLossInARestoredGroup(true);
        convertWitnessToVersion1(1, true);

        restartOnImages(images);

        assertAllStopped();
    }

    @Test
    @ExpectedToFail(
            value = "the file of release 0.4.0 does not say whether its entry precedes the restore",
            withExceptions = BrokenPromiseException.class)
    void shouldUseAnEarlierReleasesWitnessOfAnEmptyDiskInARestoredGroup() throws IOException {
        List<SimulatedDisk.Image> images = prepareLossInARestoredGroup(true);
        convertWitnessToVersion1(1, false);

        restartOnImages(images);

        checkPromise(!group.isReady(1), "journal-1 votes without committed entries");
    }

    @Test
    void shouldIgnoreTheWitnessOfAnEmptyDiskFromBetweenTwoRestores() throws IOException {
        List<SimulatedDisk.Image> images = prepareLossInARestoredGroup(true);
        IntStream.range(0, 3).forEach(group::killReplica);
        group.oracle.clearHistory();
        for (int index : new int[] {0, 2}) {
            group.getDisk(index).restoreImage(images.get(index));
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        }
        group.getDisk(1).wipe();

        group.startStoppedReplicas();

        group.waitUntilRedundant();
    }

    @Test
    void shouldHealOneEmptyDiskAndUpdateItsWitness() {
        commitEntries(PAIR_ID, 1000);

        restartOnImages(List.of(createEmptyImage()));

        group.waitUntilRedundant();
        assertFirstWitnessIsUpdated();
    }

    @Test
    void shouldIgnoreTheWitnessesInANewGroup() {
        commitEntries(PAIR_ID, 50);
        group.oracle.clearHistory();

        restartOnImages(Collections.nCopies(3, createEmptyImage()));

        group.waitUntilRedundant();
        restartOnImages(List.of());
        group.waitUntilRedundant();
        assertFirstWitnessIsUpdated();
    }

    /** After a reboot, only the file remains. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldIgnoreTheWitnessOfAnEmptyDiskFromBeforeARestore(boolean rebooted) throws IOException {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 50);
        SimulatedDisk.Image witness = group.getWitnessDisk(0).copyImage();
        IntStream.range(0, 3).forEach(group::killReplica);
        group.oracle.clearHistory();
        for (int index = 1; index < 3; index++) {
            group.getDisk(index).restoreImage(images.get(index));
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
            group.startReplica(index);
        }
        group.world.runFor(SECOND);
        assertThat(group.declareLost(0, 1, true).accepted()).isTrue();
        assertThat(group.declareLost(0, 2, true).accepted()).isTrue();
        group.world.runFor(SECOND);
        if (rebooted) {
            group.removeWitness(0);
            group.getWitnessDisk(0).restoreImage(witness);
        }

        restartOnImages(List.of(createEmptyImage()));

        group.waitUntilRedundant();
        assertFirstWitnessIsUpdated();
    }

    @Test
    void shouldStopAfterARollbackOfEveryDiskWithoutAReboot() {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 5);
        IntStream.range(0, 3).forEach(index -> group.getWitnessDisk(index).wipe());

        restartOnImages(images);

        assertAllStopped();
    }

    @Test
    @ExpectedToFail(
            value = "every replica reads what it reads after a power loss at the time of the copy",
            withExceptions = BrokenPromiseException.class)
    void shouldStopAfterARollbackOfEveryDiskAndARebootOfEveryMachine() {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 5);
        IntStream.range(0, 3).forEach(index -> group.getHost(index).losePower());

        rollBackWithWitnesses(images);

        checkPromise(!group.isReady(0), "journal-0 votes without committed entries");
    }

    @Test
    void shouldNotReportAWitnessedEntryThatIsNewerThanAPeersAnswer() {
        SimulatedClient client = new SimulatedClient(group, 1);
        Writer writer = client.takeOver(PAIR_ID);
        writer.commitEntries(5);
        String learnerHost = SimulatedGroup.getHostName(1);
        SimulatedNetwork network = group.world.getNetwork();
        network.setLinkDelayNanos(learnerHost, SimulatedGroup.getHostName(2), 5 * SimulatedGroup.MILLISECOND);
        AtomicBoolean cut = new AtomicBoolean();
        network.addDeliveryObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) != JournalRecoveryStateDecoder.TEMPLATE_ID) {
                return;
            }
            long requestVector = Messages.wrapMessage(new JournalRecoveryStateDecoder(), buffer, offset)
                    .requestVector();
            // journal-0 is the first to answer the learner's registration.
            if (IncarnationVectors.getIncarnation(requestVector, 1) == 2 && !cut.getAndSet(true)) {
                network.cut(learnerHost, SimulatedGroup.getHostName(0));
                network.cut(learnerHost, SimulatedGroup.getHostName(2));
                network.cut(learnerHost, client.process.getHost().getName());
            }
        });
        group.restartReplica(1);
        group.waitUntil("the learner is cut off", cut::get);
        writer.commitEntries(5);
        group.world.runFor(SECOND / 2);
        client.process.kill();
        group.killReplica(2);
        group.getDisk(2).wipe();
        group.startReplica(2);
        group.world.runFor(SECOND / 2);
        assertThat(group.getNotReadyReason(1)).contains("waiting for journal-2");

        network.isolate(SimulatedGroup.getHostName(0));
        network.heal(learnerHost, SimulatedGroup.getHostName(2));
        group.world.runFor(5 * SECOND);
        network.healAll();
        group.world.runFor(5 * SECOND);

        assertThat(group.getNotReadyReason(1)).isNull();
        group.waitUntilRedundant();
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldHealOneOldDisk() {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 1000);

        restartOnImages(images.subList(0, 1));

        group.waitUntilRedundant();
        group.killReplica(1);
        commitEntries(PAIR_ID, 1);
    }

    @Test
    void shouldKeepTheNewestEntryThroughARestartThatCommitsOlderOnes() {
        commitEntries(PAIR_ID, 1);
        commitEntries(INTACT_PAIR_ID, 1);
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 5);
        restartOnImages(List.of());

        restartOnImages(images);

        assertAllStopped();
    }

    @Test
    void shouldNotTakeAnotherHistoryWithTheSameEpochsForTheWitnessedOne() {
        List<SimulatedDisk.Image> commonImages = copyImages();
        commitEntries(PAIR_ID, 5);
        List<SimulatedDisk.Image> otherImages = copyImages();
        rollBackWithWitnesses(commonImages);
        commitEntries(PAIR_ID, 0);

        restartOnImages(otherImages);

        assertAllStopped();
    }

    /** Release 0.3.0 restores a backup without clearing the witnesses. */
    @Test
    void shouldIgnoreAWitnessFromBeforeARestore() throws IOException {
        List<SimulatedDisk.Image> images = copyImages();
        IntStream.range(0, 3).forEach(group::killReplica);
        group.startStoppedReplicas();
        commitEntries(PAIR_ID, 5);
        SimulatedDisk.Image witness = group.getWitnessDisk(0).copyImage();
        for (int index = 0; index < 3; index++) {
            group.killReplica(index);
            group.getDisk(index).restoreImage(images.get(index));
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        }
        restartOnImages(List.of());
        IntStream.range(0, 3).forEach(index -> group.getWitnessDisk(index).restoreImage(witness));

        restartOnImages(List.of());

        group.waitUntilRedundant();
    }

    /** The peers' log has the same epoch, or a later one, or so many that they have archived it and forgotten the first. */
    @ParameterizedTest
    @CsvSource({"1, 20", "1, 50", "1, 80", "2, 0", "2, 40", "10, 150"})
    void shouldStopAReturningReplicaWhosePeersHaveCommittedOtherEntries(int epochCount, int epochEntryCount) {
        List<SimulatedDisk.Image> commonImages = copyImages();
        commitEntries(PAIR_ID, 50);
        SimulatedDisk.Image returningImage = group.getDisk(0).copyImage();
        SimulatedDisk.Image witness = group.getWitnessDisk(0).copyImage();
        rollBackWithWitnesses(commonImages);
        for (int count = 0; count < epochCount; count++) {
            commitEntries(PAIR_ID, epochEntryCount);
        }

        group.killReplica(0);
        group.getDisk(0).restoreImage(returningImage);
        group.removeWitness(0);
        group.getWitnessDisk(0).restoreImage(witness);
        group.startReplica(0);
        group.world.runFor(5 * SECOND);

        assertThat(group.getNotReadyReason(0)).startsWith("its peers have committed other entries");
        group.hideFromVerifier(1);
        group.verifyLog(PAIR_ID);
    }

    /** Returns the newer disks. */
    private List<SimulatedDisk.Image> loseLastEntries() {
        commitEntries(PAIR_ID, 5);
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(PAIR_ID, 5);
        List<SimulatedDisk.Image> newerImages = copyImages();
        restartOnImages(images);
        return newerImages;
    }

    /** Only the witness of journal-1, whose disk is empty, stays current. */
    private List<SimulatedDisk.Image> prepareLossInARestoredGroup(boolean rebooted) throws IOException {
        for (int index = 0; index < 3; index++) {
            group.killReplica(index);
            new JournalFiles(group.getDisk(index).openDisk(), index).createMarker(JournalFiles.RESTORED_MARKER_PATH);
        }
        restartOnImages(List.of());
        List<SimulatedDisk.Image> images = new ArrayList<>(copyImages());
        commitEntries(PAIR_ID, 5);
        group.removeWitness(0);
        group.removeWitness(2);
        if (rebooted) {
            SimulatedDisk.Image witness = group.getWitnessDisk(1).copyImage();
            group.removeWitness(1);
            group.getWitnessDisk(1).restoreImage(witness);
        }
        images.set(1, createEmptyImage());
        return images;
    }

    /** Release 0.5.0 wrote the file "generation" below feature level 3, and release 0.4.0 never. */
    private void convertWitnessToVersion1(int replicaIndex, boolean hasGenerationFile) throws IOException {
        group.killReplica(replicaIndex);
        Disk disk = group.getWitnessDisk(replicaIndex).openDisk();
        ByteBuffer content = ByteBuffer.allocate(44).order(ByteOrder.LITTLE_ENDIAN);
        try (DiskFile file = disk.openFile("last-commit")) {
            file.read(content, 0);
        }
        if (hasGenerationFile) {
            disk.replaceFile("generation", content.array());
        }
        content.putInt(0, 1).putInt(32, JournalFiles.computeChecksum(content, 0, 32));
        disk.replaceFile("last-commit", Arrays.copyOf(content.array(), 36));
    }

    /** Starts a new epoch first. */
    private void commitEntries(int pairId, int entryCount) {
        SimulatedClient client = new SimulatedClient(group, 0);
        Writer writer = client.takeOver(pairId);
        writer.timestampNanos = group.world.getMonotonicNanos();
        writer.commitEntries(entryCount);
        group.world.runFor(SECOND);
        client.process.kill();
    }

    private void rollBackWithWitnesses(List<SimulatedDisk.Image> images) {
        IntStream.range(0, 3).forEach(index -> group.removeWitness(index));
        group.oracle.clearHistory();
        restartOnImages(images);
    }

    private List<SimulatedDisk.Image> copyImages() {
        return IntStream.range(0, 3)
                .mapToObj(index -> group.getDisk(index).copyImage())
                .toList();
    }

    /** A replica without an image keeps its disk. */
    private void restartOnImages(List<SimulatedDisk.Image> images) {
        IntStream.range(0, 3).forEach(group::killReplica);
        IntStream.range(0, images.size()).forEach(index -> group.getDisk(index).restoreImage(images.get(index)));
        group.startStoppedReplicas();
        group.world.runFor(3 * SECOND);
    }

    private SimulatedDisk.Image createEmptyImage() {
        return group.world.getHost("unused").getDisk().copyImage();
    }

    private void assertFirstWitnessIsUpdated() {
        List<SimulatedDisk.Image> images = copyImages();
        commitEntries(INTACT_PAIR_ID, 5);
        group.removeWitness(1);
        group.removeWitness(2);
        restartOnImages(images);
        assertThat(group.getNotReadyReason(0)).startsWith(LOSS_REASON).contains("pairId=" + INTACT_PAIR_ID);
    }

    private void assertAllStopped() {
        for (int index = 0; index < 3; index++) {
            assertThat(group.getNotReadyReason(index)).startsWith(LOSS_REASON);
        }
    }
}
