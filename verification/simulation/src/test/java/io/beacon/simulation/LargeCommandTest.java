package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.MigrationRecord;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.MigrationPhase;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that visit a whole book. The sweep takes about 3 s, longer than a migration's progress timeout. */
class LargeCommandTest {
    private ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldWaitForALargeCommandBeforeTheSnapshot() {
        fillBook();
        startSweep();
        run.world.runFor(100 * MILLISECOND);

        verifyCompletion(run.startMigration());
    }

    @Test
    void shouldWaitWhileTheTargetReplaysALargeCommand() {
        fillBook();
        run.runAtPhase(MigrationPhase.SNAPSHOT, () -> run.world.schedule(0, this::sendSweep));
        run.runAtPhase(MigrationPhase.CATCH_UP, () -> setRoundDelayNanos(20 * MILLISECOND));

        verifyCompletion(run.startMigration());
    }

    /** The new order reuses an identifier whose reports are pending, and the pair is idle afterwards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldCompletePendingReportsOnTheNextOwner(boolean crashes) {
        fillBook();
        long previousReportCount = run.trader.getOpenOrderReportCount();
        setRoundDelayNanos(20 * MILLISECOND);
        for (EntryType type : List.of(EntryType.LIST_ORDERS, EntryType.MASS_CANCEL)) {
            run.trader.sendCommand(Trader.Command.createWithoutOrder(ScriptedRun.PAIR_ID, type, Side.NONE, 0));
        }
        run.trader.sendCommand(ScriptedRun.createRestingOrder(1_010_000));
        run.waitUntilAckCount(run.trader.getAckCount() + 3);
        assertThat(run.trader.getOpenOrderReportCount() - previousReportCount).isLessThan(5_000);

        if (crashes) {
            run.injectFault(run.source, NodeFault.KILL, 500 * MILLISECOND);
        } else {
            assertThat(run.waitUntilFinished(run.startMigration()).isCompleted())
                    .isTrue();
        }
        run.world.runFor(10_000 * MILLISECOND);

        assertThat(run.trader.getOpenOrderReportCount() - previousReportCount).isBetween(10_000L, 10_150L);
        setRoundDelayNanos(0);
        run.verifyRecovery();
    }

    @Test
    void shouldPublishEveryOutcomeOfASweepThatExceedsTheRetention() {
        run = new ScriptedRun(
                1,
                TestPlans.createPlan(
                        "partition: {max_retained_outcome_count: 1000, slice_work_units: 256, round_work_units: 32768}"));
        fillBook();
        AtomicInteger rejectionCount = run.countSends(run.source, SubscriptionRejectedDecoder.TEMPLATE_ID);

        sendSweep();
        run.world.runFor(1_000 * MILLISECOND);

        assertThat(rejectionCount).hasValue(0);
        run.verifyRecovery();
    }

    @Test
    @ExpectedToFail(
            value = "an admitted command waits for the whole sweep",
            withExceptions = BrokenPromiseException.class)
    void shouldRespondWithinBoundToAnOrderBehindASweep() {
        fillBook();
        setRoundDelayNanos(MILLISECOND);
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 5 * MILLISECOND);
        assertThat(flow.measureMaxLatencyMillis(200 * MILLISECOND)).isLessThan(50);

        sendSweep();
        long latencyMillis = flow.measureMaxLatencyMillis(1_000 * MILLISECOND);
        checkPromise(latencyMillis < 50, "latencyMillis=" + latencyMillis);
    }

    @Test
    @ExpectedToFail(
            value = "each fill-or-kill check visits all of its account's orders",
            withExceptions = BrokenPromiseException.class)
    void shouldRespondWithinBoundToAnOrderBehindARepeatedFillOrKillOrder() {
        fillBook();
        fillBook();
        setRoundDelayNanos(MILLISECOND);
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 5 * MILLISECOND);
        assertThat(flow.measureMaxLatencyMillis(200 * MILLISECOND)).isLessThan(50);

        long minLatencyMillis = Long.MAX_VALUE;
        for (int index = 0; index < 3; index++) {
            sendFillOrKillOrder(2_000_000 + index);
            minLatencyMillis = Math.min(minLatencyMillis, flow.measureMaxLatencyMillis(2_000 * MILLISECOND));
        }
        checkPromise(minLatencyMillis < 50, "minLatencyMillis=" + minLatencyMillis);
    }

    /** Only the orders from before the owner has noticed the command's size, here those of earlyFlow, wait for its end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRefuseTheOrdersThatArriveDuringALargeCommand(boolean fillOrKill) {
        fillBook();
        fillBook();
        setRoundDelayNanos(MILLISECOND);
        CommandFlow earlyFlow = new CommandFlow(run, 0);
        CommandFlow lateFlow = new CommandFlow(run, 0);
        earlyFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 5 * MILLISECOND);
        run.world.runFor(200 * MILLISECOND);

        if (fillOrKill) {
            sendFillOrKillOrder(2_000_000);
        } else {
            sendSweep();
        }
        run.world.runFor(40 * MILLISECOND);
        lateFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 5 * MILLISECOND);

        assertThat(lateFlow.measureMaxLatencyMillis(2_000 * MILLISECOND)).isLessThan(50);
        long refusalCount = lateFlow.trader.getRefusalCount();
        assertThat(lateFlow.measureMaxLatencyMillis(500 * MILLISECOND)).isLessThan(50);
        assertThat(lateFlow.trader.getRefusalCount()).isPositive().isEqualTo(refusalCount);
    }

    private void sendFillOrKillOrder(long clientOrderId) {
        run.trader.sendCommand(new Trader.Command(
                ScriptedRun.PAIR_ID,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.FILL_OR_KILL,
                SelfTradePrevention.CANCEL_MAKER,
                clientOrderId,
                1,
                5_000,
                0));
    }

    private void fillBook() {
        for (int batch = 0; batch < 100; batch++) {
            run.sendOrders(100);
            run.world.runFor(10 * MILLISECOND);
        }
    }

    private void startSweep() {
        setRoundDelayNanos(20 * MILLISECOND);
        sendSweep();
    }

    private void sendSweep() {
        run.simulation
                .workload
                .getLiveTraders()
                .get(1)
                .sendCommand(new Trader.Command(
                        ScriptedRun.PAIR_ID,
                        EntryType.NEW_ORDER,
                        Side.SELL,
                        OrderType.MARKET,
                        SelfTradePrevention.CANCEL_MAKER,
                        2_000_000,
                        0,
                        1_000_000,
                        0));
    }

    private void setRoundDelayNanos(long delayNanos) {
        run.cluster.getProcess(run.source).setRoundDelayNanos(delayNanos);
        run.cluster.getProcess(run.target).setRoundDelayNanos(delayNanos);
    }

    private void verifyCompletion(long migrationId) {
        MigrationRecord.Progress progress = run.waitUntilFinished(migrationId).progress();

        assertThat(progress.phase()).isEqualTo(MigrationPhase.COMPLETED);
        assertThat(progress.endEpochNanos() - progress.prepareEpochNanos()).isGreaterThan(2_500 * MILLISECOND);
        setRoundDelayNanos(0);
        run.verifyRecovery();
    }
}
