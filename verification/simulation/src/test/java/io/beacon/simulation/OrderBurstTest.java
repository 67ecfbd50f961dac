package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One session's burst on an idle pair, with the default max_queue_delay_millis. */
class OrderBurstTest {
    private ScriptedRun run = new ScriptedRun(1);

    @ParameterizedTest
    @ValueSource(ints = {3_000, 8_000})
    void shouldRefuseNoOrderOfAShortBurst(int orderCount) {
        sendBurst(orderCount, MICROSECOND);

        assertThat(run.trader.getRefusalCount()).isZero();
    }

    /** The later orders exceed the credits, so they wait in the gateway. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void shouldRefuseNoOrderWhileAShortBacklogReducesTheCredits(long seed) {
        run = new ScriptedRun(seed);

        sendBurst(5_000, MICROSECOND, 4_000, 28);

        assertThat(run.trader.getRefusalCount()).isZero();
    }

    @Test
    @ExpectedToFail(value = "an idle pair grants all credits", withExceptions = BrokenPromiseException.class)
    void shouldRespondWithinBoundToABurstOnASlowPartition() {
        sendBurst(10_000, 3 * MICROSECOND);

        long resultNanos = run.trader.getLongestResultNanos();
        checkPromise(resultNanos < 50 * MILLISECOND, "resultNanos=" + resultNanos);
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

        run.sendOrders(orderCount);
        run.world.runFor(delayMillis * MILLISECOND);
        run.sendOrders(laterCount);
        run.world.runFor(SECOND);

        assertThat(run.trader.getAckCount() - ackCount + run.trader.getRefusalCount())
                .isEqualTo(orderCount + laterCount);
    }
}
