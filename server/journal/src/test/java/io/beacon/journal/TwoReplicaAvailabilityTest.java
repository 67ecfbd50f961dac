package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** journal-0 and journal-1 run with intact disks and reach each other, so the group should commit. RestartMarkTest has the controls. */
class TwoReplicaAvailabilityTest {
    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall(), true);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(ScriptedWriter.PAIR_ID);

    TwoReplicaAvailabilityTest() {
        group.waitUntilRedundant();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCommitAfterARestartWhileAPeersDiskHangs(boolean idle) {
        group.getDisk(2).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        writer.commitEntries(idle ? 0 : 1);
        group.world.runFor(40 * SECOND);

        checkCommitsAfterRestarts();
    }

    @Test
    void shouldCommitAfterARestartWhileAPeersDiskIsFull() {
        group.getDisk(2).setCapacityBytes(group.getDisk(2).getUsedBytes());
        writer.commitEntries(20_000);
        group.world.runFor(40 * SECOND);
        assertThat(group.getNotReadyReason(2)).contains("cannot write the journal");

        checkCommitsAfterRestarts();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCommitAfterARestartSoonAfterTheFirstCommitOfThePreviousProcess(boolean diskHangs) {
        if (diskHangs) {
            group.getDisk(2).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        } else {
            group.killReplica(2);
        }
        writer.commitEntries(1);
        group.world.runFor(40 * SECOND);

        for (int uptimeMillis = 0; uptimeMillis <= 1_200; uptimeMillis += 40) {
            group.killReplica(1);
            group.world.runFor(SECOND);
            group.startReplica(1);
            checkCommit();
            group.world.runFor(uptimeMillis * MILLISECOND);
        }
    }

    @Test
    void shouldCommitWithAPeerWhoseDiskHasResumedAfterTheSponsorFails() {
        group.getDisk(2).setSyncLatencyNanos(40 * SECOND, 41 * SECOND);
        writer.commitEntries(1);
        group.world.runFor(35 * SECOND);
        group.getDisk(2).setSyncLatencyNanos(100_000, 600_000);
        group.waitUntilRedundant();

        group.killReplica(0);

        checkCommit();
    }

    @Test
    @ExpectedToFail(value = "a restart mark needs 30 s of silence", withExceptions = BrokenPromiseException.class)
    void shouldCommitAfterARestartSoonAfterAPeerIsCutOff() {
        group.world.getNetwork().isolate("journal-2");
        group.world.runFor(5 * SECOND);
        writer.commitEntries(1);

        group.restartReplica(1);

        checkCommit();
    }

    @Test
    @ExpectedToFail(
            value = "a reboot removes the proof that the disk is current",
            withExceptions = BrokenPromiseException.class)
    void shouldCommitAfterARebootDuringAPeersOutage() {
        group.killReplica(2);
        group.world.runFor(40 * SECOND);
        writer.commitEntries(1);

        group.getHost(1).losePower();
        group.startReplica(1);

        checkCommit();
    }

    @Test
    @ExpectedToFail(
            value = "a replica with a restart mark needs its sponsor",
            withExceptions = BrokenPromiseException.class)
    void shouldCommitWithAPeerThatReturnsFromALongSilence() {
        group.world.getNetwork().isolate("journal-1");
        group.world.runFor(40 * SECOND);
        writer.commitEntries(1);

        group.killReplica(2);
        group.world.getNetwork().healAll();

        checkCommit();
    }

    /**
     * The last restart needs the mark of a process that has recovered without journal-2. During each downtime, journal-2 creates
     * a mark of its own, whose withdrawal raises its writeNumber without a write.
     */
    private void checkCommitsAfterRestarts() {
        for (int replicaIndex : new int[] {1, 0, 1}) {
            group.killReplica(replicaIndex);
            group.world.runFor(SECOND);
            group.startReplica(replicaIndex);
            checkCommit();
            group.world.runFor(SECOND);
        }
    }

    private void checkCommit() {
        writer.appendEntries(1);
        checkPromise(
                group.world.runUntil(() -> writer.getUncommittedCount() == 0, 60 * SECOND),
                "no commit within 60 s: notReadyReasons=" + group.getNotReadyReason(0) + "; "
                        + group.getNotReadyReason(1));
    }
}
