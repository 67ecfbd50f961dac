package io.beacon.journal;

import static io.beacon.journal.SimulatedGroup.MILLISECOND;
import static io.beacon.journal.SimulatedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.journal.SimulatedClient.Writer;
import io.beacon.journal.client.JournalClient;
import io.beacon.journal.storage.JournalFiles;
import io.beacon.simulatedruntime.SimulatedNetwork;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Checks that a voting replica reports each condition under which it could not stand in for a peer. */
class RedundancyTest {
    private static final int PAIR_ID = 1;

    private final SimulatedGroup group = SimulatedGroup.startGroup(1);
    private final Writer writer = new SimulatedClient(group, 0).takeOver(PAIR_ID);
    private final SimulatedNetwork network = group.world.getNetwork();

    @Test
    void shouldReportReplicaAtAddressThatPeersDoNotUse() {
        group.killReplica(2);
        group.startReplica(new Member(Role.JOURNAL, 2, "journal-2", 7100, false));
        group.waitUntilReady();

        assertDegradedFor(2, "no peer reaches it at journal-2:7100", 5 * SECOND);
        assertThat(group.getDegradedReason(0)).isNull();
        group.restartReplica(2);
        group.waitUntilRedundant();
    }

    @Test
    void shouldReportNothingUnderLoadOrAfterPeerStops() {
        group.waitUntilRedundant();
        for (int round = 0; round < 1000; round++) {
            if (round == 300) {
                group.getHost(2).losePower();
            }
            writer.commitEntries(5);
            group.world.runFor(10 * MILLISECOND);
            assertThat(group.getDegradedReason(0)).isNull();
            assertThat(group.getDegradedReason(1)).isNull();
        }
    }

    @Test
    void shouldReportCutBetweenTwoRunningReplicas() {
        network.cut("journal-0", "journal-2");
        group.world.runFor(3 * SECOND);

        assertDegradedFor(2, "journal-0 reaches journal-1, but not this replica", 5 * SECOND);
        assertThat(group.getDegradedReason(1)).isNull();
        network.healAll();
        group.waitUntilRedundant();
    }

    @Test
    void shouldReportReplicaThatIdleWriterDoesNotReach() {
        network.cut("partition-0", "journal-2");
        group.world.runFor(7 * SECOND);

        assertDegradedFor(2, "partition-0 reaches journal-0, but not this replica", 5 * SECOND);
        network.healAll();
        group.waitUntilRedundant();
    }

    @Test
    void shouldReportReplicaThatIsFarBehindUntilItHasCaughtUp() {
        group.getDisk(2).setSyncLatencyNanos(400 * MILLISECOND, 400 * MILLISECOND);
        writer.commitEntries(60_000);
        group.world.runFor(2 * SECOND);

        assertDegradedFor(2, "it is behind its peers: missingEntryCount=", 5 * SECOND);
        group.getDisk(2).setSyncLatencyNanos(100_000, 600_000);
        group.waitUntilRedundant();
        verifyLogOfLastReplica();
    }

    @Test
    void shouldCopyMissedEntriesOfLogWithoutWriter() {
        network.isolate("journal-2");
        writer.commitEntries(100);
        group.world.runFor(5 * SECOND);
        writer.getClient().process.kill();
        network.healAll();

        group.waitUntilRedundant();
        verifyLogOfLastReplica();
    }

    @Test
    void shouldHoldEntryWhoseCommitNoReplicaKnowsBeforeReportingRedundancy() {
        network.isolate("journal-2");
        group.world.runFor(5 * SECOND);
        writer.commitEntries(1);
        writer.getClient().process.kill();
        network.healAll();

        group.waitUntilRedundant();

        group.killReplica(0);
        group.killReplica(1);
        assertThat(new ScriptedWriter(group, 9).sendFence(2))
                .startsWith("granted sequence=" + writer.committedSequence);
    }

    @Test
    void shouldReportReplicaThatIsSlowerThanItsPeersAndCommitWithoutIt() {
        group.getDisk(2).setSyncLatencyNanos(60 * MILLISECOND, 60 * MILLISECOND);
        for (int round = 0; round < 3000; round++) {
            writer.appendEntries(1);
            group.world.runFor(3 * MILLISECOND);
            assertThat(writer.getUncommittedCount()).isZero();
        }

        assertThat(group.getDegradedReason(2)).contains("it is slow: responseMillis=");
        assertThat(group.getDegradedReason(0)).isNull();
        group.getDisk(2).setSyncLatencyNanos(100_000, 600_000);
        group.waitUntilRedundant();
    }

    @Test
    void shouldNotCountLearnerTowardReachableQuorum() {
        var process = group.world.startProcess("partition-9", environment -> {});
        JournalClient client = new JournalClient(process.getEnvironment(), group.catalog, 0);
        group.killReplica(2);
        group.restartReplica(1);
        group.world.runFor(SECOND);
        assertThat(client.isQuorumReachable()).isFalse();

        group.startReplica(2);
        network.cut("partition-9", "journal-2");
        group.waitUntil("the former learner counts", client::isQuorumReachable);
    }

    @Test
    void shouldReportStalledSync() {
        group.getDisk(2).setSyncLatencyNanos(20 * SECOND, 20 * SECOND);
        writer.commitEntries(1);
        group.world.runFor(2 * SECOND);

        assertDegradedFor(2, "a sync has not returned", 5 * SECOND);
    }

    @Test
    void shouldReportStalledSyncWithoutAnyAppend() {
        group.world.runFor(SECOND);
        group.getDisk(2).setSyncLatencyNanos(20 * SECOND, 20 * SECOND);
        group.world.runFor(4 * SECOND);

        assertDegradedFor(2, "a sync has not returned", 5 * SECOND);
    }

    @Test
    void shouldReportArchiveFileUntilItIsRepaired() {
        writer.commitEntries(500);
        group.world.runFor(SECOND);
        group.killReplica(0);
        group.getDisk(1).flipBit(JournalFiles.getArchivePath(1), 0);
        group.getDisk(2).flipBit(JournalFiles.getArchivePath(1), 0);
        group.world.runFor(5 * SECOND);

        assertDegradedFor(2, JournalFiles.getArchivePath(1), 5 * SECOND);
        group.startReplica(0);
        group.waitUntilRedundant();
        assertThat(group.checkFiles(2).problems()).isEmpty();
    }

    @Test
    void shouldRewriteMissingArchiveFileBeforeReportingRedundancyAfterStart() throws IOException {
        writer.commitEntries(10_000);
        group.killReplica(2);
        group.getDisk(2).openDisk().deleteFile(JournalFiles.getArchivePath(3));
        group.startReplica(2);
        group.waitUntilRedundant();

        assertThat(group.checkFiles(2).problems()).isEmpty();
    }

    private void assertDegradedFor(int replicaIndex, String expectedText, long durationNanos) {
        for (long nanos = 0; nanos < durationNanos; nanos += 20 * MILLISECOND) {
            assertThat(group.getNotReadyReason(replicaIndex)).isNull();
            assertThat(group.getDegradedReason(replicaIndex)).contains(expectedText);
            group.world.runFor(20 * MILLISECOND);
        }
    }

    private void verifyLogOfLastReplica() {
        group.killReplica(0);
        group.killReplica(1);
        group.verifyLog(PAIR_ID);
    }
}
