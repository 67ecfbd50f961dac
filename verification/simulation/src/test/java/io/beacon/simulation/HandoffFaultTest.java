package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.history.HistoryVerifier;
import io.beacon.protocol.Messages;
import io.beacon.protocol.Records;
import io.beacon.protocol.codec.HandoffConfirmedDecoder;
import io.beacon.protocol.codec.HandoffDecoder;
import io.beacon.protocol.codec.JournalAppendDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.MigrationProgressDecoder;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Defects that other systems have had in handoff and fencing, as scenarios on a whole cluster. */
class HandoffFaultTest {
    private static final long LONG_FAULT_NANOS = 100 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1);
    private final long initialAckCount = run.trader.getAckCount();

    static Stream<Arguments> listPhaseFaults() {
        return PhaseFaults.PHASES.stream().flatMap(phase -> Stream.of(PhaseFaults.Participant.values())
                .flatMap(participant -> NodeFault.ALL.stream().map(fault -> Arguments.of(phase, participant, fault))));
    }

    /** Vitess 17326. */
    @ParameterizedTest
    @MethodSource("listPhaseFaults")
    void shouldServePairWhileEachParticipantFailsInEachPhase(
            MigrationPhase phase, PhaseFaults.Participant participant, NodeFault fault) {
        Member member =
                switch (participant) {
                    case COORDINATOR -> run.cluster.findLeader();
                    case SOURCE -> run.source;
                    case TARGET -> run.target;
                };
        BooleanSupplier injected = run.runAtPhase(phase, () -> run.injectFault(member, fault, LONG_FAULT_NANOS));
        run.simulation.workload.startSending(200);
        run.startMigration();

        assertThat(run.world.runUntil(injected, SECOND)).isTrue();
        run.world.runFor(2500 * MILLISECOND);
        long ackCount = run.trader.getAckCount();
        run.sendOrders(1);

        assertThat(run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 100 * MILLISECOND))
                .as("orders flow while the fault lasts")
                .isTrue();
        run.verifyRecovery();
    }

    /** BookKeeper 4462. */
    @Test
    void shouldIgnoreOwnerThatWakesMinuteLaterWithOrdersInItsSockets() {
        run.injectFault(run.source, NodeFault.PAUSE, 60 * SECOND);
        run.sendOrders(10);
        run.waitUntilAckCount(initialAckCount + 10);
        AtomicInteger staleAppendCount = run.countSends(run.source, JournalAppendDecoder.TEMPLATE_ID);
        long lastSequence = run.simulation.monitor.getLastOutcomeSequence(ScriptedRun.PAIR_ID);

        run.world.runFor(61 * SECOND);

        assertThat(staleAppendCount).hasPositiveValue();
        assertThat(run.simulation.monitor.getLastOutcomeSequence(ScriptedRun.PAIR_ID))
                .isEqualTo(lastSequence);
        run.verifyRecovery();
    }

    /** Redis 15629. */
    @Test
    void shouldNotActivateTargetWhoseHandoffArrivesAfterSourceTookPairBack() {
        run.runAtPhase(
                MigrationPhase.CUTOVER,
                () -> run.injectFault(run.source, NodeFault.CUT_OUTGOING, SECOND, List.of(run.target)));
        AtomicInteger handoffCount = new AtomicInteger();
        run.world
                .getNetwork()
                .addDeliveryObserver((sender, receiver, buffer, offset, length) -> handoffCount.addAndGet(
                        Messages.getTemplateId(buffer, offset) == HandoffDecoder.TEMPLATE_ID ? 1 : 0));
        AtomicInteger confirmationCount = run.countSends(run.target, HandoffConfirmedDecoder.TEMPLATE_ID);
        run.simulation.workload.startSending(200);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());
        assertThat(handoffCount).hasValue(0);
        run.world.runFor(SECOND);

        assertThat(migration.progress().abortReason()).isEqualTo("HANDOFF_UNCONFIRMED");
        assertThat(handoffCount).hasValue(1);
        assertThat(confirmationCount).hasValue(0);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.source);
        run.verifyRecovery();
    }

    /** Vitess 16563. No replica receives the source's last entries, so only the handoff carries them. */
    @Test
    void shouldApplyOrdersOnceThatAreUncommittedAtSeal() {
        run.sendOrders(1); // A session's first command on a pair waits for the registry, and would miss the seal.
        run.waitUntilAckCount(initialAckCount + 1);
        AtomicBoolean delayed = new AtomicBoolean();
        AtomicInteger tailEntryCount = new AtomicInteger();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == HandoffDecoder.TEMPLATE_ID) {
                tailEntryCount.set(
                        (offset + length - Messages.getPayloadOffset(buffer, offset)) / Records.ENTRY_LENGTH);
            } else if (templateId == MigrationProgressDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new MigrationProgressDecoder(), buffer, offset)
                                    .probeSequence()
                            >= 0
                    && !delayed.getAndSet(true)) {
                // The orders overtake the answer that starts the cutover.
                run.injectFault(run.target, NodeFault.CUT_OUTGOING, 300 * MICROSECOND, List.of(run.source));
                run.injectFault(run.source, NodeFault.CUT_OUTGOING, LONG_FAULT_NANOS, run.journals);
                run.sendOrders(10);
            }
        });
        run.world.getNetwork().setLatencyNanos(20 * MICROSECOND, 20 * MICROSECOND);

        MigrationRecord migration = run.waitUntilFinished(run.startMigration());

        assertThat(migration.isCompleted()).isTrue();
        assertThat(tailEntryCount).hasValue(11);
        run.waitUntilAckCount(initialAckCount + 11);
        run.verifyRecovery();
    }

    /** Pulsar 5218, and Redpanda 3003. */
    @Test
    void shouldApplyResentOrdersOnceWhenTheirAppendFailed() {
        run.injectFault(run.source, NodeFault.CUT_OUTGOING, LONG_FAULT_NANOS, run.journals);
        run.sendOrders(10);

        run.waitUntilAckCount(initialAckCount + 10);

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotEqualTo(run.source);
        assertThat(run.verifyRecovery().duplicateEntryCount()).isZero();
    }

    /** Redpanda 3039, and Pulsar 6273: the resend is one batch of 5 committed orders and 5 new ones. */
    @Test
    void shouldApplyOrdersOnceWhenOwnerIsKilledBetweenCommitAndAck() {
        run.injectFault(
                run.source, NodeFault.CUT_OUTGOING, LONG_FAULT_NANOS, run.cluster.catalog.getMembers(Role.GATEWAY));
        run.sendOrders(5);
        run.world.runFor(10 * MILLISECOND);
        run.injectFault(run.source, NodeFault.POWER_LOSS, LONG_FAULT_NANOS);
        run.sendOrders(5);
        assertThat(run.trader.getAckCount()).isEqualTo(initialAckCount);

        run.waitUntilAckCount(initialAckCount + 10);

        assertThat(countDuplicateEntries()).isEqualTo(5);
        run.verifyRecovery();
    }

    /** Kafka 23234. One order reaches the source after the seal, one the inactive target, and one the active target. */
    @Test
    void shouldKeepOrderOfPipelinedCommandsWhileTargetActivates() {
        run.runAtPhase(MigrationPhase.CUTOVER, () -> {
            run.injectFault(run.target, NodeFault.CUT_OUTGOING, 20 * MILLISECOND, run.journals);
            run.sendOrders(1);
            run.world.schedule(10 * MILLISECOND, () -> run.sendOrders(1));
        });
        run.runAtPhase(MigrationPhase.COMPLETED, () -> run.sendOrders(1));

        assertThat(run.waitUntilFinished(run.startMigration()).isCompleted()).isTrue();

        run.waitUntilAckCount(initialAckCount + 3);
        run.verifyRecovery();
    }

    /** Aeron 1898. The takeover adopts the log of the other two replicas, so the tail never commits. */
    @Test
    void shouldNotReplayUncommittedTailOfReplicaThatTargetReads() {
        List<Member> otherJournals = run.journals.subList(1, 3);
        run.injectFault(run.source, NodeFault.CUT_OUTGOING, LONG_FAULT_NANOS, otherJournals);
        run.injectFault(run.target, NodeFault.CUT, 100 * MILLISECOND, otherJournals);
        run.sendOrders(10);
        run.world.runFor(10 * MILLISECOND);
        run.startMigration();
        run.world.runFor(50 * MILLISECOND);
        assertThat(run.trader.getAckCount()).isEqualTo(initialAckCount);

        run.injectFault(run.source, NodeFault.POWER_LOSS, LONG_FAULT_NANOS);
        run.injectFault(run.journals.get(0), NodeFault.CUT, LONG_FAULT_NANOS);
        run.waitUntilAckCount(initialAckCount + 10);

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.target);

        // The count includes the time after the replica with the uncommitted tail has reconnected.
        run.simulation.injector.stopFaults();
        run.simulation.waitUntilReady();
        // A duplicate entry has no outcome, so the stream shows it only as a sequence gap before a later entry.
        run.sendOrders(1);
        run.waitUntilAckCount(initialAckCount + 11);
        assertThat(countDuplicateEntries()).isZero();
        run.verifyRecovery();
    }

    /** etcd 3.5. The next owner's outcomes are compared with a replay from the first entry. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 600, 1000, 2000, 5000})
    void shouldMatchFullReplayAfterPowerLossDuringCheckpoint(int delayMicros) {
        run.simulation.workload.startSending(1000);
        assertThat(run.world.runUntil(
                        run.runAtSend(run.source, StoreCheckpointDecoder.TEMPLATE_ID, () -> {}), 5 * SECOND))
                .isTrue();
        run.world.runFor(50 * MILLISECOND);
        assertThat(run.world.runUntil(
                        run.runAtSend(run.source, StoreCheckpointDecoder.TEMPLATE_ID, () -> {}), 5 * SECOND))
                .isTrue();
        run.world.runFor(delayMicros * MICROSECOND);

        run.cluster
                .catalog
                .members()
                .forEach(member -> run.injectFault(member, NodeFault.POWER_LOSS, 100 * MILLISECOND));

        run.verifyRecovery();
        assertThat(run.simulation.coverage.getEventCount("checkpoint download")).isPositive();
    }

    /** NATS 2.12.1. */
    @Test
    void shouldKeepAcknowledgedOrdersAfterPowerLossOfWholeCluster() {
        run.sendOrders(10);
        assertThat(run.world.runUntil(() -> run.trader.getAckCount() > initialAckCount, SECOND))
                .isTrue();

        run.cluster
                .catalog
                .members()
                .forEach(member -> run.injectFault(member, NodeFault.POWER_LOSS, 100 * MILLISECOND));

        assertThat(run.verifyRecovery().acceptedCommandCount()).isPositive();
    }

    /** Vitess 15707. The times are simulated. */
    @Test
    void shouldDelayNoResultByTimerDuringRepeatedMigrations() {
        run.simulation.workload.startSending(1000);

        for (int count = 1; count <= 30; count++) {
            int targetId = count % 3;
            long migrationId = run.cluster
                    .callAdmin(admin -> admin.migratePair(ScriptedRun.PAIR_ID, targetId))
                    .migrationId();
            assertThat(run.waitUntilFinished(migrationId).isCompleted()).isTrue();
        }

        assertThat(run.trader.getLongestResultNanos()).isLessThan(10 * MILLISECOND);
        assertThat(run.trader.getConnectionLossCount()).isZero();
        assertThat(run.verifyRecovery().refusedCommandCount()).isZero();
    }

    @Test
    void shouldAcknowledgeNothingWithTwoReplicasDown() {
        run.injectFault(run.journals.get(0), NodeFault.KILL, LONG_FAULT_NANOS);
        run.injectFault(run.journals.get(1), NodeFault.KILL, LONG_FAULT_NANOS);
        run.sendOrders(10);

        run.world.runFor(5 * SECOND);

        assertThat(run.trader.getAckCount()).isEqualTo(initialAckCount);
        run.verifyRecovery();
    }

    @Test
    void shouldTradeAndLogInWithoutAnyCoordinator() {
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.POWER_LOSS, LONG_FAULT_NANOS));
        run.world.runFor(5 * SECOND);
        run.trader.process.execute(run.trader.session::reconnect);
        run.world.runFor(SECOND);

        run.sendOrders(10);

        run.waitUntilAckCount(initialAckCount + 10);
        run.verifyRecovery();
    }

    /** Call before verifyRecovery, whose migrations can cause resends of its own orders. */
    private long countDuplicateEntries() {
        Workload workload = run.simulation.workload;
        workload.startSubscriber(ScriptedRun.PAIR_ID);
        run.simulation.waitUntil(
                "the whole stream",
                () -> workload.findLaggingSubscriber(run.simulation.monitor::getLastOutcomeSequence));
        return HistoryVerifier.verifyHistory(workload.history).counts().duplicateEntryCount();
    }
}
