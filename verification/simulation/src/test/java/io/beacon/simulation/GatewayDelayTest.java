package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No takeover helps if all links between gateways and partitions have the same delay. */
class GatewayDelayTest {
    @ParameterizedTest
    @CsvSource({"1000, 0", "500, 250", "1000, 250"})
    void shouldKeepOwnersWhileAllLinksAreEquallySlow(long delayMillis, int recoveryTargetMillis) {
        ScriptedRun run = new ScriptedRun(
                1, TestPlans.createPlan("coordinator: {recovery_target_millis: " + recoveryTargetMillis + "}"));
        run.world.runFor(5 * SECOND);
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            new CommandFlow(run, gatewayIndex).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);
        }
        run.world.runFor(SECOND);
        LivenessCheck check = new LivenessCheck(run.simulation);

        for (Member gateway : run.cluster.catalog.getMembers(Role.GATEWAY)) {
            for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
                run.world.getNetwork().setLinkDelayNanos(gateway.host(), partition.host(), delayMillis * MILLISECOND);
            }
        }
        run.world.runFor(45 * SECOND);

        assertThat(check.getFenceCount()).isZero();
    }
}
