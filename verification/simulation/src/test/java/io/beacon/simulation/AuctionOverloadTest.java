package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.SubscriptionRejectedDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The owner's entry queue is full at an auction's end time, so it drops cancels, which the gateway resends. */
class AuctionOverloadTest {
    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("partition: {max_queued_entry_count: 4}"));

    @BeforeEach
    void runUntilBeforeEnd() {
        for (Member replica : run.journals) {
            run.world.getNetwork().setLinkDelayNanos(run.source.host(), replica.host(), 10 * MILLISECOND);
        }
        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            run.world.getNetwork().setLinkDelayNanos(run.source.host(), gateway.host(), 2 * MILLISECOND);
        }
        run.simulation.restrictions.startAuction(
                PAIR_ID, run.world.getHost(run.source.host()).getEpochNanos() + 10 * SECOND);
        run.world.runFor(10 * SECOND - 15 * MILLISECOND);
    }

    @Test
    void shouldOpenOnlyAfterTheDroppedCancelsAreResent() {
        long expectedAckCount = run.trader.getAckCount() + 16;
        AtomicInteger rejectionCount = run.countSends(run.source, SubscriptionRejectedDecoder.TEMPLATE_ID);
        AtomicLong ackCountAtOpening = new AtomicLong(-1);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (AuctionOutageTest.isOpeningAppend(buffer, offset, length)) {
                ackCountAtOpening.compareAndSet(-1, run.trader.getAckCount());
            }
        });

        sendCancels(2);
        run.world.runFor(2 * SECOND);

        assertThat(rejectionCount).hasPositiveValue();
        assertThat(ackCountAtOpening).hasValue(expectedAckCount);
        assertThat(getTradingStatus()).isEqualTo("OPEN");
    }

    @Test
    void shouldRemoveTheEndTimeIfTheOverloadContinues() {
        sendCancels(400);
        run.world.runFor(5 * SECOND);

        assertThat(getTradingStatus()).isEqualTo("AUCTION");
    }

    /** Sends 8 cancels every 5 ms. */
    private void sendCancels(int batchCount) {
        for (int batch = 0; batch < batchCount; batch++) {
            for (int count = 0; count < 8; count++) {
                run.trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
            }
            run.world.runFor(5 * MILLISECOND);
        }
    }

    private String getTradingStatus() {
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).tradingStatus();
    }
}
