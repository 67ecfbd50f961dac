package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.journal.backup.GroupCopy;
import io.beacon.protocol.codec.CopyCheckpointDecoder;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.snapshot.CheckpointFiles;
import io.beacon.snapshot.CheckpointId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle pair with a long log keeps two copies of a recent checkpoint, or the status says that it does not. */
class CheckpointRedundancyTest extends JournalRollbackFixture {
    private final CheckpointCheck check = new CheckpointCheck(run.simulation);
    private final PairDefinition pair = run.cluster.catalog.findPair(PAIR_ID);

    @BeforeEach
    void writeLongLog() {
        for (int count = 0; count < 5; count++) {
            appendEntries(300);
        }
        assertThat(check.findReplicatedSequence(pair)).isGreaterThan(1200);
    }

    @Test
    void shouldKeepNewAndOldCheckpointsWhileAllDisksAreReplaced() {
        AtomicInteger storeCount = run.countSends(run.source, StoreCheckpointDecoder.TEMPLATE_ID);
        long newestSequence = check.findReplicatedSequence(pair);

        check.replaceDisks(0);

        assertThat(storeCount).hasValue(0);
        assertThat(run.journals.stream().flatMap(replica -> check.listCheckpoints(replica, pair).stream()))
                .anyMatch(id -> id.appliedSequence() <= newestSequence * 3 / 4);
    }

    @Test
    void shouldNotBeReadyWhileACheckpointCannotBeCopied() {
        Member holder = listHolders().get(0);
        List<Member> others =
                run.journals.stream().filter(replica -> !replica.equals(holder)).toList();
        run.cluster.getDisk(holder).breakFile(getPath(getNewest(holder)));

        restartWithoutCheckpoints(others.subList(0, 1));
        run.world.runFor(3 * SECOND);
        restartWithoutCheckpoints(others.subList(1, 2));
        run.world.runFor(10 * SECOND);

        assertThat(run.simulation.findClusterProblem())
                .contains("reduced redundancy: it has not copied the checkpoints");

        run.injectFault(holder, NodeFault.KILL, SECOND); // Its audit finds that the file is unreadable.
        run.world.runFor(5 * SECOND);
        assertThat(run.simulation.findClusterProblem()).isNull();
        assertThat(check.findReplicatedSequence(pair)).isGreaterThan(1200);
    }

    @Test
    void shouldReplaceADamagedCopyThatNoTakeoverHasRead() throws IOException {
        Member holder = listHolders().get(0);
        CheckpointId newest = getNewest(holder);
        run.cluster.getDisk(holder).flipBit(getPath(newest), 1000);

        run.injectFault(holder, NodeFault.KILL, SECOND);
        run.world.runFor(10 * SECOND);

        assertThat(listHolders()).hasSizeGreaterThan(1);
        for (Member replica : listHolders()) {
            assertThat(openFiles(replica).verifyFile(newest).sequence()).isEqualTo(newest.appliedSequence());
        }
    }

    /** With the partitions, it is like a restore of a backup without checkpoints. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldStoreANewCheckpointAfterAllAreLost(boolean restartsPartitions) {
        long lostSequence = check.findReplicatedSequence(pair);

        if (restartsPartitions) {
            stopMembers(member -> false);
        }
        restartWithoutCheckpoints(run.journals);
        run.world.runFor(SECOND);
        run.simulation.waitUntilReady();
        run.world.runFor(restartsPartitions ? 0 : SECOND);

        assertThat(check.findReplicatedSequence(pair)).isGreaterThanOrEqualTo(lostSequence);
    }

    @Test
    void shouldReportAPairWhoseCheckpointsCannotBeStored() {
        for (Member replica : run.journals) {
            for (int index = 0; index < 200; index++) {
                run.cluster.getDisk(replica).breakFile("checkpoints/upload-" + index + ".tmp");
            }
        }

        appendEntries(1000);

        assertThat(run.simulation.findClusterProblem()).contains("no recent checkpoint", "firstPairId=1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 600})
    void shouldNeitherCopyNorBackUpACheckpointOfADiscardedHistory(int newEntryCount) throws IOException {
        oldImages = copyJournals();
        appendEntries(300);
        Member holder = listHolders().get(0);
        CheckpointId discarded = getNewest(holder);
        CheckpointFiles saved =
                new CheckpointFiles(run.world.getHost("saved").getDisk().openDisk());
        saved.copyFile(openFiles(holder), discarded);
        restoreJournal(member -> false);
        assertStopped();
        acceptLoss();
        appendEntries(newEntryCount);
        List<Member> others =
                run.journals.stream().filter(replica -> !replica.equals(holder)).toList();
        AtomicInteger copyCount = run.countSends(others.get(0), CopyCheckpointDecoder.TEMPLATE_ID);

        restartWithoutCheckpoints(run.journals);
        openFiles(holder).copyFile(saved, discarded);
        run.world.runFor(10 * SECOND);
        SimulatedBackup backup = new SimulatedBackup(run.simulation, 0);
        GroupCopy logs = backup.updateBackup();

        assertThat(copyCount).hasPositiveValue();
        assertThat(run.simulation.findClusterProblem()).isNull();
        assertThat(check.findReplicatedSequence(pair)).isGreaterThan(1200);
        for (Member replica : others) {
            assertThat(check.listCheckpoints(replica, pair)).doesNotContain(discarded);
        }
        CheckpointFiles backupFiles = new CheckpointFiles(backup.disk.openDisk());
        assertThat(backupFiles.listCheckpointsByPairId().get(PAIR_ID))
                .hasSize(1)
                .doesNotContain(discarded);
        backupFiles.copyFile(saved, discarded);
        assertThat(backup.restoreCheckpoints(logs).get(PAIR_ID)).hasSize(1).doesNotContain(discarded);
    }

    @Test
    void shouldNotRestoreACheckpointAfterTheBackupsLastEntry() throws IOException {
        SimulatedBackup backup = new SimulatedBackup(run.simulation, 0);
        GroupCopy firstLogs = backup.updateBackup();
        CheckpointId first = getNewest(listHolders().get(0));
        appendEntries(300);
        GroupCopy secondLogs = backup.updateBackup();

        assertThat(backup.restoreCheckpoints(firstLogs).get(PAIR_ID)).containsExactly(first);
        assertThat(backup.restoreCheckpoints(secondLogs).get(PAIR_ID))
                .containsExactly(first, getNewest(listHolders().get(0)));
    }

    @Test
    void shouldReplaceADamagedCheckpointOfAnEarlierBackup() throws IOException {
        SimulatedBackup backup = new SimulatedBackup(run.simulation, 0);
        GroupCopy logs = backup.updateBackup();
        backup.disk.flipRandomBit("checkpoints/pair-1-");
        assertThat(backup.restoreCheckpoints(logs)).doesNotContainKey(PAIR_ID);

        assertThat(backup.restoreCheckpoints(backup.updateBackup())).containsKey(PAIR_ID);
    }

    private void appendEntries(int entryCount) {
        sendCommands(
                entryCount, index -> Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 999_999));
    }

    private void restartWithoutCheckpoints(List<Member> replicas) {
        for (Member replica : replicas) {
            run.injectFault(replica, NodeFault.KILL, SECOND);
            StorageFaults.deleteCheckpoints(run.cluster.getDisk(replica));
        }
    }

    /** Returns the replicas that have the newest checkpoint with two copies. */
    private List<Member> listHolders() {
        long sequence = check.findReplicatedSequence(pair);
        return run.journals.stream()
                .filter(replica ->
                        check.listCheckpoints(replica, pair).stream().anyMatch(id -> id.appliedSequence() == sequence))
                .toList();
    }

    private CheckpointId getNewest(Member replica) {
        List<CheckpointId> checkpoints = check.listCheckpoints(replica, pair);
        return checkpoints.get(checkpoints.size() - 1);
    }

    private CheckpointFiles openFiles(Member replica) {
        return new CheckpointFiles(run.cluster.getDisk(replica).openDisk());
    }

    private static String getPath(CheckpointId id) {
        return CheckpointFiles.getTemporaryPath(id).replace(".tmp", "");
    }
}
