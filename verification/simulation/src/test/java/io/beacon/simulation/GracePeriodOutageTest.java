package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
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
import org.junit.jupiter.api.Test;

/** A session with a grace period while one of two journal groups has no quorum. Times are simulated. */
class GracePeriodOutageTest {
    /** The registry and ScriptedRun's pair are in journal group 0, and this pair is in group 1. */
    private static final int OTHER_PAIR_ID = 2;

    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(100, 100, false);

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
    private final List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
    private int lastClientId = 100;

    @Test
    void shouldEndTheGracePeriodWhileTheResumeWaitsForAnotherPair() {
        checkPromise(
                cancelsAfterGracePeriod(true), "the order rests 3 s after a disconnect with cancelGraceMillis=500");
    }

    @Test
    void shouldEndTheGracePeriodWithoutAResume() {
        assertThat(cancelsAfterGracePeriod(false)).isTrue();
    }

    @Test
    void shouldNotRenewTheGracePeriodWhenAWaitingLoginLosesItsGateway() {
        checkPromise(
                cancelsAfterFailedResume(true), "the order rests 7.5 s after a disconnect with cancelGraceMillis=6000");
    }

    @Test
    void shouldNotRenewTheGracePeriodWhenAWaitingLoginIsClosed() {
        assertThat(cancelsAfterFailedResume(false)).isTrue();
    }

    @Test
    void shouldAcceptALoginAfterARefusedOrderWithAGracePeriod() {
        checkPromise(logsInAfterRefusedOrder(60_000), "the login waits for the pair of a refused order");
    }

    @Test
    void shouldAcceptALoginAfterARefusedOrderWithoutAGracePeriod() {
        assertThat(logsInAfterRefusedOrder(0)).isTrue();
    }

    private boolean cancelsAfterGracePeriod(boolean resumes) {
        Trader maker = startTrader(true, 500);
        long otherOrderCount = countOrdersAfter(SECOND);
        placeOrder(maker, PAIR_ID);
        placeOrder(maker, OTHER_PAIR_ID);
        stopQuorum(1);
        assertThat(countOrdersAfter(SECOND)).isEqualTo(otherOrderCount + 1);

        if (resumes) {
            maker.process.execute(maker.session::reconnect);
        } else {
            maker.stopProcess(false);
        }

        long orderCount = countOrdersAfter(3 * SECOND);
        assertThat(maker.canSend()).isFalse();
        return orderCount == otherOrderCount;
    }

    /** The grace period is 6 s. The client ends during a resume that started at 3 s, and that waits for the other pair. */
    private boolean cancelsAfterFailedResume(boolean losesGateway) {
        Trader maker = startTrader(true, 6_000);
        long otherOrderCount = countOrdersAfter(SECOND);
        placeOrder(maker, PAIR_ID);
        placeOrder(maker, OTHER_PAIR_ID);
        stopQuorum(1);
        maker.stopProcess(false);
        run.world.runFor(3 * SECOND);
        Trader resuming = createTrader(true, 6_000);
        assertThat(countOrdersAfter(500 * MILLISECOND)).isEqualTo(otherOrderCount + 1);
        assertThat(resuming.canSend()).isFalse();

        if (losesGateway) {
            run.injectFault(gateways.get(0), NodeFault.KILL, 100 * SECOND);
        }
        resuming.stopProcess(false);

        return countOrdersAfter(4 * SECOND) == otherOrderCount;
    }

    private boolean logsInAfterRefusedOrder(int cancelGraceMillis) {
        Trader earlier = startTrader(true, cancelGraceMillis);
        stopQuorum(1);
        run.world.runFor(2 * SECOND);
        earlier.sendCommand(createOrder(OTHER_PAIR_ID));
        run.world.runFor(SECOND);
        assertThat(earlier.getRefusalCount()).isOne();
        earlier.stopProcess(false);
        run.world.runFor(SECOND);

        return run.world.runUntil(createTrader(false, 0)::canSend, 5 * SECOND);
    }

    private void stopQuorum(int journalGroupId) {
        for (Member replica :
                run.cluster.catalog.getJournalGroup(journalGroupId).subList(0, 2)) {
            run.injectFault(replica, NodeFault.KILL, 100 * SECOND);
        }
    }

    private long countOrdersAfter(long delayNanos) {
        run.world.runFor(delayNanos);
        return run.cluster.callAdmin(AdminService::getStatus).findPair(PAIR_ID).restingOrderCount();
    }

    private void placeOrder(Trader trader, int pairId) {
        long acceptedCount = trader.getAcceptedCount();
        trader.sendCommand(createOrder(pairId));
        assertThat(run.world.runUntil(() -> trader.getAcceptedCount() > acceptedCount, SECOND))
                .isTrue();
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

    private Trader startTrader(boolean cancelOnDisconnect, int cancelGraceMillis) {
        Trader trader = createTrader(cancelOnDisconnect, cancelGraceMillis);
        assertThat(run.world.runUntil(trader::canSend, SECOND)).isTrue();
        return trader;
    }

    private Trader createTrader(boolean cancelOnDisconnect, int cancelGraceMillis) {
        return new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                ++lastClientId,
                IDENTITY,
                cancelOnDisconnect,
                cancelGraceMillis,
                gateways.stream().map(Member::getClientAddress).toList());
    }
}
