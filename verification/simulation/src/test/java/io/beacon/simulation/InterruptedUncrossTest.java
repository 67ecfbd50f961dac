package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeReason;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TradingStatus;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cheapest seller's account is disabled during a long uncross. The rest of the book still crosses, at a higher price. */
class InterruptedUncrossTest {
    private static final int CHEAP_SELLER_ID = 901;

    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    @ExpectedToFail(
            value = "the rest of the book gets a new auction price",
            withExceptions = BrokenPromiseException.class)
    void shouldTradeAtOnePriceIfOrdersAreCancelled() {
        Set<Long> prices = collectFillPrices(true);

        checkPromise(prices.size() == 1, "prices=" + prices);
    }

    @Test
    void shouldTradeAtOnePriceWithoutACancellation() {
        assertThat(collectFillPrices(false)).hasSize(1);
    }

    private Set<Long> collectFillPrices(boolean disablesSeller) {
        for (Trader trader : run.simulation.workload.getLiveTraders()) {
            trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.MASS_CANCEL, Side.NONE, 0));
        }
        run.simulation.restrictions.startAuction(PAIR_ID, null);
        run.world.runFor(SECOND);
        placeOrders(run, 900, Side.BUY, 100, 50_000);
        placeOrders(run, CHEAP_SELLER_ID, Side.SELL, 50, 50_000);
        placeOrders(run, 902, Side.SELL, 90, 1_000);
        Set<Long> prices = new TreeSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ExecutionReportDecoder.TEMPLATE_ID) {
                OutcomeDecoder outcome = Messages.wrapMessage(new ExecutionReportDecoder(), buffer, offset)
                        .outcome();
                if (outcome.reason() == OutcomeReason.AUCTION) {
                    prices.add(outcome.price());
                }
            }
        });
        run.cluster.getProcess(run.source).setRoundDelayNanos(10 * MILLISECOND);

        run.simulation.restrictions.setTradingStatus(PAIR_ID, TradingStatus.OPEN);
        assertThat(run.world.runUntil(() -> !prices.isEmpty(), 5 * SECOND)).isTrue();
        if (disablesSeller) {
            run.simulation.restrictions.setAccountDisabled(CHEAP_SELLER_ID, true);
        }
        run.world.runFor(60 * SECOND);

        return prices;
    }

    static void placeOrders(ScriptedRun run, int accountId, Side side, long price, int orderCount) {
        Trader trader = run.simulation.workload.startReservedTrader(new ApiKeys.Identity(accountId, accountId, false));
        for (int clientOrderId = 1; clientOrderId <= orderCount; clientOrderId++) {
            assertThat(run.world.runUntil(() -> trader.canSend() && trader.session.getUnresolvedCount() < 50, SECOND))
                    .isTrue();
            trader.sendCommand(new Trader.Command(
                    PAIR_ID,
                    EntryType.NEW_ORDER,
                    side,
                    OrderType.GOOD_TILL_CANCELLED,
                    SelfTradePrevention.CANCEL_TAKER,
                    clientOrderId,
                    price,
                    1,
                    0));
        }
        run.world.runFor(SECOND);
        assertThat(trader.getAcceptedCount()).isEqualTo(orderCount);
    }
}
