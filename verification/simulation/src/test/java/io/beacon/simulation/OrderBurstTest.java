package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One session's burst on an idle pair, with the default max_queue_delay_millis. A work unit takes 1 microsecond. */
class OrderBurstTest {
    @ParameterizedTest
    @ValueSource(ints = {3_000, 10_000})
    void shouldRefuseNoOrderOfAShortBurst(int orderCount) {
        ScriptedRun run = new ScriptedRun(1);
        run.cluster
                .getProcess(run.source)
                .setRoundDelayNanos(run.cluster.plan.partition().roundWorkUnits() * MICROSECOND);
        run.world.runFor(SECOND);
        long ackCount = run.trader.getAckCount();

        run.sendOrders(orderCount);
        run.world.runFor(SECOND);

        assertThat(run.trader.getAckCount() - ackCount).isEqualTo(orderCount);
    }
}
