package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.recovery.IncarnationVectors;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalRecoverDecoder;
import io.beacon.protocol.codec.JournalRecoveryStateDecoder;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer that reaches two voters commits, although those two do not reach each other. */
class ReplicaCutTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final SimulatedNetwork network = group.world.getNetwork();
    private final SimulatedClient client = new SimulatedClient(group, 0);
    private final Writer writer = client.takeOver(PAIR_ID);

    @Test
    void shouldSupplyLaggingReplicaOfEveryPairThroughWriter() {
        List<Writer> writers = IntStream.range(2, 42).mapToObj(client::takeOver).toList();
        network.isolate("journal-1");
        group.world.runFor(10 * SECOND);
        writers.forEach(pairWriter -> pairWriter.commitEntries(100));
        group.getProcess(2).pause();
        network.heal("journal-1", "partition-0");
        writer.commitEntries(1);

        writers.forEach(pairWriter -> pairWriter.appendEntries(1));

        assertThat(group.world.runUntil(
                        () -> writers.stream().allMatch(pairWriter -> pairWriter.getUncommittedCount() == 0), SECOND))
                .isTrue();
        network.healAll();
        group.replaceWithHiddenEmptyReplica(0);
        group.verifyLog(41);
    }

    @Test
    void shouldQueueOneAnswerPerRelayWhileTheDiskDoesNotRespond() {
        AtomicInteger answerCount = new AtomicInteger();
        network.addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender == group.getProcess(0)
                    && Messages.getTemplateId(buffer, offset) == JournalRecoveryStateDecoder.TEMPLATE_ID) {
                answerCount.incrementAndGet();
            }
        });
        group.getDisk(0).setSyncLatencyNanos(20 * SECOND, 20 * SECOND + 1);
        writer.commitEntries(1);
        network.cut("journal-0", "journal-1");
        group.restartReplica(1);
        group.world.runFor(SECOND);
        group.getDisk(0).setSyncLatencyNanos(MILLISECOND / 10, MILLISECOND);

        group.waitUntilReady();

        assertThat(answerCount.get()).isBetween(1, 20);
    }

    @Test
    void shouldTakeOverWithLaggingReplicaWhoseLinksToPeersAreSilent() {
        network.cut("journal-1", "partition-0");
        network.cut("journal-1", "journal-0");
        writer.commitEntries(100);
        group.getProcess(2).pause();

        Writer successor = new SimulatedClient(group, 1).startTakeover(PAIR_ID);

        assertThat(group.world.runUntil(() -> successor.started, 500 * MILLISECOND))
                .isTrue();
        successor.commitEntries(10);
        group.killReplica(0);
        group.verifyLog(PAIR_ID);
    }

    @Test
    void shouldCommitAfterRestartedReplicaRegisteredWithOnlyOneVoter() {
        network.cut("journal-0", "journal-1");
        network.addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == JournalRecoverDecoder.TEMPLATE_ID) {
                long vector = Messages.wrapMessage(new JournalRecoverDecoder(), buffer, offset)
                        .incarnationVector();
                if (IncarnationVectors.getIncarnation(vector, 2) == 2) {
                    network.cut("journal-2", "journal-1");
                }
            }
        });
        group.restartReplica(2);
        group.world.runFor(SECOND);
        assertThat(group.getNotReadyReason(2)).contains("waiting for journal-1");

        writer.appendEntries(1);

        assertThat(group.world.runUntil(() -> writer.getUncommittedCount() == 0, 100 * MILLISECOND))
                .isTrue();
    }
}
