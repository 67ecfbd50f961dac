package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.ApiKeys;
import io.beacon.cluster.Member;
import io.beacon.protocol.codec.OutcomeDecoder;
import io.beacon.protocol.codec.OutcomeType;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A drop copy from the present waits for its feed while the owner's clock steps. Times are simulated. */
class DropCopyClockStepTest implements OutcomeSubscriber.Listener {
    private int ackCount;

    @ParameterizedTest
    @CsvSource({"0,3", "20,0", "20,3", "-20,0", "-20,3"})
    void shouldStartWithTheFirstOrderAfterTheSubscription(int stepSeconds, int laterOrderCount) {
        subscribeDuringAClockStep(stepSeconds, laterOrderCount);

        assertThat(ackCount).isEqualTo(2 + laterOrderCount);
    }

    /** Two orders follow the subscription and precede the step, and laterOrderCount follow the step. */
    private void subscribeDuringAClockStep(int stepSeconds, int laterOrderCount) {
        ScriptedRun run = new ScriptedRun(1, ClusterPlan.createFixed());
        Member feed = run.cluster.catalog.getFeeds(PAIR_ID).get(0);
        run.sendOrders(5);
        run.world.runFor(3 * SECOND);
        String apiKey = run.cluster.apiKeys.createKey(
                new ApiKeys.Identity(900, run.trader.session.getAccountId(), false, true));
        run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        apiKey,
                        PAIR_ID,
                        0,
                        true,
                        this)
                .start());
        run.world.getNetwork().cut("subscriber", feed.host());
        run.world.runFor(100 * MILLISECOND);

        run.sendOrders(2);
        run.world.runFor(100 * MILLISECOND);
        run.world.getHost(run.source.host()).setClockSkewNanos(stepSeconds * SECOND);
        run.sendOrders(laterOrderCount);
        run.world.runFor(100 * MILLISECOND);
        assertThat(ackCount).isZero();
        run.world.getNetwork().healAll();
        run.world.runFor(5 * SECOND);
    }

    @Override
    public void onOutcome(int pairId, int partitionId, long epoch, OutcomeDecoder outcome) {
        ackCount +=
                outcome.outcomeType() == OutcomeType.ACCEPTED || outcome.outcomeType() == OutcomeType.REJECTED ? 1 : 0;
    }
}
