package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.journal.JournalSettings;
import io.beacon.journal.client.JournalClientSettings;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.MessageBuffer;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.CommitStatusRequestDecoder;
import io.beacon.protocol.codec.ConsumerHelloDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.MigrationOfferEncoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.RouteEncoder;
import io.beacon.protocol.codec.SubscribeDecoder;
import io.beacon.protocol.codec.SubscriptionRejectedEncoder;
import io.beacon.protocol.codec.SubscriptionRejection;
import io.beacon.routing.PairSubscription;
import io.beacon.routing.PartitionLinks;
import io.beacon.runtime.Connection;
import io.beacon.runtime.ConnectionHandler;
import io.beacon.runtime.ConnectionKind;
import io.beacon.runtime.Environment;
import io.beacon.runtime.Link;
import io.beacon.simulatedruntime.SimulatedDisk;
import io.beacon.simulatedruntime.SimulatedWorld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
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

    /** The second replica that the target reaches answers, but lacks the log and cannot copy it. */
    @Test
    void shouldNotCutOverToTargetWhoseSecondReplicaLags() {
        ScriptedRun run = new ScriptedRun(1);
        run.injectFault(run.target, NodeFault.CUT, 100 * SECOND, run.journals.subList(1, 2));
        run.injectFault(
                run.journals.get(2),
                NodeFault.CUT,
                100 * SECOND,
                List.of(run.source, run.journals.get(0), run.journals.get(1)));
        run.simulation.workload.startSending(200);
        run.world.runFor(200 * MILLISECOND);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.progress().abortReason()).isEqualTo("NO_PROGRESS");
        assertThat(migration.progress().cutoverEpochNanos()).isZero();
        run.verifyRecovery();
    }

    /** The cut has ended, but the target's connection attempts from that time outlast a short progress timeout. */
    @Test
    void shouldWaitForTargetThatReconnectsToJournal() {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("partition: {progress_timeout_millis: 500}"));
        run.injectFault(run.target, NodeFault.RESET, MILLISECOND, run.journals.subList(1, 3));
        run.world.runFor(3 * MILLISECOND);
        run.injectFault(run.target, NodeFault.CUT, 50 * MILLISECOND, run.journals.subList(1, 3));
        run.world.runFor(60 * MILLISECOND);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.isCompleted()).isTrue();
        assertThat(migration.getDurationNanos()).isGreaterThan(500 * MILLISECOND);
        run.verifyRecovery();
    }

    /** The entries in transit looked like a lag that never shrinks, and a round trip exceeded the cutover budget. */
    @Test
    void shouldNotThrottleOrAbandonFastTargetOnSlowNetwork() {
        ClusterPlan plan = ClusterPlan.createFixed();
        // With the small settings, a reader gets only 16 archived entries per round trip.
        ScriptedRun run = new ScriptedRun(
                1,
                new ClusterPlan(
                        plan.catalog(),
                        plan.partition(),
                        JournalSettings.createDefault(),
                        JournalClientSettings.createDefault(),
                        plan.checkpoint(),
                        plan.gateway(),
                        plan.feed(),
                        plan.coordinator()));
        run.world.getNetwork().setLatencyNanos(15 * MILLISECOND, 15 * MILLISECOND);
        run.simulation.workload.startSending(400);
        run.world.runFor(SECOND);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.isCompleted()).isTrue();
        assertThat(migration.progress().throttled()).isFalse();
        run.verifyRecovery();
    }

    /** The offer of an aborted migration was delivered late, on a connection that had been reset. */
    @Test
    void shouldIgnoreDelayedOfferOfEarlierMigration() {
        ScriptedRun run = new ScriptedRun(1);
        Environment environment =
                run.world.startProcess("earlier-source", started -> {}).getEnvironment();
        Link link = new Link(environment, run.target.getInternalAddress(), new IgnoringHandler());
        run.world.runFor(10 * MILLISECOND);
        MessageBuffer offer = new MessageBuffer();
        offer.beginMessage(new MigrationOfferEncoder())
                .migrationId(1)
                .pairId(ScriptedRun.PAIR_ID)
                .epoch(Epochs.createEpoch(1, 0))
                .sizeBytes(0)
                .checkpointSequence(0)
                .extraWorkCount(0);
        run.runAtPhase(
                MigrationPhase.SNAPSHOT,
                () -> environment.schedule(0, () -> link.send(offer.getBuffer(), offer.getLength())));

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.isCompleted()).isTrue();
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

    /** It answers the coordinators, and no command arrives whose commit could stall. */
    @Test
    void shouldReplaceIdleOwnerThatReachesOnlyCoordinators() {
        ScriptedRun run = new ScriptedRun(1);
        long ackCount = run.trader.getAckCount();
        List<Member> peers = run.cluster.catalog.members().stream()
                .filter(member -> member.role() != Role.COORDINATOR)
                .toList();
        run.injectFault(run.source, NodeFault.CUT, 100 * SECOND, peers);
        run.sendOrders(1);

        assertThat(run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 2400 * MILLISECOND))
                .isTrue();
        run.verifyRecovery();
    }

    /** The owner trimmed its outcomes between a new gateway's Subscribe and the first answer. */
    @Test
    void shouldSubscribeAgainWhenNewestCursorIsNotRetained() {
        SimulatedWorld world = new SimulatedWorld(1);
        Catalog catalog = ClusterPlan.createFixed().catalog();
        Member owner = catalog.getMembers(Role.PARTITION).get(0);
        List<Long> cursors = new ArrayList<>();
        world.startProcess(
                owner.host(),
                environment -> environment.listen(
                        owner.getInternalAddress(), ConnectionKind.INTERNAL, () -> new RejectingOwner(cursors)));
        List<Long> recoveryRequests = new ArrayList<>();
        world.startProcess("gateway", environment -> new PartitionLinks(environment, catalog, 1)
                .subscribe(ScriptedRun.PAIR_ID, Records.NEWEST_CURSOR, new PairSubscription.Listener() {
                    @Override
                    public void onOutcomes(
                            int partitionId, long epoch, DirectBuffer buffer, int offset, int outcomeCount) {}

                    @Override
                    public void onCursorNotRetained(long firstRetainedSequence) {
                        recoveryRequests.add(firstRetainedSequence);
                    }
                }));

        world.runFor(SECOND);

        assertThat(cursors).containsExactly(Records.NEWEST_CURSOR, Records.NEWEST_CURSOR);
        assertThat(recoveryRequests).isEmpty();
    }

    /** A slice of the regeneration was larger than the write queue, so its blocks were dropped and regenerated again. */
    @Test
    void shouldRegenerateStreamOnceWithSmallWriteQueue() {
        ScriptedRun run = createRunWithStoppedFeed(2, 1 << 20, 1);
        getFeedDisk(run).wipe();

        assertThat(countRegenerations(run)).isLessThanOrEqualTo(3);
    }

    /** Two pairs' subscribers took the only slot from each other whenever a regeneration waited for the disk. */
    @Test
    void shouldKeepRegenerationThatWaitsForDisk() {
        ScriptedRun run = createRunWithStoppedFeed(2, 1 << 20, 2);
        getFeedDisk(run).wipe();

        assertThat(countRegenerations(run)).isLessThanOrEqualTo(6);
    }

    /** Each gap was further from the previous one than the read-ahead, and was replayed from the first entry. */
    @Test
    void shouldFillManySmallGapsWithFewRegenerations() throws IOException {
        ScriptedRun run = createRunWithStoppedFeed(16, 4, 1);
        List<String> paths = getFeedDisk(run).listPaths();
        assertThat(paths).hasSizeGreaterThan(40);
        for (String path : paths) {
            long segmentNumber = Long.parseLong(path.replaceAll("\\D", ""));
            if (segmentNumber % 2 == 0) {
                getFeedDisk(run).openDisk().deleteFile(path);
            }
        }

        assertThat(countRegenerations(run)).isLessThanOrEqualTo(5);
    }

    /** The cache holds 8 outcomes, the owner retains 16, and there is no checkpoint. */
    private static ScriptedRun createRunWithStoppedFeed(int maxPendingBlockCount, int readAheadCount, int pairCount) {
        ClusterPlan plan = ClusterPlan.createFixed();
        List<PairDefinition> pairs = new ArrayList<>(plan.catalog().pairs());
        for (int pairId = 2; pairId <= pairCount; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        String settings = """
                partition: {slice_work_units: 4, round_work_units: 4, outcome_retention_millis: 1,
                  max_retained_outcome_count: 16, queue_chunk_shift: 2, checkpoint_entry_count: 1048576}
                feed: {block_outcome_count: 4, cache_block_count: 2, max_pending_block_count: %d, segment_bytes: 2048,
                  max_segment_count: 1024, max_regeneration_count: 1, regeneration_read_ahead_count: %d}
                """.formatted(maxPendingBlockCount, readAheadCount);
        Catalog catalog = new Catalog(0, plan.catalog().members(), pairs, 1, List.of(), List.of());
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(catalog, settings));
        run.simulation.workload.startSending(500);
        run.world.runFor(2 * SECOND);
        run.simulation.workload.stopSending();
        run.world.runFor(2 * SECOND);
        run.injectFault(run.cluster.getMember(Role.FEED, 0), NodeFault.KILL, MILLISECOND);
        return run;
    }

    private static SimulatedDisk getFeedDisk(ScriptedRun run) {
        return run.cluster.getDisk(run.cluster.getMember(Role.FEED, 0));
    }

    /** A regeneration starts by asking each of the three checkpoint servers for its list. */
    private static int countRegenerations(ScriptedRun run) {
        AtomicInteger requestCount =
                run.countSends(run.cluster.getMember(Role.FEED, 0), ListCheckpointsDecoder.TEMPLATE_ID);
        run.simulation.workload.getPairIds().forEach(run.simulation.workload::startSubscriber);
        run.simulation.waitUntil(
                "the stream",
                () -> run.simulation.workload.findLaggingSubscriber(run.simulation.monitor::getLastOutcomeSequence));
        return requestCount.get() / Catalog.JOURNAL_GROUP_SIZE;
    }

    private static final class IgnoringHandler implements ConnectionHandler {
        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {}

        @Override
        public void onClose(Connection connection) {}
    }

    /** Announces a route, rejects the first subscription, and records the cursor of each. */
    private record RejectingOwner(List<Long> cursors) implements ConnectionHandler {
        @Override
        public void onFrame(Connection connection, DirectBuffer buffer, int offset, int length) {
            if (Messages.getTemplateId(buffer, offset) == CommitStatusRequestDecoder.TEMPLATE_ID) {
                return;
            }
            MessageBuffer message = new MessageBuffer();
            if (Messages.getTemplateId(buffer, offset) == ConsumerHelloDecoder.TEMPLATE_ID) {
                message.beginMessage(new RouteEncoder())
                        .pairId(ScriptedRun.PAIR_ID)
                        .partitionId(0)
                        .epoch(1)
                        .historyGeneration(0);
            } else {
                SubscribeDecoder request = Messages.wrapMessage(new SubscribeDecoder(), buffer, offset);
                cursors.add(request.cursor());
                if (cursors.size() > 1) {
                    return;
                }
                message.beginMessage(new SubscriptionRejectedEncoder())
                        .pairId(request.pairId())
                        .subscriptionId(request.subscriptionId())
                        .reason(SubscriptionRejection.CURSOR_NOT_RETAINED)
                        .partitionId(0)
                        .epoch(1)
                        .historyGeneration(0)
                        .firstRetainedSequence(100);
            }
            connection.send(message.getBuffer(), message.getLength());
        }

        @Override
        public void onClose(Connection connection) {}
    }
}
