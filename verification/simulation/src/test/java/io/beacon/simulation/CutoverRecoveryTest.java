package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.JournalFenceDecoder;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.LoadCheckpointDecoder;
import io.beacon.protocol.codec.MigrationPhase;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults around a cutover onto the pair's standby. All times are simulated. */
class CutoverRecoveryTest {
    private final ScriptedRun run =
            new ScriptedRun(1, TestPlans.createPlan("coordinator: {recovery_target_millis: 0}"));
    private Member standby;

    private void findStandby(long idleNanos) {
        run.world.runFor(idleNanos);
        run.simulation.workload.startSending(1_000);
        run.world.runFor(3 * SECOND);
        standby = run.cluster.getMember(
                Role.PARTITION,
                run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).standbyPartitionId());
    }

    @ParameterizedTest
    @CsvSource({"CUTOVER, false", "COMPLETED, false", "COMPLETED, true"})
    void shouldContinueOnTheSourceWhenTheTargetLosesPower(MigrationPhase phase, boolean draining) {
        findStandby(30 * SECOND);
        assertThat(measureFenceNanos(phase, draining)).isLessThanOrEqualTo(150 * MILLISECOND);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldContinueOnTheSourceSoonAfterTheClusterStarts(boolean draining) {
        findStandby(0);
        assertThat(measureFenceNanos(MigrationPhase.COMPLETED, draining)).isLessThanOrEqualTo(150 * MILLISECOND);
    }

    @Test
    void shouldAbandonACutoverSoonAfterTheClusterStarts() {
        findStandby(0);
        long fenceNanos = measureFenceNanos(MigrationPhase.CUTOVER, false);
        checkPromise(fenceNanos <= 150 * MILLISECOND, "fenceNanos=" + fenceNanos);
    }

    /** Returns the time from the target's power loss in phase until the source fences the journal. */
    private long measureFenceNanos(MigrationPhase phase, boolean draining) {
        AtomicInteger loadCount = new AtomicInteger();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(run.source.host())
                    && Messages.getTemplateId(buffer, offset) == LoadCheckpointDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new LoadCheckpointDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                loadCount.incrementAndGet();
            }
        });
        BooleanSupplier failed =
                run.runAtPhase(phase, () -> run.injectFault(standby, NodeFault.POWER_LOSS, 100 * SECOND));
        run.cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, standby.index()));
        var unused = run.cluster.callAdmin(admin -> admin.setDraining(run.source.index(), draining));
        assertThat(run.world.runUntil(failed, SECOND)).isTrue();

        AtomicInteger fenceCount = run.countSends(run.source, JournalFenceDecoder.TEMPLATE_ID);
        long startNanos = run.world.getMonotonicNanos();
        assertThat(run.world.runUntil(() -> fenceCount.get() > 0, 230 * MILLISECOND))
                .isTrue();
        long fenceNanos = run.world.getMonotonicNanos() - startNanos;

        assertThat(loadCount).hasValue(0);
        var unusedUndrain = run.cluster.callAdmin(admin -> admin.setDraining(run.source.index(), false));
        run.verifyRecovery();
        return fenceNanos;
    }

    @ParameterizedTest
    @CsvSource({"600, 0", "4000, 0", "600, 30", "4000, 30"})
    void shouldLeaveThePairWithTheTargetWhenAPausedSourceContinues(int pauseMillis, int idleSeconds) {
        findStandby(idleSeconds * SECOND);
        AtomicInteger fenceCount = run.countSends(run.source, JournalFenceDecoder.TEMPLATE_ID);
        run.runAtPhase(
                MigrationPhase.CUTOVER,
                () -> run.world.schedule(
                        0, () -> run.injectFault(run.source, NodeFault.PAUSE, pauseMillis * MILLISECOND)));

        run.cluster.callAdmin(admin -> admin.migratePair(PAIR_ID, standby.index()));
        run.world.runFor(6 * SECOND);

        assertThat(fenceCount).hasValue(0);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(standby);
        run.verifyRecovery();
    }

    @Test
    void shouldFollowAPairWithALowRateInFewReads() {
        findStandby(30 * SECOND);
        AtomicInteger readCount = run.countSends(standby, JournalReadDecoder.TEMPLATE_ID);

        run.world.runFor(SECOND);

        assertThat(readCount.get()).isBetween(20, 100);
    }
}
