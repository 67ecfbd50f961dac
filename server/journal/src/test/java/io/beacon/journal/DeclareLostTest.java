package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.SimulatedGroup.MachineImage;
import io.beacon.simulatedruntime.BrokenPromiseException;
import io.beacon.simulatedruntime.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** journal-1 is declared lost without --accept-data-loss. */
class DeclareLostTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroupWithWitnesses(1);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);

    @Test
    void shouldKeepEveryEntryIfBothRemainingDisksMatchTheirMarks() {
        commitWithoutThirdReplica();

        startRemainingReplicas();

        assertThat(group.declareLost(1, 0, false).accepted()).isTrue();
        assertThat(group.declareLost(1, 2, false).accepted()).isTrue();
        new SimulatedClient(group, 1).takeOver(PAIR_ID).commitEntries(1);
        group.verifyLog(PAIR_ID);
        group.startReplica(1);
        group.waitUntilRedundant();
    }

    @Test
    void shouldKeepTheWriterOfAReplicaThatRestartedAsItsPeerFailed() {
        group.killReplica(1);
        group.restartReplica(0);
        writer.appendEntries(5);
        group.world.runFor(5 * SECOND);
        assertThat(writer.getUncommittedCount()).isEqualTo(5);

        assertThat(group.declareLost(1, 0, false).accepted()).isTrue();

        writer.waitUntilCommitted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseOnAnOldDiskWithItsOldWitness(boolean rebooted) {
        SimulatedDisk.Image disk = group.getDisk(0).copyImage();
        commitWithoutThirdReplica();
        if (rebooted) {
            group.getHost(0).losePower();
        }
        group.getDisk(0).restoreImage(disk);
        group.removeWitness(0);

        startRemainingReplicas();

        assertRefusedWithoutLoss();
    }

    @Test
    void shouldRefuseOnAMemoryImageOfAnEarlierIncarnation() {
        group.killReplica(0);
        MachineImage image = group.new MachineImage(0);
        group.startReplica(0);
        group.waitUntilRedundant();
        commitWithoutThirdReplica();
        group.removeWitness(0);
        image.restoreAndStart();

        startRemainingReplicas();

        assertRefusedWithoutLoss();
    }

    @Test
    void shouldRefuseOnAMemoryImageOfAVoterThatItsPeerHasHeardSince() {
        MachineImage image = group.new MachineImage(0);
        writer.commitEntries(1);
        group.world.runFor(SECOND);
        group.world.getNetwork().isolate("journal-2");
        writer.commitEntries(20);
        writer.getClient().process.kill();
        group.killReplica(1);
        group.removeWitness(0);
        image.restoreAndStart();
        group.world.getNetwork().healAll();
        group.world.runFor(SECOND);

        assertRefusedWithoutLoss();
    }

    @Test
    @ExpectedToFail(
            value = "the remaining replicas read what they read after a crash at the time of the image",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseOnAMemoryImageOfAVoterThatOnlyTheLostPeerHasHeardSince() {
        MachineImage image = group.new MachineImage(0);
        commitWithoutThirdReplica();
        group.removeWitness(0);
        image.restoreAndStart();

        startRemainingReplicas();

        checkPromise(!group.declareLost(1, 0, false).accepted(), "journal-0 votes without acknowledged entries");
    }

    @Test
    @ExpectedToFail(
            value = "the remaining replicas read what they read if journal-0 has not run since the image",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseOnAMemoryImageOfAStoppedReplicaWhoseSponsorIsLost() {
        group.killReplica(2);
        group.world.runFor(SECOND);
        group.killReplica(0);
        MachineImage image = group.new MachineImage(0);
        group.startReplica(0);
        commitWithoutThirdReplica();
        group.removeWitness(0);
        image.restoreAndStart();

        startRemainingReplicas();

        checkPromise(!group.declareLost(1, 0, false).accepted(), "journal-0 votes without acknowledged entries");
    }

    /** Afterwards no process runs. */
    private void commitWithoutThirdReplica() {
        group.killReplica(2);
        writer.commitEntries(20);
        writer.getClient().process.kill();
        group.killReplica(0);
        group.killReplica(1);
    }

    private void startRemainingReplicas() {
        group.restartReplica(0);
        group.restartReplica(2);
        group.world.runFor(SECOND);
    }

    /** The oracle checks that the successor adopts every committed entry. */
    private void assertRefusedWithoutLoss() {
        assertThat(group.declareLost(1, 0, false).detail()).startsWith("no restart mark proves");
        assertThat(group.declareLost(1, 2, false).accepted()).isTrue();
        Writer successor = new SimulatedClient(group, 1).startTakeover(PAIR_ID);
        group.world.runFor(5 * SECOND);
        assertThat(successor.started).isFalse();

        group.startReplica(1);

        group.waitUntil("the takeover starts", () -> successor.started);
        group.verifyLog(PAIR_ID);
    }
}
