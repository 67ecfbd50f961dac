package io.beacon.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.storage.JournalFiles;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalReadDecoder;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Checks a replica's rules with single messages. */
class ReplicaProtocolTest {
    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final ScriptedWriter first = new ScriptedWriter(group, 1);
    private final ScriptedWriter second = new ScriptedWriter(group, 2);

    /** BookKeeper issue 2614: a recovery read that did not fence. */
    @Test
    void shouldRejectOldAppendsOnEveryReplicaThatReportedItsLogEnd() {
        // Otherwise it would copy what both peers hold.
        group.world.getNetwork().cut("journal-2", "journal-0");
        group.world.getNetwork().cut("journal-2", "journal-1");
        assertThat(first.sendAppend(0, 0, 0, 3, 0)).isEqualTo("ack 3");
        assertThat(first.sendAppend(1, 0, 0, 3, 0)).isEqualTo("ack 3");
        assertThat(second.sendFence(1)).isEqualTo("granted sequence=3 term=1");
        assertThat(second.sendFence(2)).isEqualTo("granted sequence=0 term=0");

        assertThat(first.sendAppend(0, 3, 1, 1, 3)).isEqualTo("ack 4");
        assertThat(first.sendAppend(1, 3, 1, 1, 3)).isEqualTo("conflict");
        assertThat(first.sendAppend(2, 0, 0, 4, 3)).isEqualTo("conflict");
    }

    @Test
    void shouldRejectEqualEpochOfAnotherOwner() {
        ScriptedWriter competitor = new ScriptedWriter(group, 1);
        assertThat(first.sendFence(0)).startsWith("granted");

        assertThat(competitor.sendFence(0)).isEqualTo("conflict");
        assertThat(competitor.sendAppend(0, 0, 0, 1, 0)).isEqualTo("conflict");
        assertThat(first.sendFence(0)).startsWith("granted");
    }

    @Test
    void shouldRefuseAppendWithoutItsPredecessor() {
        first.sendAppend(0, 0, 0, 3, 0);

        assertThat(first.sendAppend(0, 4, 1, 1, 0)).isEqualTo("refused");
        assertThat(second.sendAppend(0, 3, 2, 1, 0)).isEqualTo("refused");
    }

    /** Redpanda pull request 17895: a delayed duplicate append truncated later entries. */
    @Test
    void shouldNotTruncateOnDelayedDuplicateAppend() {
        first.sendAppend(0, 0, 0, 3, 0);
        first.sendAppend(0, 3, 1, 3, 0);

        assertThat(first.sendAppend(0, 0, 0, 3, 0)).isEqualTo("ack 6");
        assertThat(second.sendFence(0)).isEqualTo("granted sequence=6 term=1");
    }

    @Test
    void shouldReplaceConflictingSuffixDurablyForHigherEpoch() {
        first.sendAppend(0, 0, 0, 6, 0);
        assertThat(second.sendAppend(0, 2, 1, 2, 0)).isEqualTo("ack 4");
        group.getHost(0).losePower();
        group.startReplica(0);
        group.waitUntilReady();

        assertThat(second.sendFence(0)).isEqualTo("granted sequence=4 term=2");
    }

    @Test
    void shouldStopCopyingLogOfWriterThatIsFenced() {
        first.sendAppend(1, 0, 0, 5, 0);
        group.world.getNetwork().cut("journal-0", "journal-1");
        assertThat(first.sendAppend(0, 5, 1, 0, 0)).isEqualTo("refused");
        assertThat(second.sendAppend(0, 0, 0, 2, 0)).isEqualTo("ack 2");

        group.world.getNetwork().healAll();

        assertThat(second.sendFence(0)).isEqualTo("granted sequence=2 term=2");
    }

    /** The second writer has the promise before the copy starts, so its append changes no promise. */
    @Test
    void shouldNotReplaceAcknowledgedEntriesWithAPeersEarlierLog() {
        first.sendAppend(1, 0, 0, 5, 0);
        assertThat(second.sendFence(0)).isEqualTo("granted sequence=0 term=0");
        AtomicBoolean cutDue = new AtomicBoolean(true);
        group.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals("journal-0")
                    && Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID
                    && cutDue.getAndSet(false)) {
                group.world.getNetwork().cutOneWay("journal-1", "journal-0");
            }
        });
        group.killReplica(2);
        group.waitUntil("the copy starts", () -> !cutDue.get());
        second.sendDelayNanos = 0;
        assertThat(second.sendAppend(0, 0, 0, 2, 0)).isEqualTo("ack 2");

        group.world.getNetwork().healAll();
        group.world.runFor(5 * SimulatedGroup.SECOND);

        assertThat(second.sendFence(0)).isEqualTo("granted sequence=2 term=2");
    }

    /** Aeron pull request 1898: a restarted follower replayed beyond the commit position. */
    @Test
    void shouldNotServeUncommittedTailBeforeOrAfterRestart() {
        first.sendAppend(0, 0, 0, 5, 2);
        assertThat(first.sendRead(0)).isEqualTo("entryCount=2");
        group.restartReplica(0);
        group.waitUntilReady();

        assertThat(first.sendRead(0)).isEqualTo("entryCount=2");
    }

    @Test
    void shouldApplyCommitOnlyToEntriesOfTheNotifyingWriter() {
        first.sendAppend(0, 0, 0, 5, 1);

        second.sendCommitNotice(0, 4);
        assertThat(first.sendRead(0)).isEqualTo("entryCount=1");
        assertThat(second.sendAppend(0, 2, 1, 0, 4)).isEqualTo("ack 2");
        assertThat(first.sendRead(0)).isEqualTo("entryCount=2");
    }

    /** BookKeeper BP-46: a replica that lost its data accepted a fenced writer, or denied holding an entry. */
    @Test
    void shouldRelearnPromiseAndEntriesAfterDiskLoss() {
        first.sendAppend(0, 0, 0, 3, 0);
        first.sendAppend(1, 0, 0, 3, 0);
        second.sendFence(0);
        second.sendFence(2);
        replaceDisk(0);
        group.waitUntilReady();

        assertThat(first.sendAppend(0, 3, 1, 1, 3)).isEqualTo("conflict");
        assertThat(second.sendFence(0)).isEqualTo("granted sequence=3 term=1");
    }

    @Test
    void shouldNotVoteUntilBothPeersHaveAnswered() {
        group.killReplica(1);
        replaceDisk(0);

        assertThat(first.sendFence(0)).isEqualTo(ScriptedWriter.NO_REPLY);
        assertThat(first.sendAppend(0, 0, 0, 1, 0)).isEqualTo("refused");
        assertThat(group.getNotReadyReason(0)).startsWith("learner: waiting for journal-1;");
    }

    @Test
    void shouldAcceptNeitherOfTwoOwnersOfOneEpochAfterRecovery() {
        ScriptedWriter competitor = new ScriptedWriter(group, 1);
        first.sendFence(1);
        competitor.sendFence(2);
        replaceDisk(0);
        group.waitUntilReady();

        assertThat(first.sendFence(0)).isEqualTo("conflict");
        assertThat(competitor.sendFence(0)).isEqualTo("conflict");
        assertThat(second.sendFence(0)).startsWith("granted");
    }

    /** BookKeeper pull request 4462: an old writer appended after the fenced data had been deleted. */
    @Test
    void shouldKeepPromiseAfterItsSegmentIsArchivedAndReused() {
        first.sendAppend(0, 0, 0, 1, 0);
        second.sendFence(0);
        new SimulatedClient(group, 0).takeOver(2).commitEntries(2000);
        group.killReplica(0);
        assertThat(group.getDisk(0).listPaths()).doesNotContain(JournalFiles.getSegmentPath(1));
        group.startReplica(0);
        group.waitUntilReady();

        assertThat(first.sendAppend(0, 1, 1, 1, 0)).isEqualTo("conflict");
    }

    /** PostgreSQL 2018: a retried fsync succeeded although the pages were lost. */
    @Test
    void shouldStopWithoutAcknowledgingAfterFailedSync() {
        group.world.expectFailures(failure -> failure.cause().getCause() instanceof JournalFiles.SyncException);
        first.sendAppend(0, 0, 0, 1, 0);
        group.world.runFor(SimulatedGroup.SECOND);
        group.getDisk(0).failNextSync();
        first.sendDelayNanos = 0; // The probe of an idle disk would otherwise be the next sync.

        assertThat(first.sendAppend(0, 1, 1, 1, 0)).isEqualTo(ScriptedWriter.NO_REPLY);
        assertThat(group.getProcess(0).isAlive()).isFalse();

        // The entry is still in the page cache. If the restarted replica reports it, it must survive a power loss.
        group.startReplica(0);
        group.waitUntilReady();
        String grant = second.sendFence(0);
        group.getHost(0).losePower();
        group.startReplica(0);
        group.waitUntilReady();
        assertThat(second.sendFence(0)).isEqualTo(grant);
    }

    private void replaceDisk(int replicaIndex) {
        group.killReplica(replicaIndex);
        group.getDisk(replicaIndex).wipe();
        group.startReplica(replicaIndex);
    }
}
