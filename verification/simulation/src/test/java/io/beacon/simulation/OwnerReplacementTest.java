package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** When an owner is replaced, and what its successor has to replay. */
class OwnerReplacementTest {
    private final ScriptedRun run =
            new ScriptedRun(1, TestPlans.createPlan("coordinator: {max_standby_count_per_partition: 0}"));

    @Test
    void shouldReplaceAnIdleOwnerWhoseQuorumHasAHungDisk() {
        run.cluster.getDisk(run.journals.get(2)).setSyncLatencyNanos(1_000 * SECOND, 1_001 * SECOND);

        checkPromise(acceptsOrderAfterCut(), "orders are refused although another partition can commit");
    }

    @Test
    void shouldReplaceAnIdleOwnerWhoseQuorumHasAStoppedReplica() {
        run.injectFault(run.journals.get(2), NodeFault.KILL, 1_000 * SECOND);

        assertThat(acceptsOrderAfterCut()).isTrue();
    }

    @Test
    void shouldStoreACheckpointOfABookThatOnlyGrows() {
        placeOrders(5_000);
        AtomicInteger storeCount = run.countSends(run.source, StoreCheckpointDecoder.TEMPLATE_ID);

        placeOrders(35_000);
        run.world.runFor(5 * SECOND);

        assertThat(storeCount).hasPositiveValue();
    }

    private boolean acceptsOrderAfterCut() {
        placeOrders(100);
        run.world.runFor(3 * SECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);
        run.injectFault(run.source, NodeFault.CUT, 1_000 * SECOND, run.journals.subList(0, 1));
        run.world.runFor(15 * SECOND);

        long ackCount = run.trader.getAckCount();
        run.sendOrders(1);
        return run.world.runUntil(() -> run.trader.getAckCount() > ackCount, 5 * SECOND);
    }

    private void placeOrders(int orderCount) {
        for (int count = 0; count < orderCount; count += 100) {
            long ackCount = run.trader.getAckCount();
            run.sendOrders(100);
            run.waitUntilAckCount(ackCount + 100);
        }
    }
}
