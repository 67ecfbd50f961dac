package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A login with cancel-on-disconnect whose gateway loses contact with the pair's owner. All times are simulated. */
class LostLoginTest {
    private final ScriptedRun run = new ScriptedRun(1, ClusterPlan.createFixed(), 100);
    private final Member gateway = run.cluster.catalog.getMembers(Role.GATEWAY).stream()
            .filter(member -> member.getClientAddress().equals(run.trader.session.getGatewayAddress()))
            .findFirst()
            .orElseThrow();

    LostLoginTest() {
        run.sendOrders(3);
        run.world.runFor(50 * MILLISECOND);
    }

    /** Without coordinators no takeover ends the cut, and the gateway still reaches the other partitions. */
    @ParameterizedTest
    @CsvSource({"CUT, 4500", "CUT_INCOMING, 4500", "CUT_OUTGOING, 7500"})
    void shouldEndLoginWhileOwnerIsUnreachable(NodeFault fault, long maxDelayMillis) {
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, 20 * SECOND));

        run.injectFault(gateway, fault, 20 * SECOND, List.of(run.source));

        run.world.runFor(SECOND);
        assertThat(run.trader.getConnectionLossCount()).isZero();
        run.world.runFor(maxDelayMillis * MILLISECOND - SECOND);
        assertThat(run.trader.getConnectionLossCount()).isOne();
        run.verifyRecovery();
    }

    @ParameterizedTest
    @EnumSource(names = {"CUT", "PAUSE"})
    void shouldRefuseCommandsThatGatewayHeldWhileLoginWasLost(NodeFault fault) {
        long ackCount = run.trader.getAckCount();
        long refusalCount = run.trader.getRefusalCount();

        run.injectFault(gateway, fault, 7 * SECOND);
        run.sendOrders(31);
        run.world.runFor(10 * MILLISECOND);
        run.trader.process.pause(); // A new login would fence the commands.
        run.world.runFor(9 * SECOND);
        run.trader.process.resume();
        run.world.runFor(3 * SECOND);

        assertThat(run.trader.getAckCount()).isEqualTo(ackCount);
        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount + 31);
        run.verifyRecovery();
    }

    /** The owner has no entry of this session, so only the gateway can stop its commands. */
    @ParameterizedTest
    @EnumSource(names = {"CUT", "PAUSE"})
    void shouldRefuseFirstCommandOfLostLogin(NodeFault fault) {
        ApiKeys.Identity identity = new ApiKeys.Identity(50, run.trader.identity.accountId(), false);
        Trader trader = run.simulation.workload.startTrader(identity);
        run.world.runFor(100 * MILLISECOND);
        List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);

        gateways.forEach(member -> run.injectFault(member, fault, 7 * SECOND));
        trader.sendCommand(ScriptedRun.createRestingOrder(77));
        run.world.runFor(10 * MILLISECOND);
        trader.process.pause();
        run.world.runFor(9 * SECOND);
        trader.process.resume();
        run.world.runFor(3 * SECOND);

        assertThat(trader.getAckCount()).isZero();
        assertThat(trader.getRefusalCount()).isOne();
        run.verifyRecovery();
    }
}
