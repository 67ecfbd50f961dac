package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One session repeats fill-or-kill orders whose check visits all of its account's resting orders. */
class ScanFloodTest {
    /** Above every price of the run's initial book. */
    private static final long PRICE = 100_000;

    private final ScriptedRun run = new ScriptedRun(1);
    private final CommandFlow scanner = new CommandFlow(run, 0);

    @Test
    void shouldLimitASessionsScansBeforeItsFirstScanHasEnded() {
        placeRestingOrders(40_000);
        long ackCount = scanner.trader.getAckCount();
        run.cluster.getProcess(run.source).setRoundDelayNanos(2 * MILLISECOND);

        for (int index = 0; index < 4; index++) {
            scanner.trader.sendCommand(createScan());
            run.world.runFor(250 * MILLISECOND);
        }

        assertThat(scanner.trader.getAckCount())
                .as("a scan is acknowledged when it starts")
                .isEqualTo(ackCount + 1);
        run.cluster.getProcess(run.source).setRoundDelayNanos(0);
        run.verifyRecovery();
        long refusalCount = scanner.trader.getRefusalCount();
        checkPromise(refusalCount >= 2, "refusalCount=" + refusalCount);
    }

    @Test
    void shouldRefuseNoOrderOfALightSessionOnAnotherGateway() {
        assertThat(countLightSessionRefusals(1)).isZero();
    }

    @Test
    @ExpectedToFail(
            value = "a gateway's sessions take turns by command, not by cost",
            withExceptions = BrokenPromiseException.class)
    void shouldRefuseNoOrderOfALightSessionOnTheSameGateway() {
        long refusalCount = countLightSessionRefusals(0);
        checkPromise(refusalCount == 0, "refusalCount=" + refusalCount);
    }

    /** Sends 100 orders/s beside the scans, and asserts that each has a result within 50 ms. */
    private long countLightSessionRefusals(int lightGatewayIndex) {
        placeRestingOrders(1_000);
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        CommandFlow light = new CommandFlow(run, lightGatewayIndex);
        run.cluster.getProcess(run.source).setRoundDelayNanos(64 * MICROSECOND);
        scanner.sendPeriodically(createScan(), 5, MILLISECOND);
        run.world.runFor(SECOND);
        assertThat(scanner.trader.getRefusalCount())
                .as("the credits are reduced")
                .isPositive();

        light.sendPeriodically(CommandFlow.UNFILLED_ORDER, 5, 50 * MILLISECOND);

        assertThat(light.measureMaxLatencyMillis(SECOND)).isLessThan(50);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.source);
        return light.trader.getRefusalCount();
    }

    private void placeRestingOrders(int orderCount) {
        for (int clientOrderId = 1; clientOrderId <= orderCount; clientOrderId++) {
            scanner.trader.sendCommand(createOrder(Side.BUY, OrderType.GOOD_TILL_CANCELLED, clientOrderId));
            if (clientOrderId % 100 == 0) {
                run.world.runFor(10 * MILLISECOND);
            }
        }
        assertThat(scanner.trader.getAcceptedCount()).isEqualTo(orderCount);
    }

    private static Trader.Command createScan() {
        return createOrder(Side.SELL, OrderType.FILL_OR_KILL, 2_000_000);
    }

    private static Trader.Command createOrder(Side side, OrderType type, long clientOrderId) {
        return new Trader.Command(
                ScriptedRun.PAIR_ID,
                EntryType.NEW_ORDER,
                side,
                type,
                SelfTradePrevention.CANCEL_MAKER,
                clientOrderId,
                PRICE,
                1_000,
                0);
    }
}
