package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.UpgradeStatus;
import io.beacon.coordinator.api.AdminService;
import org.junit.jupiter.api.Test;

class MemberDrainTest {
    private final ScriptedRun run = new ScriptedRun(1);

    @Test
    void shouldMoveEverySessionOffAGatewayWithoutARefusal() {
        Member gateway = run.cluster.catalog.getMembers(Role.GATEWAY).stream()
                .filter(member -> member.getClientAddress().equals(run.trader.session.getGatewayAddress()))
                .findAny()
                .orElseThrow();
        String name = gateway.getName();
        assertThat(getStatus().getMember(name).restartObstacle()).endsWith("member drain " + name);
        long refusalCount = run.trader.getRefusalCount();

        assertThat(trySetDraining(name, true)).isTrue();
        for (int count = 0; count < 2_000; count++) {
            run.simulation.waitUntil("a login", () -> run.trader.canSend() ? null : "the trader cannot send");
            run.sendOrders(1);
            run.world.runFor(5 * MILLISECOND);
        }

        assertThat(run.trader.getRefusalCount()).isEqualTo(refusalCount);
        assertThat(run.simulation.workload.getLiveTraders())
                .allMatch(Trader::canSend)
                .noneMatch(trader -> gateway.getClientAddress().equals(trader.session.getGatewayAddress()));
        assertThat(getStatus().getMember(name).restartObstacle()).isNull();
        assertThat(trySetDraining("gateway-" + (1 - gateway.index()), true))
                .as("the last gateway drains")
                .isFalse();

        run.injectFault(run.cluster.findLeader(), NodeFault.KILL, SECOND);
        run.world.runFor(10 * SECOND);
        assertThat(getStatus().nextStep()).startsWith("undrain " + name);
        assertThat(trySetDraining(name, false)).isTrue();
        run.world.runFor(SECOND);
        assertThat(getStatus().drainingMembers()).isEmpty();
        run.verifyRecovery();
    }

    @Test
    void shouldElectAnotherLeaderWithoutWaitingForATimeout() {
        Member leader = run.cluster.findLeader();
        assertThat(getStatus().getMember(leader.getName()).restartObstacle())
                .endsWith("member drain " + leader.getName());

        assertThat(trySetDraining(leader.getName(), true)).isTrue();
        run.world.runFor(200 * MILLISECOND);

        assertThat(run.cluster.findLeader()).isNotNull().isNotEqualTo(leader);
        assertThat(getStatus().getMember(leader.getName()).restartObstacle()).isNull();
    }

    private boolean trySetDraining(String name, boolean draining) {
        return run.cluster.callAdmin(admin -> admin.setMemberDraining(name, draining)) != null;
    }

    private UpgradeStatus getStatus() {
        return run.cluster.callAdmin(AdminService::getUpgradeStatus);
    }
}
