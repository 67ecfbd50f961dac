package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.Messages;
import io.beacon.routing.rows.CommandRow;
import io.beacon.routing.rows.CommandRowReader;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One session's burst on an idle pair, with the default max_queue_delay_millis. */
class OrderBurstTest {
    /** Derives the length of one gateway shard's admission queue from its batches. Refused orders count as queued. */
    private static final class QueueObserver {
        private final CommandRowReader rows = new CommandRowReader();
        private long forwardedCount;
        private long offeredCount;
        private long maxQueuedCount;

        /** The first ignoredCount orders do not count toward maxQueuedCount. */
        private long ignoredCount;

        void recordFrame(DirectBuffer buffer, int offset, int length) {
            if (CommandRowReader.hasCommands(Messages.getTemplateId(buffer, offset))) {
                rows.readFrame(buffer, offset, length, this::recordRow);
            }
        }

        private void recordRow(CommandRow row) {
            if (row.pairId == ScriptedRun.PAIR_ID) {
                maxQueuedCount = Math.max(maxQueuedCount, offeredCount - Math.max(forwardedCount, ignoredCount));
                offeredCount += row.offeredCount;
                forwardedCount += row.recordCount;
            }
        }
    }

    /** A burst of 5,000 orders then takes over 20 ms. */
    private static final long BACKLOG_WORK_UNIT_NANOS = 3_000;

    private QueueObserver queueObserver = new QueueObserver();
    private ScriptedRun run = new ScriptedRun(1);

    /** The orders of the first burst without an ack when the later orders are sent. */
    private long backlogCount;

    @ParameterizedTest
    @ValueSource(ints = {3_000, 8_000})
    void shouldRefuseNoOrderOfAShortBurst(int orderCount) {
        sendBurst(orderCount, MICROSECOND);

        assertThat(run.trader.getRefusalCount()).isZero();
    }

    @Test
    void shouldRefuseNoOrderThatArrivesDuringAShortBacklog() {
        // In some seeds, no order of the second burst waits in the gateway. Further seeds replace them.
        int backlogSeedCount = 0;
        for (long seed = 1; seed <= 1500 && backlogSeedCount < 1000; seed++) {
            sendTwoBursts(seed);
            checkPromise(run.trader.getRefusalCount() == 0, "seed=" + seed);
            backlogSeedCount += hasQueuedOrders() ? 1 : 0;
        }
        assertThat(backlogSeedCount).isEqualTo(1000);
    }

    @Test
    void shouldRarelyRefuseAnOrderThatArrivesDuringAShortBacklog() {
        int backlogSeedCount = 0;
        int refusalSeedCount = 0;
        for (long seed = 1; seed <= 300 && backlogSeedCount < 200; seed++) {
            sendTwoBursts(seed);
            refusalSeedCount += run.trader.getRefusalCount() > 0 ? 1 : 0;
            backlogSeedCount += hasQueuedOrders() ? 1 : 0;
        }
        assertThat(backlogSeedCount).isEqualTo(200);
        assertThat(refusalSeedCount).isLessThanOrEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 28})
    void shouldRefuseNoOrderOfASecondBurstOnAFastPartition(int delayMillis) {
        for (long seed = 1; seed <= 200; seed++) {
            run = new ScriptedRun(seed);
            sendBurst(5_000, MICROSECOND, 4_000, delayMillis);
            assertThat(run.trader.getRefusalCount()).as("seed=%d", seed).isZero();
        }
    }

    /** In nearly every seed the later orders exceed the credits, so they wait in the gateway. */
    private boolean hasQueuedOrders() {
        return backlogCount > 0 && queueObserver.maxQueuedCount > 0;
    }

    private void sendTwoBursts(long seed) {
        run = new ScriptedRun(seed);
        queueObserver = new QueueObserver();
        sendBurst(5_000, BACKLOG_WORK_UNIT_NANOS, 4_000, 20);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldRefuseNoOrderWhileAShortBacklogReducesTheCredits(long seed) {
        run = new ScriptedRun(seed);

        sendBurst(5_000, BACKLOG_WORK_UNIT_NANOS, 4_000, 28);

        assertThat(run.trader.getRefusalCount()).isZero();
        assertThat(queueObserver.maxQueuedCount).isPositive();
    }

    @Test
    void shouldRespondWithinBoundToABurstOnASlowPartition() {
        sendBurst(10_000, 3 * MICROSECOND);

        long resultNanos = run.trader.getLongestResultNanos();
        checkPromise(resultNanos < 50 * MILLISECOND, "resultNanos=" + resultNanos);
    }

    @Test
    void shouldRespondWithinBoundToEveryBurstOnASlowPartition() {
        for (long seed = 1; seed <= 100; seed++) {
            run = new ScriptedRun(seed);
            sendBurst(10_000, 3 * MICROSECOND);
            long resultNanos = run.trader.getLongestResultNanos();
            assertThat(resultNanos).isLessThan(65 * MILLISECOND);
            checkPromise(resultNanos < 50 * MILLISECOND, "seed=" + seed + ", resultNanos=" + resultNanos);
        }
    }

    @Test
    void shouldRespondWithinBoundToASustainedOverload() {
        assertThat(measureOverloadLatencyMillis(MILLISECOND)).isLessThan(50);
    }

    @Test
    void shouldRespondWithinBoundToASustainedOverloadOnASlowPartition() {
        long latencyMillis = measureOverloadLatencyMillis(4 * MILLISECOND);

        checkPromise(latencyMillis < 50, "latencyMillis=" + latencyMillis);
    }

    /** Sends twice round_work_units orders per round. Measures after the backlog from the idle pair's credits. */
    private long measureOverloadLatencyMillis(long roundDelayNanos) {
        run = new ScriptedRun(1, TestPlans.createPlan("partition: {round_work_units: 8, slice_work_units: 8}"));
        var unused = run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        CommandFlow flow = new CommandFlow(run, 0);
        run.cluster.getProcess(run.source).setRoundDelayNanos(roundDelayNanos);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 16, roundDelayNanos);
        run.world.runFor(5 * SECOND);

        long latencyMillis = flow.measureMaxLatencyMillis(SECOND);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.source);
        assertThat(flow.trader.getRefusalCount()).isPositive();
        return latencyMillis;
    }

    private void sendBurst(int orderCount, long workUnitNanos) {
        sendBurst(orderCount, workUnitNanos, 0, 0);
    }

    /** Sends laterCount more orders delayMillis after the burst. */
    private void sendBurst(int orderCount, long workUnitNanos, int laterCount, int delayMillis) {
        run.cluster
                .getProcess(run.source)
                .setRoundDelayNanos(run.cluster.plan.partition().roundWorkUnits() * workUnitNanos);
        run.world.runFor(SECOND);
        long ackCount = run.trader.getAckCount();
        queueObserver.ignoredCount = orderCount;
        run.world
                .getNetwork()
                .addSendObserver((sender, receiver, buffer, offset, length) ->
                        queueObserver.recordFrame(buffer, offset, length));

        run.sendOrders(orderCount);
        run.world.runFor(delayMillis * MILLISECOND);
        backlogCount = orderCount - (run.trader.getAckCount() - ackCount);
        run.sendOrders(laterCount);
        run.world.runFor(SECOND);

        assertThat(run.trader.getAckCount() - ackCount + run.trader.getRefusalCount())
                .isEqualTo(orderCount + laterCount);
    }
}
