package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed cannot reach the owner, but reaches the journal. */
class FeedCutTest {
    private static final int PAIR_ID = ScriptedRun.PAIR_ID;

    private final ScriptedRun run = new ScriptedRun(1);
    private final Member feed = run.cluster.getMember(Role.FEED, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldResumeSessionWithMissedReportAndShowLag(boolean feedRestarts) {
        run.injectFault(feed, NodeFault.CUT, 100 * SECOND, List.of(run.source));
        if (feedRestarts) {
            run.injectFault(feed, NodeFault.POWER_LOSS, 100 * MILLISECOND);
        }
        run.simulation.workload.startSubscriber(PAIR_ID);
        long ackCount = run.trader.getAckCount();

        String gatewayHost = run.trader.session.getGatewayAddress().host();
        run.world.getNetwork().cutOneWay(gatewayHost, run.trader.getName());
        run.sendOrders(3);
        run.world.runFor(100 * MILLISECOND);
        run.world.getNetwork().resetConnections(gatewayHost, run.trader.getName(), 0);
        run.world.runFor(4 * SECOND);

        assertThat(run.trader.getConnectionLossCount()).isPositive();
        assertThat(run.trader.getAckCount()).isEqualTo(ackCount + 3);
        assertThat(run.trader.canSend()).isTrue();
        assertThat(run.simulation.workload.findLaggingSubscriber(run.simulation.monitor::getLastOutcomeSequence))
                .isNull();
        assertThat(run.simulation.findClusterProblem())
                .containsPattern("feed-0: .*hears no owner of PAIR-1.* lagMillis=\\d{1,3}\\b");
        run.world.getNetwork().healAll();
        run.verifyRecovery();
    }
}
