package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A login is accepted during an earlier one's grace period, while its gateway has no link to one pair's owner. */
class ClosedLoginTest {
    private static final int OTHER_PAIR_ID = 2;
    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(100, 100, false);

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
    private final Member gateway = run.cluster.getMember(Role.GATEWAY, 0);
    private int lastClientId = 100;

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false"})
    void shouldCancelTheEarlierLoginsOrders(boolean cancelOnDisconnect, boolean closesAtOnce) {
        long otherOrderCount = countOrdersAfter(SECOND);
        Trader maker = createTrader(true, 60_000);
        assertThat(run.world.runUntil(maker::canSend, SECOND)).isTrue();
        maker.sendCommand(createOrder(PAIR_ID));
        maker.sendCommand(createOrder(OTHER_PAIR_ID));
        run.world.runFor(SECOND);
        maker.stopProcess(false);
        assertThat(countOrdersAfter(SECOND)).isEqualTo(otherOrderCount + 1);

        run.injectFault(run.target, NodeFault.PAUSE, 30 * MILLISECOND);
        Trader successor = createTrader(cancelOnDisconnect, 0);
        run.world.runFor(20 * MILLISECOND);
        // Each reset precedes the gateway's next subscription.
        for (long delayNanos = 0; delayNanos < 30 * MILLISECOND; delayNanos += MILLISECOND / 20) {
            run.world.schedule(
                    delayNanos, () -> run.world.getNetwork().resetConnections(gateway.host(), run.source.host(), 1));
        }
        assertThat(run.world.runUntil(successor::canSend, 20 * MILLISECOND)).isTrue();
        if (closesAtOnce) {
            successor.stopProcess(false);
        }

        assertThat(countOrdersAfter(2 * SECOND)).isEqualTo(otherOrderCount);
    }

    private long countOrdersAfter(long delayNanos) {
        run.world.runFor(delayNanos);
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).restingOrderCount();
    }

    private static Trader.Command createOrder(int pairId) {
        return new Trader.Command(
                pairId,
                EntryType.NEW_ORDER,
                Side.BUY,
                OrderType.GOOD_TILL_CANCELLED,
                SelfTradePrevention.CANCEL_TAKER,
                1,
                1,
                1,
                0);
    }

    private Trader createTrader(boolean cancelOnDisconnect, int cancelGraceMillis) {
        return new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                ++lastClientId,
                IDENTITY,
                cancelOnDisconnect,
                cancelGraceMillis,
                List.of(gateway.getClientAddress()));
    }
}
