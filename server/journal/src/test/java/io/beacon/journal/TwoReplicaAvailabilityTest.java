package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** journal-0 and journal-1 run with intact disks and reach each other, so the group should commit. RestartMarkTest has the controls. */
class TwoReplicaAvailabilityTest {
    private final SimulatedGroup group = new SimulatedGroup(1, JournalSettings.createSmall(), true);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(ScriptedWriter.PAIR_ID);

    TwoReplicaAvailabilityTest() {
        group.waitUntilRedundant();
    }

    @Test
    @ExpectedToFail(
            value = "a peer that sends requests never counts as down",
            withExceptions = BrokenPromiseException.class)
    void shouldCommitAfterARestartWhileAPeersDiskHangs() {
        group.getDisk(2).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);
        writer.commitEntries(1);
        group.world.runFor(40 * SECOND);

        group.restartReplica(1);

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

    private void checkCommit() {
        writer.appendEntries(1);
        checkPromise(
                group.world.runUntil(() -> writer.getUncommittedCount() == 0, 60 * SECOND),
                "no commit within 60 s: notReadyReasons=" + group.getNotReadyReason(0) + "; "
                        + group.getNotReadyReason(1));
    }
}
