package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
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
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A drop copy from the present waits for its feed while the owner's clock steps. Times are simulated. */
class DropCopyClockStepTest implements OutcomeSubscriber.Listener {
    private int ackCount;

    @ParameterizedTest
    @CsvSource({"0,3", "20,0", "20,3", "-20,0", "-20,3"})
    void shouldStartWithTheFirstOrderAfterTheSubscription(int stepSeconds, int laterOrderCount) {
        subscribeDuringAClockStep(ClusterPlan.createFixed(), stepSeconds, laterOrderCount);

        assertThat(ackCount).isEqualTo(2 + laterOrderCount);
    }

    @ParameterizedTest
    @CsvSource({"0,3", "20,0", "-20,0", "-20,3"})
    void shouldStartWithThatOrderBeforeTheFinalization(int stepSeconds, int laterOrderCount) {
        subscribeDuringAClockStep(createUnfinalizedPlan(), stepSeconds, laterOrderCount);

        assertThat(ackCount).isEqualTo(2 + laterOrderCount);
    }

    @Test
    @ExpectedToFail(
            value = "before matching rules 5, timestamps follow a step of the owner's clock",
            withExceptions = BrokenPromiseException.class)
    void shouldNotSkipOutcomesIfTheOwnersClockStepsForwardBeforeTheFinalization() {
        subscribeDuringAClockStep(createUnfinalizedPlan(), 20, 3);

        assertThat(ackCount).isBetween(3, 5);
        checkPromise(ackCount == 5, "ackCount=" + ackCount);
    }

    private static ClusterPlan createUnfinalizedPlan() {
        return MixedReleases.startAtLevel(ClusterPlan.createFixed(), 2);
    }

    /** Two orders follow the subscription and precede the step, and laterOrderCount follow the step. */
    private void subscribeDuringAClockStep(ClusterPlan plan, int stepSeconds, int laterOrderCount) {
        ScriptedRun run = new ScriptedRun(1, plan);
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
