package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.SimulatedGroup.MachineImage;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts journal-1 while one peer is unreachable. */
class RestartMarkTest {
    private static final int PAIR_ID = ScriptedWriter.PAIR_ID;

    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall(), true);
    private final SimulatedNetwork network = group.world.getNetwork();
    private final Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);

    RestartMarkTest() {
        group.waitUntilRedundant();
    }

    @Test
    void shouldCommitSoonAfterEachRestartAtAnyPointOfABatch() {
        isolateReplica(2);
        for (int delayMicros = 0; delayMicros < 1500; delayMicros += 25) {
            writer.appendEntries(10);
            group.world.runFor(delayMicros * 1000L);
            group.restartReplica(1);
            writer.appendEntries(1);
            group.world.runFor(400 * MILLISECOND);

            assertThat(writer.getUncommittedCount())
                    .as("delayMicros=%d", delayMicros)
                    .isZero();
        }
        network.healAll();
        group.waitUntilRedundant();
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldWaitAfterAPowerLoss() {
        isolateReplica(2);
        group.getHost(1).losePower();
        group.startReplica(1);

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithADiskThatLacksAnAcknowledgedEntry() {
        isolateReplica(2);
        restartWithDiskBefore(() -> writer.commitEntries(1));

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithADiskThatLacksAPromise() {
        isolateReplica(2);
        restartWithDiskBefore(
                () -> assertThat(new ScriptedWriter(group, 5).sendFence(1)).startsWith("granted"));

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithAMemoryImageOfAnEarlierIncarnation() {
        isolateReplica(2);
        group.killReplica(1);
        MachineImage image = group.new MachineImage(1);
        network.healAll();
        group.startReplica(1);
        group.waitUntilRedundant();

        restoreAfterCommitWithoutFirstReplica(image);

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithAMemoryImageIfOnlyTheAbsentPeerKnowsTheLaterIncarnation() {
        isolateReplica(0);
        group.killReplica(1);
        MachineImage image = group.new MachineImage(1);
        group.startReplica(1);

        restoreAfterCommitWithoutFirstReplica(image);

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithAMemoryImageOfAVoterThatHeardBothPeers() {
        group.world.runFor(SECOND);

        restoreAfterCommitWithoutFirstReplica(group.new MachineImage(1));

        assertWaitsForBothPeers();
    }

    @Test
    void shouldWaitWithAMemoryImageOfAVoterWhoseMarkWasDeletedSince() {
        isolateReplica(2);
        MachineImage image = group.new MachineImage(1);
        network.healAll();
        group.waitUntilRedundant();

        restoreAfterCommitWithoutFirstReplica(image);

        assertWaitsForBothPeers();
    }

    @Test
    void shouldNeitherCommitNorGrantWithoutASponsorThatCouldConfirmAnImage() {
        isolateReplica(2);
        MachineImage image = group.new MachineImage(1);
        isolateReplica(0);

        writer.appendEntries(1);
        group.world.runFor(SECOND);
        Writer competitor = new SimulatedClient(group, 0).startTakeover(PAIR_ID);
        group.world.runFor(SECOND);

        assertThat(writer.getUncommittedCount()).isOne();
        assertThat(competitor.log.getNextSequence()).isOne();
        assertThat(group.getNotReadyReason(1)).contains("only once journal-0 has responded");
        competitor.close();
        group.killReplica(2);
        image.restoreAndStart();
        network.healAll();
        new SimulatedClient(group, 1).takeOver(PAIR_ID).commitEntries(1);
    }

    @Test
    void shouldCommitWithTheExcludedPeerOnceTheSponsorIsDeclaredLost() {
        isolateReplica(2);
        group.killReplica(0);
        network.healAll();

        assertThat(group.declareLost(0, 1, false).accepted()).isTrue();

        writer.commitEntries(1);
    }

    @Test
    void shouldCommitWithAPeerThatReturnsFromAShortSilenceAfterTheOtherHasFailed() {
        network.isolate("journal-2");
        group.world.runFor(20 * SECOND);
        group.killReplica(0);
        network.healAll();

        writer.commitEntries(1);
    }

    @Test
    void shouldCommitAfterARestartThatCloselyFollowsAPeersEnd() {
        group.killReplica(2);
        group.world.runFor(250 * MILLISECOND);
        group.restartReplica(1);

        writer.commitEntries(1);
    }

    @Test
    void shouldWaitWithAMemoryImageIfTheSponsorHasAnOldDiskToo() {
        isolateReplica(2);
        SimulatedDisk.Image sponsorDisk = group.getDisk(0).copyImage();
        MachineImage image = group.new MachineImage(1);
        network.healAll();
        group.waitUntilRedundant();
        restoreAfterCommitWithoutFirstReplica(image);
        group.killReplica(0);
        group.getDisk(0).restoreImage(sponsorDisk);
        group.getHost(0).getBootRecord().writeContent(new byte[0]);
        group.startReplica(0);

        assertWaitsForBothPeers();
    }

    @Test
    void shouldNotVoteOnTheOldHostOfAReplacedReplica() {
        isolateReplica(2);
        group.killReplica(1);
        network.healAll();
        Member replaced = group.catalog.members().get(1);
        Catalog moved = group.catalog.changeMembers(
                List.of(replaced), List.of(new Member(Role.JOURNAL, 1, "new-host", 7000, false)));
        group.killReplica(0);
        group.killReplica(2);
        moved.members().forEach(member -> group.startReplica(member, moved));
        group.waitUntilReady();
        group.killReplica(1);
        group.killReplica(2);

        group.startReplica(replaced);
        writer.appendEntries(1);
        group.world.runFor(10 * SECOND);

        assertThat(group.getHost(1).getBootRecord().readContent()).isNotEmpty();
        assertThat(writer.getUncommittedCount()).isOne();
    }

    /** Ends any other cut, and waits until its peers consider the replica down. */
    private void isolateReplica(int replicaIndex) {
        network.healAll();
        network.isolate(SimulatedGroup.getHostName(replicaIndex));
        group.world.runFor(35 * SECOND);
    }

    private void restartWithDiskBefore(Runnable change) {
        SimulatedDisk.Image image = group.getDisk(1).copyImage();
        change.run();
        group.killReplica(1);
        group.getDisk(1).restoreImage(image);
        group.startReplica(1);
    }

    /** Afterwards only journal-2, which is unreachable, has the last entries. */
    private void restoreAfterCommitWithoutFirstReplica(MachineImage image) {
        isolateReplica(0);
        writer.commitEntries(10);
        writer.getClient().process.kill();
        group.killReplica(1);
        group.killReplica(2);
        network.healAll();
        image.restoreAndStart();
    }

    /** The oracle checks that the successor adopts every committed entry. */
    private void assertWaitsForBothPeers() {
        group.killReplica(2);
        Writer successor = new SimulatedClient(group, 1).startTakeover(PAIR_ID);
        group.world.runFor(10 * SECOND);
        assertThat(group.getNotReadyReason(1)).contains("waiting for journal-2");

        network.healAll();
        group.startStoppedReplicas();
        group.waitUntil("the takeover starts", () -> successor.started);
        group.verifyLog(PAIR_ID);
    }
}
