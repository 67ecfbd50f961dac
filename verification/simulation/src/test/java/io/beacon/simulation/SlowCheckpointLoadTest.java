package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A pair without a standby loses its owner, and each link to the checkpoint servers carries one chunk per 30 ms. */
class SlowCheckpointLoadTest {
    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("""
            partition: {slice_work_units: 1024, round_work_units: 4096, checkpoint_entry_count: 1000}
            coordinator: {max_standby_count_per_partition: 0, takeover_timeout_millis: 500}
            """));

    @Test
    void shouldNotCancelATakeoverWhoseCheckpointIsArriving() {
        assertThat(countSuccessors(30_000)).isOne();
    }

    @Test
    void shouldNotCancelTheTakeoverOfASmallBook() {
        assertThat(countSuccessors(1_000)).isOne();
    }

    private int countSuccessors(int orderCount) {
        for (int count = 0; count < orderCount; count += 100) {
            long ackCount = run.trader.getAckCount();
            run.sendOrders(100);
            run.waitUntilAckCount(ackCount + 100);
        }
        // Waits for a checkpoint of the whole book.
        AtomicInteger storeCount = run.countSends(run.source, StoreCheckpointDecoder.TEMPLATE_ID);
        while (storeCount.get() == 0) {
            long ackCount = run.trader.getAckCount();
            for (int count = 0; count < 100; count++) {
                run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 1));
            }
            run.waitUntilAckCount(ackCount + 100);
        }
        run.world.runFor(5 * SECOND);
        run.world.getNetwork().setSocketBufferBytes(1 << 10);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            run.journals.forEach(replica ->
                    run.world.getNetwork().setLinkDelayNanos(partition.host(), replica.host(), 30 * MILLISECOND));
        }
        Set<String> successorHosts = new HashSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                successorHosts.add(receiver.getHost().getName());
            }
        });

        run.injectFault(run.source, NodeFault.KILL, 100 * SECOND);
        run.world.runFor(20 * SECOND);

        assertThat(run.cluster.findOwner(PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        return successorHosts.size();
    }
}
