package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair changes its owner in the middle of an uncross. */
class UncrossFaultTest {
    private static final int SIDE_ORDER_COUNT = 60_000;

    private final ScriptedRun run = new ScriptedRun(1);
    private final Set<Long> fillSequences = new HashSet<>();
    private final Set<Long> fillPrices = new HashSet<>();
    private final Set<Long> fillEpochs = new HashSet<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldFillEveryOrderOnceAtOnePrice(boolean killsOwner) {
        observeFills();
        run.simulation.restrictions.startAuction(PAIR_ID, null);
        run.world.runFor(SECOND);
        placeCrossedOrders();

        run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.OPEN);
        while (fillSequences.isEmpty()) {
            run.world.runFor(MILLISECOND / 10);
        }
        if (killsOwner) {
            run.injectFault(run.source, NodeFault.KILL, SECOND);
        } else {
            // Slow commits make the uncross outlast the snapshot.
            run.journals.forEach(replica -> run.pausePeriodically(replica, 19 * MILLISECOND, 20 * MILLISECOND));
            assertThat(run.waitUntilFinished(run.startMigration()).isCompleted())
                    .isTrue();
        }
        run.verifyRecovery();

        assertThat(fillSequences).hasSize(2 * SIDE_ORDER_COUNT);
        assertThat(fillPrices).hasSize(1);
        assertThat(fillEpochs).hasSizeGreaterThan(1);
    }

    private void placeCrossedOrders() {
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            int accountId = 900 + side.value();
            Trader trader =
                    run.simulation.workload.startReservedTrader(new ApiKeys.Identity(accountId, accountId, false));
            for (int clientOrderId = 1; clientOrderId <= SIDE_ORDER_COUNT; clientOrderId++) {
                while (!trader.canSend() || trader.session.getUnresolvedCount() > 50) {
                    run.world.runFor(MILLISECOND);
                }
                trader.sendCommand(new Trader.Command(
                        PAIR_ID,
                        EntryType.NEW_ORDER,
                        side,
                        OrderType.GOOD_TILL_CANCELLED,
                        SelfTradePrevention.CANCEL_TAKER,
                        clientOrderId,
                        side == Side.BUY ? 5_000 : 1,
                        1,
                        0));
            }
            run.world.runFor(SECOND);
            assertThat(trader.getAcceptedCount()).isEqualTo(SIDE_ORDER_COUNT);
        }
    }

    private void observeFills() {
        ExecutionReportDecoder report = new ExecutionReportDecoder();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ExecutionReportDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(report, buffer, offset).outcome().reason() == OutcomeReason.AUCTION) {
                fillSequences.add(report.outcome().sequence());
                fillPrices.add(report.outcome().price());
                fillEpochs.add(report.epoch());
            }
        });
    }
}
