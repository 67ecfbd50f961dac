package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica restarts with its disk while all three replicas run, and some of its links are cut or slow. */
class ReplicaRejoinTest {
    private static final int ENTRY_COUNT = 10_000;

    private SimulatedGroup group = SimulatedGroup.startGroup(1);

    @Test
    void shouldCommitWithRestartedReplicaThatReachesOnlyOnePeer() {
        SimulatedNetwork network = group.world.getNetwork();
        SimulatedClient client = new SimulatedClient(group, 0);
        Writer writer = client.takeOver(1);
        network.cut("journal-2", "journal-1");
        network.cut("journal-2", client.hostName);
        writer.commitEntries(10);

        group.restartReplica(1);
        writer.appendEntries(1);
        boolean committed = group.world.runUntil(() -> writer.getUncommittedCount() == 0, 10 * SECOND);
        String notReadyReason = group.getNotReadyReason(1);

        network.heal("journal-2", "journal-1");
        writer.waitUntilCommitted();
        checkPromise(committed, "no commit in 10 s: notReadyReason=" + notReadyReason);
    }

    /** Only journal-2 still has the entries. The relay is the third replica, the writer, or both in sequence. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, false", "true, true"})
    void shouldCopyEntriesThroughARelayBeforeVoting(boolean cutFromBothPeers, boolean writerCutFromSource) {
        SimulatedNetwork network = group.world.getNetwork();
        SimulatedClient client = new SimulatedClient(group, 0);
        Writer writer = client.takeOver(1);
        group.killReplica(0);
        writer.commitEntries(20);
        client.process.kill();
        group.killReplica(1);
        group.getDisk(1).wipe();

        SimulatedClient successor = new SimulatedClient(group, 1);
        network.cut("journal-1", "journal-2");
        if (cutFromBothPeers) {
            network.cut("journal-1", "journal-0");
        }
        if (writerCutFromSource) {
            network.cut(successor.hostName, "journal-2");
        }
        group.startStoppedReplicas();
        group.waitUntilReady();

        group.killReplica(2);
        successor.takeOver(1).commitEntries(1);
        group.verifyLog(1);
    }

    @Test
    void shouldNotVoteWhileAPeerIsDown() {
        Writer writer = new SimulatedClient(group, 0).takeOver(1);
        writer.commitEntries(10);
        group.killReplica(2);
        group.restartReplica(1);
        writer.appendEntries(1);
        group.world.runFor(10 * SECOND);

        assertThat(group.getNotReadyReason(1)).contains("waiting for journal-2");
        assertThat(writer.getUncommittedCount()).isOne();
    }

    @Test
    void shouldCopyOldEntriesIfAllReplicasAreEquallySlow() {
        assertThat(countReadableEntriesAfterRestart(17)).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void shouldCopyOldEntriesFromSlowPeers() {
        assertThat(countReadableEntriesAfterRestart(0)).isEqualTo(ENTRY_COUNT);
    }

    @Test
    void shouldRejoinStreamsOverSlowPeerLinksWhenTheLoadPauses() {
        assertThat(countStalledPairsAfterNextFailure(5)).isZero();
    }

    @Test
    void shouldRejoinStreamsOverSlowPeerLinksUnderLoad() {
        assertThat(countStalledPairsAfterNextFailure(0)).isZero();
    }

    @Test
    void shouldCatchUpThroughARelayThatIsSlowerThanTheFirstReadTimeout() {
        group = new SimulatedGroup(1, JournalSettings.createDefault());
        group.waitUntilReady();
        SimulatedClient client = new SimulatedClient(group, 0, group.catalog, JournalClientSettings.createDefault());
        List<Writer> writers = List.of(client.takeOver(1));
        SimulatedNetwork network = group.world.getNetwork();
        network.isolate("journal-0");
        writers.get(0).commitEntries(100_000);
        appendEntriesFor(writers, 10 * SECOND);
        network.healAll();
        network.cut("journal-0", "journal-1");
        network.cut("journal-0", "journal-2");
        network.setLinkDelayNanos("journal-0", client.hostName, 75 * MILLISECOND);

        appendEntriesFor(writers, 30 * SECOND);
        group.killReplica(2);
        long committedSequence = writers.get(0).committedSequence;
        appendEntriesFor(writers, SECOND);

        assertThat(writers.get(0).committedSequence).isGreaterThan(committedSequence + 25);
    }

    /** Returns how many of its missed entries journal-0 serves after 60 s. selfDelayMillis delays its link to itself. */
    private long countReadableEntriesAfterRestart(int selfDelayMillis) {
        Writer writer = new SimulatedClient(group, 0).takeOver(1);
        group.killReplica(0);
        writer.commitEntries(ENTRY_COUNT - 1); // The takeover wrote the first entry.
        group.world.runFor(SECOND);

        setPeerDelayNanos(17 * MILLISECOND);
        group.world.getNetwork().setLinkDelayNanos("journal-0", "journal-0", selfDelayMillis * MILLISECOND);
        group.startReplica(0);
        group.waitUntilReady();
        group.world.runFor(60 * SECOND);

        group.killReplica(1);
        group.killReplica(2);
        SimulatedClient.Reader reader = new SimulatedClient(group, 1).startReader(1, 1);
        group.world.runFor(2 * SECOND);
        return reader.nextSequence - 1;
    }

    /** Restarts journal-0 under load, kills journal-2 much later, and counts the pairs that commit nothing in 20 ms. */
    private long countStalledPairsAfterNextFailure(int idleSeconds) {
        group = new SimulatedGroup(1, JournalSettings.createDefault());
        group.waitUntilReady();
        SimulatedClient client = new SimulatedClient(group, 0, group.catalog, JournalClientSettings.createDefault());
        List<Writer> writers =
                IntStream.rangeClosed(1, 40).mapToObj(client::takeOver).toList();
        group.killReplica(0);
        appendEntriesFor(writers, 5 * SECOND);
        setPeerDelayNanos(30 * MILLISECOND);
        group.startReplica(0);
        group.world.runFor(idleSeconds * SECOND);
        appendEntriesFor(writers, 15 * SECOND);
        assertThat(group.isReady(0)).isTrue();

        group.killReplica(2);
        appendEntriesFor(writers, 20 * MILLISECOND);
        long stalledPairCount = writers.stream()
                .filter(writer -> writer.getUncommittedCount() > 0)
                .count();
        writers.forEach(Writer::waitUntilCommitted);
        return stalledPairCount;
    }

    private void appendEntriesFor(List<Writer> writers, long durationNanos) {
        long intervalNanos = 20 * MILLISECOND;
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += intervalNanos) {
            writers.forEach(writer -> writer.appendEntries(1));
            group.world.runFor(intervalNanos);
        }
    }

    private void setPeerDelayNanos(long delayNanos) {
        group.world.getNetwork().setLinkDelayNanos("journal-0", "journal-1", delayNanos);
        group.world.getNetwork().setLinkDelayNanos("journal-0", "journal-2", delayNanos);
    }
}
