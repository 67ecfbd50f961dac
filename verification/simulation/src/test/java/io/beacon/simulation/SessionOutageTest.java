package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSession;
import io.beacon.client.ClientSettings;
import io.beacon.client.SessionListener;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.ExecutionReportDecoder;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.RefusalDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.runtime.Address;
import io.beacon.runtime.ConnectionKind;
import io.beacon.simulatedruntime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A Java client's session while one of two journal groups has no quorum, or its gateway drains. Times are simulated. */
class SessionOutageTest {
    /** The registry and ScriptedRun's pair are in journal group 0, and this pair is in group 1. */
    private static final int OTHER_PAIR_ID = 2;

    private static final ApiKeys.Identity IDENTITY = new ApiKeys.Identity(100, 100, false);

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlanWithTwoGroups());
    private final List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
    private int lastClientId = 100;

    @Test
    void shouldKeepACancelOnDisconnectSessionWhileItsCancelWaits() {
        Trader maker = startTrader(true, 0);
        placeOrder(maker, PAIR_ID);
        placeOrder(maker, OTHER_PAIR_ID);
        stopQuorum(1);
        run.world.runFor(15 * SECOND);
        assertThat(maker.getConnectionLossCount()).isZero();

        maker.sendCommand(Trader.Command.createWithoutOrder(OTHER_PAIR_ID, EntryType.CANCEL, Side.NONE, 1));
        run.world.runFor(15 * SECOND);

        checkPromise(maker.getConnectionLossCount() == 0, "the client has left its working gateway");
    }

    @Test
    void shouldCancelOnAHealthyPairWhileAnEarlierCancelWaits() {
        Trader trader = startTrader(false, 0);
        long otherOrderCount = countOrdersAfter(SECOND);
        placeOrder(trader, PAIR_ID);
        placeOrder(trader, OTHER_PAIR_ID);
        stopQuorum(1);
        trader.sendCommand(Trader.Command.createWithoutOrder(OTHER_PAIR_ID, EntryType.CANCEL, Side.NONE, 1));
        assertThat(countOrdersAfter(12 * SECOND)).isEqualTo(otherOrderCount + 1);

        run.world.runUntil(trader::canSend, 15 * SECOND);
        trader.sendCommand(Trader.Command.createWithoutOrder(PAIR_ID, EntryType.CANCEL, Side.NONE, 1));

        checkPromise(countOrdersAfter(SECOND) == otherOrderCount, "the client has left its gateway, and cannot resume");
    }

    @Test
    void shouldNotReturnToTheFirstGatewayDuringAnOutageOfTheRegistry() {
        checkPromise(staysLoggedInWithoutRegistry(true), "the client has left its working gateway, and cannot log in");
    }

    @Test
    void shouldStayOnTheFirstGatewayDuringAnOutageOfTheRegistry() {
        assertThat(staysLoggedInWithoutRegistry(false)).isTrue();
    }

    @Test
    void shouldLeaveADrainingGatewayBehindOneAddress() {
        checkPromise(leavesDrainingGateway(1), "the session is on the draining gateway after 30 s");
    }

    @Test
    void shouldStayOnADrainingGatewayUntilTheResumeCanSucceed() {
        Trader trader = startTrader(false, 0);
        placeOrder(trader, OTHER_PAIR_ID);
        run.world.runFor(SECOND);
        for (Member replica : run.cluster.catalog.getJournalGroup(1).subList(0, 2)) {
            run.injectFault(replica, NodeFault.KILL, 15 * SECOND);
        }
        run.world.runFor(2 * SECOND);

        run.cluster.callAdmin(admin -> admin.setMemberDraining(gateways.get(0).getName(), true));
        run.world.runFor(12 * SECOND);
        assertThat(trader.getConnectionLossCount()).isZero();

        run.world.runFor(20 * SECOND);
        assertThat(trader.canSend()).isTrue();
        assertThat(trader.session.getGatewayAddress()).isEqualTo(gateways.get(1).getClientAddress());
    }

    @Test
    void shouldLeaveADrainingGatewayDuringTheOutageOfAnUnusedPair() {
        Trader trader = startTraderDuringUnrelatedOutage();

        run.cluster.callAdmin(admin -> admin.setMemberDraining(gateways.get(0).getName(), true));
        run.world.runFor(12 * SECOND);

        assertLoggedInOn(trader, 1);
    }

    @Test
    void shouldFailOverToAStandbyDuringTheOutageOfAnUnusedPair() {
        Trader trader = startTraderDuringUnrelatedOutage();
        run.world.runFor(22 * SECOND);

        run.injectFault(gateways.get(0), NodeFault.PAUSE, 5 * SECOND);
        trader.sendCommand(createOrder(PAIR_ID));
        run.world.runFor(SECOND / 2);

        assertLoggedInOn(trader, 1);
    }

    @Test
    void shouldReturnToTheFirstGatewayDuringTheOutageOfAnUnusedPair() {
        Trader trader = startTraderDuringUnrelatedOutage();
        run.injectFault(gateways.get(0), NodeFault.PAUSE, 3 * SECOND);
        trader.sendCommand(createOrder(PAIR_ID));
        run.world.runFor(2 * SECOND);
        assertLoggedInOn(trader, 1);

        run.world.runFor(25 * SECOND);

        assertLoggedInOn(trader, 0);
    }

    private Trader startTraderDuringUnrelatedOutage() {
        stopQuorum(1);
        run.world.runFor(2 * SECOND);
        Trader trader = startTrader(false, 0);
        placeOrder(trader, PAIR_ID);
        return trader;
    }

    private void assertLoggedInOn(Trader trader, int gatewayIndex) {
        assertThat(trader.session.getGatewayAddress())
                .isEqualTo(gateways.get(gatewayIndex).getClientAddress());
        assertThat(trader.canSend()).isTrue();
    }

    @Test
    void shouldLeaveADrainingGatewayWithTwoAddresses() {
        assertThat(leavesDrainingGateway(2)).isTrue();
    }

    private boolean staysLoggedInWithoutRegistry(boolean failsOver) {
        Trader trader = startTrader(false, 0);
        placeOrder(trader, OTHER_PAIR_ID);
        if (failsOver) {
            run.injectFault(gateways.get(0), NodeFault.KILL, SECOND);
            run.world.runFor(2 * SECOND);
            assertThat(trader.session.getGatewayAddress())
                    .isEqualTo(gateways.get(1).getClientAddress());
        }
        assertThat(trader.canSend()).isTrue();

        stopQuorum(0);

        return !run.world.runUntil(() -> !trader.session.isLoggedIn(), 40 * SECOND);
    }

    /** With one address, each connection goes to the next gateway, as behind a load balancer. */
    private boolean leavesDrainingGateway(int addressCount) {
        run.simulation.workload.getLiveTraders().forEach(trader -> trader.stopProcess(false));
        List<Address> addresses =
                gateways.stream().map(Member::getClientAddress).toList();
        SimulatedProcess process = run.world.startProcess("client", environment -> {});
        AtomicInteger connectionCount = new AtomicInteger();
        ClientContext context = new ClientContext(
                process.getEnvironment(), ClientSettings.createDefault(), (address, handler) -> process.getEnvironment()
                        .connect(
                                addressCount == 1 ? addresses.get(connectionCount.getAndIncrement() % 2) : address,
                                ConnectionKind.SERVER,
                                handler));
        ClientSession session = new ClientSession(
                context,
                addresses.subList(0, addressCount),
                run.cluster.apiKeys.createKey(IDENTITY),
                false,
                new SessionListener() {
                    @Override
                    public void onAck(long tag, ExecutionReportDecoder report) {}

                    @Override
                    public void onRefusal(long tag, RefusalDecoder refusal) {}
                });
        process.execute(session::start);
        run.world.runFor(2 * SECOND);
        assertThat(session.getGeneration()).isOne();

        run.cluster.callAdmin(admin -> admin.setMemberDraining(gateways.get(0).getName(), true));
        run.world.runFor(30 * SECOND);

        assertThat(run.cluster.callAdmin(AdminService::getUpgradeStatus).nextStep())
                .contains(gateways.get(0).getName());
        assertThat(session.isLoggedIn()).isTrue();
        assertThat(run.cluster
                        .callAdmin(AdminService::getUpgradeStatus)
                        .getMember(gateways.get(0).getName())
                        .restartObstacle())
                .isNull();
        return session.getGeneration() == 2;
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
