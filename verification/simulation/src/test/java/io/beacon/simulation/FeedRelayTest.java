package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.OrderType;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.SelfTradePrevention;
import io.beacon.protocol.codec.Side;
import io.beacon.simulatedruntime.BrokenPromiseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two feeds store the pair. Its first feed relays the owner's outcomes to the second. */
class FeedRelayTest {
    private static final int PAIR_ID = ScriptedRun.PAIR_ID;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());
    private final Member firstFeed = run.cluster.catalog.getFeeds(PAIR_ID).get(0);
    private final Member secondFeed = run.cluster.catalog.getFeeds(PAIR_ID).get(1);
    private final Set<String> secondFeedSources = new TreeSet<>();
    private long receivedSequence;

    @BeforeEach
    void subscribeToSecondFeed() {
        run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(secondFeed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        PAIR_ID,
                        1,
                        (pairId, partitionId, epoch, outcome) -> receivedSequence = outcome.sequence())
                .start());
        run.world.runFor(SECOND);
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (receiver.getHost().getName().equals(secondFeed.host())
                    && Messages.getTemplateId(buffer, offset) == OutcomeBatchDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new OutcomeBatchDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                secondFeedSources.add(sender.getHost().getName());
            }
        });
    }

    @Test
    void shouldSendOneCopyAlsoAcrossMigration() {
        assertOutcomesArriveWithin(20 * MILLISECOND);
        run.waitUntilFinished(run.startMigration());
        assertOutcomesArriveWithin(20 * MILLISECOND);

        assertThat(secondFeedSources).containsExactly(firstFeed.host());
        run.verifyRecovery();
    }

    @ParameterizedTest
    @CsvSource({"KILL, 30", "PAUSE, 200", "CUT, 200"})
    void shouldContinueFromOwnerWhileFirstFeedFails(NodeFault fault, long maxDelayMillis) {
        run.injectFault(firstFeed, fault, 2 * SECOND);
        assertOutcomesArriveWithin(maxDelayMillis * MILLISECOND);

        run.world.runFor(8 * SECOND);
        secondFeedSources.clear();
        assertOutcomesArriveWithin(20 * MILLISECOND);
        assertThat(secondFeedSources).containsExactly(firstFeed.host());
        run.verifyRecovery();
    }

    @Test
    void shouldContinueFromOwnerWhileOnlyFirstFeedIsCutFromIt() {
        run.injectFault(firstFeed, NodeFault.CUT, 5 * SECOND, List.of(run.source));

        assertOutcomesArriveWithin(SECOND);
        assertOutcomesArriveWithin(20 * MILLISECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldContinueFromJournalWhileBothFeedsAreCutFromOwner() {
        run.injectFault(run.source, NodeFault.CUT, 10 * SECOND, List.of(firstFeed, secondFeed));

        assertOutcomesArriveWithin(1500 * MILLISECOND);
        assertOutcomesArriveWithin(100 * MILLISECOND);
        run.verifyRecovery();
    }

    @Test
    void shouldCompleteAnEntryFromJournalAfterACutInsideIt() {
        cutFeedsInsideSweep();

        run.world.runFor(3 * SECOND);

        assertThat(receivedSequence).isEqualTo(run.simulation.monitor.getLastOutcomeSequence(PAIR_ID));
    }

    @Test
    void shouldCompleteAnEntryFromJournalAfterARestartInsideIt() {
        cutFeedsInsideSweep();
        run.world.runFor(500 * MILLISECOND);
        run.injectFault(firstFeed, NodeFault.KILL, SECOND);
        run.injectFault(secondFeed, NodeFault.KILL, SECOND);

        run.world.runFor(8 * SECOND);

        long missingCount = run.simulation.monitor.getLastOutcomeSequence(PAIR_ID) - receivedSequence;
        BrokenPromiseException.checkPromise(missingCount == 0, "missingCount=" + missingCount);
    }

    private void cutFeedsInsideSweep() {
        for (int batch = 0; batch < 50; batch++) {
            run.sendOrders(100);
            run.world.runFor(10 * MILLISECOND);
        }
        long cutSequence = receivedSequence + 1_500;
        run.cluster.getProcess(run.source).setRoundDelayNanos(MILLISECOND);
        run.trader.sendCommand(new Trader.Command(
                PAIR_ID,
                EntryType.NEW_ORDER,
                Side.SELL,
                OrderType.MARKET,
                SelfTradePrevention.CANCEL_MAKER,
                2_000_000,
                0,
                1_000_000,
                0));
        assertThat(run.world.runUntil(() -> receivedSequence >= cutSequence, SECOND))
                .isTrue();
        run.injectFault(run.source, NodeFault.CUT, 20 * SECOND, List.of(firstFeed, secondFeed));
    }

    private void assertOutcomesArriveWithin(long delayNanos) {
        long expectedSequence = receivedSequence + 10;
        run.sendOrders(10);
        run.world.runFor(delayNanos);
        assertThat(receivedSequence)
                .isGreaterThanOrEqualTo(expectedSequence)
                .isEqualTo(run.simulation.monitor.getLastOutcomeSequence(PAIR_ID));
    }

    static ClusterPlan createPlan() {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        members.add(new Member(
                Role.FEED, 1, "feed-1", catalog.getMembers(Role.FEED).get(0).port(), false));
        return TestPlans.createPlan(new Catalog(0, members, catalog.pairs(), 2, List.of(), List.of()), "{}");
    }
}
