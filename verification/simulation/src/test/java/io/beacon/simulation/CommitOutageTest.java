package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A pair that has been unable to commit for 1 s refuses new orders, although it was idle. All times are simulated. */
class CommitOutageTest {
    private static final int HEALTHY_PAIR_ID = 2;
    private static final long PERMANENT_NANOS = 100 * SECOND;

    private final ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(createCatalog(), "{}"));
    private final List<Member> replicas = run.cluster.catalog.getJournalGroup(1);

    @BeforeEach
    void waitUntilIdle() {
        run.world.runFor(2 * SECOND);
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "POWER_LOSS", "PAUSE", "CUT", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldRefuseOrdersWithoutAJournalQuorum(NodeFault fault) {
        replicas.subList(0, 2).forEach(replica -> run.injectFault(replica, fault, PERMANENT_NANOS));
        assertOrdersRefusedAfter(SECOND);
        assertOrdersRefusedAfter(10 * SECOND);
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "POWER_LOSS", "PAUSE", "CUT", "CUT_OUTGOING", "CUT_INCOMING"})
    void shouldRefuseOrdersWhileNoCoordinatorReplacesAFailedOwner(NodeFault fault) {
        pauseCoordinators();
        run.injectFault(run.source, fault, PERMANENT_NANOS);
        assertOrdersRefusedAfter(SECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldRefuseOrdersWhileAnotherSessionsEntryWaitsForStalledDisks() {
        pauseCoordinators();
        setSyncLatency(5 * SECOND);
        run.simulation.workload.getLiveTraders().get(1).sendCommand(createCancel(ScriptedRun.PAIR_ID));
        assertOrdersRefusedAfter(SECOND);
        setSyncLatency(MILLISECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldResolveForwardedOrdersAndCancelsAndAcceptOrdersOnceTheQuorumReturns() {
        long ackCount = run.trader.getAckCount();
        long refusalCount = run.trader.getRefusalCount();
        replicas.forEach(replica -> run.injectFault(replica, NodeFault.PAUSE, 2 * SECOND));
        run.sendOrders(1);
        run.world.runFor(1500 * MILLISECOND);
        run.sendOrders(1);
        run.trader.sendCommand(createCancel(ScriptedRun.PAIR_ID));
        run.world.runFor(400 * MILLISECOND);
        assertThat(run.trader.session.getUnresolvedCount()).isEqualTo(3);

        run.waitUntilAckCount(ackCount + 2);
        run.sendOrders(1);
        run.waitUntilAckCount(ackCount + 3);
        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 1);
        run.verifyRecovery();
    }

    @Test
    void shouldAcceptOrdersWhileTheQuorumRespondsWithADelayAboveTheTimeout() {
        delayJournalLinks();
        long ackCount = run.trader.getAckCount();
        run.sendOrders(1);
        run.waitUntilAckCount(ackCount + 1);
    }

    @Test
    void shouldRefuseOrdersWhileThePairsEntryIsUncommittedAlthoughTheGroupAnswersProbes() {
        delayJournalLinks();
        long ackCount = run.trader.getAckCount();
        Trader other = run.simulation.workload.getLiveTraders().get(1);
        long refusalCount = other.getRefusalCount();
        run.sendOrders(1);
        run.world.runFor(SECOND);
        other.sendCommand(Probe.createOrder(ScriptedRun.PAIR_ID));
        run.waitUntilAckCount(ackCount + 1);
        assertThat(other.getRefusalCount()).isEqualTo(refusalCount + 1);
    }

    @Test
    void shouldAcceptAnOrderThatArrivedDuringAPauseOfTheGateway() {
        long ackCount = run.trader.getAckCount();
        run.cluster
                .catalog
                .getMembers(Role.GATEWAY)
                .forEach(gateway -> run.injectFault(gateway, NodeFault.PAUSE, 1200 * MILLISECOND));
        run.world.runFor(SECOND);
        run.sendOrders(1);
        run.waitUntilAckCount(ackCount + 1);
    }

    private void assertOrdersRefusedAfter(long delayNanos) {
        run.world.runFor(delayNanos);
        long ackCount = run.trader.getAckCount();
        long refusalCount = run.trader.getRefusalCount();
        run.sendOrders(1);
        run.trader.sendCommand(new Trader.Command(
                ScriptedRun.PAIR_ID,
                EntryType.REPLACE,
                Side.NONE,
                OrderType.NONE,
                SelfTradePrevention.CANCEL_TAKER,
                1,
                1,
                1,
                0));
        run.trader.sendCommand(Probe.createOrder(HEALTHY_PAIR_ID));
        run.world.runFor(100 * MILLISECOND);
        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 2);
        assertThat(run.trader.getAckCount()).isEqualTo(ackCount + 1);
        assertThat(run.trader.getConnectionLossCount()).isZero();
    }

    private void delayJournalLinks() {
        pauseCoordinators();
        replicas.forEach(replica ->
                run.world.getNetwork().setLinkDelayNanos(run.source.host(), replica.host(), 600 * MILLISECOND));
        run.world.runFor(3 * SECOND);
    }

    private void pauseCoordinators() {
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, PERMANENT_NANOS));
    }

    private void setSyncLatency(long latencyNanos) {
        replicas.forEach(replica ->
                run.world.getHost(replica.host()).getDisk().setSyncLatencyNanos(latencyNanos, latencyNanos + 1));
    }

    private static Trader.Command createCancel(int pairId) {
        return Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1);
    }

    /** Pair 1 is alone on journal group 1. */
    private static Catalog createCatalog() {
        List<Member> members =
                new ArrayList<>(ClusterPlan.createFixed().catalog().members());
        for (int index = 3; index < 6; index++) {
            members.add(new Member(Role.JOURNAL, index, "journal-" + index, ClusterPlan.PORT, false));
        }
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(2),
                PairDefinition.createDefault(ScriptedRun.PAIR_ID, "PAIR-1", 1, 0),
                PairDefinition.createDefault(HEALTHY_PAIR_ID, "PAIR-2", 0, 1));
        return new Catalog(0, members, pairs, 1, List.of(), List.of());
    }
}
