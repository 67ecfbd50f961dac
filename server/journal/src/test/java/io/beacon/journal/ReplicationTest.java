package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.beacon.journal.SimulatedClient.Handoff;
import io.beacon.journal.SimulatedClient.Reader;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.JournalCommitNoticeDecoder;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Checks writers and readers against three real replicas. */
class ReplicationTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final SimulatedClient source = new SimulatedClient(group, 0);
    private final SimulatedClient target = new SimulatedClient(group, 1);
    private final Writer writer = source.takeOver(PAIR_ID);

    @Test
    void shouldHandOverUncommittedTailWithoutFenceRound() {
        List<Integer> templateIds = new ArrayList<>();
        group.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) ->
                        templateIds.add(Messages.getTemplateId(buffer, offset)));
        group.world.getNetwork().isolate(source.hostName);
        writer.appendEntries(40);

        Writer successor = target.continueAfterSeal(writer.sealFor(target));
        assertThat(successor.started).isTrue();
        successor.commitEntries(10);

        assertThat(successor.committedSequence).isEqualTo(1 + 40 + 2 + 10);
        assertThat(templateIds).doesNotContain(JournalFenceDecoder.TEMPLATE_ID);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldResumeAsSoonAsAFullBatchIsWritten() {
        long syncNanos = SimulatedGroup.SECOND / 200;
        for (int index = 0; index < 3; index++) {
            group.getDisk(index).setSyncLatencyNanos(syncNanos, syncNanos);
        }

        // The bursts start at different phases of the writer's timer.
        for (int burst = 0; burst < 10; burst++) {
            writer.appendEntries(3_000);
            group.world.runFor(8 * syncNanos);
            assertThat(writer.getUncommittedCount()).as("burst=%d", burst).isZero();
            group.world.runFor(SimulatedGroup.SECOND);
        }
    }

    @Test
    void shouldServeLastEntriesFromRestartedReplicasWithoutWriter() {
        writer.commitEntries(25);
        group.world.runFor(SimulatedGroup.SECOND);
        source.process.kill();
        for (int index = 0; index < 3; index++) {
            group.killReplica(index);
        }

        group.startStoppedReplicas();

        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldServeLastEntriesFromRestartedReplicasAfterInterruptedTakeover() {
        writer.commitEntries(25);
        group.world.runFor(SECOND);

        checkReadAfterInterruptedTakeover();
    }

    @Test
    @ExpectedToFail(
            value = "only a new writer can decide entries whose commit no replica has learned",
            withExceptions = BrokenPromiseException.class)
    void shouldServeUnannouncedCommitAfterInterruptedTakeover() {
        long lastSequence = writer.committedSequence + 25;
        writer.appendEntries(25);
        while (writer.committedSequence < lastSequence) {
            group.world.runFor(SimulatedGroup.MILLISECOND / 100);
        }

        checkReadAfterInterruptedTakeover();
    }

    private void checkReadAfterInterruptedTakeover() {
        source.process.kill();
        AtomicInteger appendCount = new AtomicInteger();
        group.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalAppendDecoder.TEMPLATE_ID
                    && appendCount.incrementAndGet() == 1) {
                group.world.getNetwork().isolate(target.hostName);
            }
        });
        target.startTakeover(PAIR_ID);
        group.world.runFor(SECOND);
        assertThat(appendCount).hasPositiveValue();
        target.process.kill();
        for (int index = 0; index < 3; index++) {
            group.killReplica(index);
        }

        group.startStoppedReplicas();
        group.waitUntilReady();
        Reader reader = new SimulatedClient(group, 2).startReader(PAIR_ID, 1);
        group.world.runFor(60 * SECOND);

        checkPromise(
                reader.nextSequence > writer.committedSequence,
                "nextSequence=" + reader.nextSequence + ", committedSequence=" + writer.committedSequence);
    }

    @Test
    void shouldNotCommitEntriesOfOneRestartedReplica() {
        writer.commitEntries(25);
        group.world.runFor(SimulatedGroup.SECOND);
        group.world.getNetwork().cut(source.hostName, "journal-1");
        group.world.getNetwork().cut(source.hostName, "journal-2");
        writer.appendEntries(5);
        group.world.runFor(SimulatedGroup.SECOND);
        source.process.kill();

        group.restartReplica(0);
        group.waitUntilReady();
        SimulatedClient.Reader reader = target.startReader(PAIR_ID, 1);
        group.world.runFor(10 * SimulatedGroup.SECOND);

        assertThat(reader.nextSequence).isEqualTo(writer.committedSequence + 1);
    }

    @Test
    void shouldSendFewerCommitNoticesUnlessFollowedClosely() {
        AtomicInteger noticeCount = new AtomicInteger();
        group.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) -> noticeCount.addAndGet(
                        Messages.getTemplateId(buffer, offset) == JournalCommitNoticeDecoder.TEMPLATE_ID ? 1 : 0));
        List<Integer> noticeCounts = new ArrayList<>();
        for (boolean followedClosely : List.of(false, true)) {
            source.process.execute(() -> writer.log.setFollowedClosely(followedClosely));
            for (int index = 0; index < 100; index++) {
                writer.commitEntries(1);
                group.world.runFor(SECOND / 200);
            }
            noticeCounts.add(noticeCount.getAndSet(0));
        }

        assertThat(noticeCounts.get(0)).isBetween(1, noticeCounts.get(1) / 2);
    }

    @Test
    void shouldRejectSealThatIsReusedOrNamesAnotherOwner() {
        Handoff handoff = writer.sealFor(target);
        group.world.expectFailures(failure -> true);
        target.continueAfterSeal(handoff);

        target.continueAfterSeal(handoff);
        source.continueAfterSeal(handoff);

        assertThat(group.world.getFailures())
                .satisfiesExactly(
                        failure -> assertThat(failure.cause()).hasMessageContaining("already used"),
                        failure -> assertThat(failure.cause()).hasMessageContaining("SEAL for this owner"));
    }

    /** Redis pull request 15629: an expired handoff transferred ownership after the source had resumed. */
    @Test
    void shouldFenceHandoffThatArrivesAfterSourceHasResumed() {
        Handoff handoff = writer.sealFor(target);
        Writer resumed = source.takeOver(PAIR_ID);

        Writer late = target.continueAfterSeal(handoff);
        late.appendEntries(5);
        group.waitUntil("the target is fenced", () -> late.fenced);

        assertThat(late.committedSequence).isEqualTo(handoff.previousSequence());
        resumed.commitEntries(5);
        group.verifyLog(PAIR_ID);
    }

    /** Redpanda pull request 3003: after a term change, an entry was acknowledged and then truncated. */
    @Test
    void shouldNotCommitAppendsThatAreOutstandingAcrossEpochChange() {
        group.world.getNetwork().cutOneWay(source.hostName, "journal-1");
        group.world.getNetwork().cutOneWay(source.hostName, "journal-2");
        group.world.getNetwork().cut(target.hostName, "journal-0");
        group.world.getNetwork().cutOneWay("journal-1", source.hostName);
        group.world.getNetwork().cutOneWay("journal-2", source.hostName);
        writer.appendEntries(5);
        Writer successor = target.takeOver(PAIR_ID);
        successor.commitEntries(10);

        group.world.getNetwork().healAll();
        group.waitUntil("the old writer is fenced", () -> writer.fenced);

        assertThat(writer.committedSequence).isEqualTo(1);
        group.hideFromVerifier(1);
        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldFenceIdleOwnerThatWakesAfterItsConnectionsClosed() {
        source.process.pause();
        group.world.runFor(5 * SECOND);
        target.takeOver(PAIR_ID);

        source.process.resume();
        group.waitUntil("the old writer is fenced", () -> writer.fenced);

        assertThat(writer.fencingPartitionId).isEqualTo(1);
        assertThatThrownBy(() -> writer.log.appendEntries(null, 0, 0)).hasMessageContaining("fenced");
    }

    /** BookKeeper issue 2615: recovery restarted at zero after a replica was replaced by an empty one. */
    @Test
    void shouldKeepLogWhenWriterDiesRightAfterReplicaReplacement() {
        group.killReplica(2);
        writer.commitEntries(300);
        group.killReplica(0);
        group.getDisk(0).wipe();
        group.startStoppedReplicas();
        source.process.kill();

        assertThat(target.takeOver(PAIR_ID).committedSequence).isEqualTo(302);
        group.verifyLog(PAIR_ID);
    }

    /** NATS 2.12.1: writes were acknowledged before they were synced. */
    @Test
    void shouldKeepCommittedEntriesWhenAllReplicasLosePower() {
        for (int round = 0; round < 20; round++) {
            writer.commitEntries(17);
            for (int index = 0; index < 3; index++) {
                group.getHost(index).losePower();
            }
            assertThat(group.checkFiles(0).pairs().get(0).lastSequence() >= writer.committedSequence
                            || group.checkFiles(1).pairs().get(0).lastSequence() >= writer.committedSequence)
                    .isTrue();
            group.startStoppedReplicas();
        }
        source.process.kill();

        assertThat(target.takeOver(PAIR_ID).committedSequence).isEqualTo(1 + 20 * 17 + 1);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldCommitNothingWithTwoReplicasDown() {
        group.killReplica(0);
        group.killReplica(1);
        writer.appendEntries(5);
        group.world.runFor(5 * SECOND);
        assertThat(writer.committedSequence).isEqualTo(1);

        group.startStoppedReplicas();
        writer.waitUntilCommitted();
    }

    @Test
    void shouldLetPausedReplicaCatchUpFromPeerAndJoinQuorum() {
        group.getProcess(0).pause();
        writer.commitEntries(10_000);
        group.getProcess(0).resume();
        group.killReplica(1);

        writer.commitEntries(10);

        group.hideFromVerifier(2);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldRetryTakeoverWhenOnlyHolderOfAdoptedLogDies() {
        group.world.getNetwork().cut(source.hostName, "journal-1");
        group.world.getNetwork().cut(source.hostName, "journal-2");
        writer.appendEntries(5);
        group.world.runFor(SECOND / 10);
        source.process.kill();
        group.world.getNetwork().cut("journal-0", "journal-1");
        group.world.getNetwork().cut("journal-0", "journal-2");
        group.world.getNetwork().cut(target.hostName, "journal-2");
        Writer successor = target.startTakeover(PAIR_ID);
        group.waitUntil("the log of journal-0 is adopted", () -> successor.log.getNextSequence() == 8);

        group.killReplica(0);
        group.world.getNetwork().heal(target.hostName, "journal-2");
        group.waitUntil("the takeover starts", () -> successor.started);

        assertThat(successor.committedSequence).isEqualTo(2);
    }

    @Test
    void shouldSwitchReaderAwayFromSilentOrLaggingReplica() {
        Reader reader = target.startReader(PAIR_ID, 1);
        for (int round = 0; round < 6; round++) {
            String replicaHost = SimulatedGroup.getHostName(round % 3);
            group.world.getNetwork().cut(replicaHost, round < 3 ? target.hostName : source.hostName);
            writer.commitEntries(30);

            // Shorter than the transport's timeout, which would close the connection.
            assertThat(group.world.runUntil(() -> reader.nextSequence > writer.committedSequence, SECOND))
                    .isTrue();
            assertThat(reader.log.getKnownCommittedSequence()).isEqualTo(writer.committedSequence);
            group.world.getNetwork().healAll();
        }
    }

    @Test
    void shouldDeliverBoundedCountToPausedReader() {
        writer.commitEntries(1000);
        Reader reader = target.startReader(PAIR_ID, 1);
        reader.setPaused(true);
        group.world.runFor(SECOND);

        assertThat(reader.nextSequence)
                .isLessThanOrEqualTo(1 + JournalClientSettings.createSmall().readEntryCount());
        assertThat(reader.log.getKnownCommittedSequence()).isEqualTo(1001);
        reader.setPaused(false);
        group.waitUntil("the reader reaches the end", () -> reader.nextSequence == 1002);
    }

    @Test
    void shouldResumeCommitsOnceMissingReplicaIsDeclaredLost() {
        writer.commitEntries(50);
        group.killReplica(2);
        group.restartReplica(0);
        writer.appendEntries(5);
        group.world.runFor(5 * SECOND);
        assertThat(writer.committedSequence).isEqualTo(51);

        assertThat(group.declareLost(2, 0, false).detail()).startsWith("no restart mark proves");
        assertThat(group.declareLost(2, 0, true).accepted()).isTrue();

        writer.waitUntilCommitted();
        assertThat(group.declareLost(0, 2, false).detail()).startsWith("no answer");
    }

    @Test
    void shouldRequireConsentToDeclareLostOnEmptyDiskEvenAfterSecondRestart() {
        group.killReplica(2);
        group.killReplica(0);
        group.getDisk(0).wipe();
        for (int round = 0; round < 2; round++) {
            group.restartReplica(0);
            group.world.runFor(SECOND);
            assertThat(group.declareLost(2, 0, false).detail()).contains("empty or damaged");
        }

        assertThat(group.declareLost(2, 0, true).accepted()).isTrue();
        writer.commitEntries(5);
    }

    @Test
    void shouldWaitForOperatorAfterTwoDisksAreLost() {
        group.killReplica(2);
        writer.commitEntries(50);
        source.process.kill();
        for (int index = 0; index < 2; index++) {
            group.killReplica(index);
            group.getDisk(index).wipe();
        }
        group.startStoppedReplicas();
        group.world.runFor(5 * SECOND);

        assertThat(group.getNotReadyReason(0)).contains("journal-0 and journal-1 were both empty or damaged");
        assertThat(group.isReady(1)).isFalse();
        assertThat(group.declareLost(1, 0, false).accepted()).isFalse();
        assertThat(group.declareLost(1, 0, true).accepted()).isTrue();
        group.waitUntilReady();
    }

    @Test
    void shouldFinishLongRecoveryAlthoughPeerThatWasDeclaredLostResponds() {
        writer.commitEntries(5000);
        for (int index = 0; index < 2; index++) {
            group.killReplica(index);
            group.getDisk(index).wipe();
        }
        group.startStoppedReplicas();
        group.world.runFor(5 * SECOND);

        assertThat(group.declareLost(1, 0, true).accepted()).isTrue();

        group.waitUntilRedundant();
        group.killReplica(2);
        group.verifyLog(PAIR_ID);
    }

    /** Each start deletes the unused segments, and no segment at all would look like a lost disk. */
    @Test
    void shouldNotMistakeInterruptedStartsForLostDisks() {
        writer.commitEntries(50);
        for (int round = 0; round < 300; round++) {
            for (int index = 0; index < 3; index++) {
                group.getHost(index).losePower();
            }
            group.startStoppedReplicas();
            group.world.runFor(group.world.getRandom().nextLong(SECOND / 100));
        }

        group.waitUntilReady();
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldRefuseToDeclareBothPeersLost() {
        group.killReplica(1);
        group.killReplica(2);
        group.restartReplica(0);
        group.world.runFor(SECOND);

        assertThat(group.declareLost(1, 0, true).accepted()).isTrue();
        assertThat(group.declareLost(2, 0, true).detail()).isEqualTo("journal-1 is already declared lost");
        assertThat(group.isReady(0)).isFalse();
    }
}
