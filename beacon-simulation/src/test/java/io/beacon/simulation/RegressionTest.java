package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.feed.FeedSettings;
import io.beacon.partition.PartitionSettings;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Defects that the simulation found, scripted so that they do not depend on a seed. */
class RegressionTest {
    /** The target catches up from one replica, but could not commit its first entry. */
    @Test
    void shouldNotCutOverToTargetThatReachesOneReplica() {
        ScriptedRun run = new ScriptedRun(1);
        run.injectFault(run.target, NodeFault.CUT_OUTGOING, 100 * SECOND, run.journals.subList(1, 3));
        run.simulation.workload.startSending(200);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.progress().abortReason()).isEqualTo("NO_PROGRESS");
        assertThat(migration.progress().cutoverEpochNanos()).isZero();
        run.verifyRecovery();
    }

    /** An idle link to a replica that lost power looks open until something is sent on it. */
    @Test
    void shouldReconnectHalfOpenJournalLinksOfTargetBeforeCutover() {
        ScriptedRun run = new ScriptedRun(1);
        for (Member journal : run.journals.subList(1, 3)) {
            run.injectFault(journal, NodeFault.POWER_LOSS, MILLISECOND);
            run.simulation.workload.sendBurst(List.of(ScriptedRun.PAIR_ID), 5);
            run.world.runFor(300 * MILLISECOND);
        }
        run.runAtPhase(MigrationPhase.CUTOVER, () -> run.sendOrders(1));

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        // Without the reconnection, the cutover includes the link's retry delay of 10 ms.
        assertThat(migration.progress().endEpochNanos() - migration.progress().cutoverEpochNanos())
                .isLessThan(5 * MILLISECOND);
        assertThat(migration.isCompleted()).isTrue();
        run.verifyRecovery();
    }

    /** Its heartbeats still leave, and no command arrives whose commit could stall. */
    @Test
    void shouldReplaceIdleOwnerThatReceivesNothing() {
        ScriptedRun run = new ScriptedRun(1);
        long ackCount = run.trader.getAckCount();
        run.injectFault(run.source, NodeFault.CUT_INCOMING, 100 * SECOND);
        run.sendOrders(1);

        // The transport would close the owner's connections after 2.5 to 3 s.
        assertThat(run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 2400 * MILLISECOND))
                .isTrue();
        run.verifyRecovery();
    }

    /** Each slice of the regeneration is larger than the write queue, and the stream is larger than the cache. */
    @Test
    void shouldRegenerateStreamOnceWithSmallWriteQueue() {
        ScriptedRun run = createRunWithEmptyFeed(false);

        assertThat(countRegenerations(run)).isLessThanOrEqualTo(3);
    }

    @Test
    void shouldRegenerateStreamOnceWhileFeedDiskIsFull() {
        ScriptedRun run = createRunWithEmptyFeed(true);

        assertThat(countRegenerations(run)).isLessThanOrEqualTo(3);
    }

    private static ScriptedRun createRunWithEmptyFeed(boolean diskFull) {
        ClusterPlan plan = ClusterPlan.createFixed();
        ScriptedRun run = new ScriptedRun(
                1,
                new ClusterPlan(
                        plan.catalog(),
                        new PartitionSettings(
                                16, 64, 32_768, 1 << 20, 1, 16, 2, 0, 0, 1 << 20, 1000, 0, 1000, 3000, 2000, 400, 0),
                        plan.journal(),
                        plan.journalClient(),
                        plan.checkpoint(),
                        plan.gateway(),
                        new FeedSettings(4, 1000, 2, 2, 1 << 20, 64, 0, 1 << 16, 1, 1 << 20, 64),
                        plan.coordinator()));
        run.simulation.workload.startSending(500);
        run.world.runFor(SECOND);
        run.simulation.workload.stopSending();
        run.world.runFor(SECOND);
        Member feed = run.cluster.getMember(Role.FEED, 0);
        run.injectFault(feed, NodeFault.KILL, MILLISECOND);
        run.cluster.getDisk(feed).wipe();
        if (diskFull) {
            run.cluster.getDisk(feed).setCapacityBytes(0);
        }
        return run;
    }

    /** A regeneration starts by asking each of the three checkpoint servers for its list. */
    private static int countRegenerations(ScriptedRun run) {
        AtomicInteger requestCount =
                run.countSends(run.cluster.getMember(Role.FEED, 0), ListCheckpointsDecoder.TEMPLATE_ID);
        run.simulation.workload.startSubscriber(ScriptedRun.PAIR_ID);
        run.simulation.waitUntil(
                "the stream",
                () -> run.simulation.workload.findLaggingSubscriber(run.simulation.monitor::getLastOutcomeSequence));
        return requestCount.get() / Catalog.JOURNAL_GROUP_SIZE;
    }
}
