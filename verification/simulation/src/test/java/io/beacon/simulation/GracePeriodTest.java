package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A maker has one order and cancel-on-disconnect with a grace period of 2 s. All times are simulated. */
class GracePeriodTest {
    private static final int GRACE_MILLIS = 2000;

    private final ScriptedRun run = new ScriptedRun(1);
    private final List<Member> gateways = run.cluster.catalog.getMembers(Role.GATEWAY);
    private Trader maker;
    private long otherOrderCount;
    private int lastClientId = 100;

    @BeforeEach
    void placeOrder() {
        maker = startMaker(GRACE_MILLIS);
        otherOrderCount = countOrdersAfter(200);
        maker.sendCommand(ScriptedRun.createRestingOrder(1));
        assertThat(countOrdersAfter(200)).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "POWER_LOSS"})
    void shouldKeepTheOrderAcrossAGatewayFailure(NodeFault fault) {
        gateways.stream()
                .filter(gateway -> gateway.getClientAddress().equals(maker.session.getGatewayAddress()))
                .forEach(gateway -> run.injectFault(gateway, fault, 6 * SECOND));

        assertThat(countOrdersAfter(10_000)).isEqualTo(1);
        assertThat(maker.session.getGeneration()).isGreaterThan(1);
    }

    @Test
    void shouldCancelAtTheSameDeadlineAfterAMigrationAndATakeover() {
        maker.stopProcess(false);
        run.world.runFor(500 * MILLISECOND);
        run.startMigration();
        run.world.runFor(500 * MILLISECOND);
        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isEqualTo(run.target);
        run.injectFault(run.target, NodeFault.KILL, 10 * SECOND);

        assertThat(countOrdersAfter(900)).isEqualTo(1);
        assertThat(countOrdersAfter(300)).isZero();
    }

    @Test
    void shouldStartThePeriodWhenTheGatewayIsLost() {
        gateways.forEach(gateway -> run.injectFault(gateway, NodeFault.KILL, 100 * SECOND));

        assertThat(countOrdersAfter(2900)).isEqualTo(1);
        assertThat(countOrdersAfter(500)).isZero();
    }

    @Test
    void shouldCancelAtOnceForALoginWithoutAGracePeriod() {
        maker.stopProcess(false);
        assertThat(countOrdersAfter(200)).isEqualTo(1);

        startMaker(0);

        assertThat(countOrdersAfter(200)).isZero();
    }

    private long countOrdersAfter(long delayMillis) {
        run.world.runFor(delayMillis * MILLISECOND);
        return run.cluster.callAdmin(
                        admin -> admin.getStatus().findPair(ScriptedRun.PAIR_ID).restingOrderCount())
                - otherOrderCount;
    }

    private Trader startMaker(int graceMillis) {
        Trader trader = new Trader(
                run.cluster,
                run.simulation.workload.history.createWriter(),
                ++lastClientId,
                new ApiKeys.Identity(100, 100, false),
                true,
                graceMillis,
                gateways.stream().map(Member::getClientAddress).toList());
        assertThat(run.world.runUntil(trader::canSend, SECOND)).isTrue();
        return trader;
    }
}
