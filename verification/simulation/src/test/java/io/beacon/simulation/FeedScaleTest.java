package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.client.ClientContext;
import io.beacon.client.ClientSettings;
import io.beacon.client.OutcomeSubscriber;
import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.JournalReadDecoder;
import io.beacon.protocol.codec.ListCheckpointsDecoder;
import io.beacon.protocol.codec.OutcomeBatchDecoder;
import io.beacon.protocol.codec.ReadSessionOutcomesDecoder;
import io.beacon.protocol.codec.ReadStoredOutcomesDecoder;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The work of two feeds follows the activity of their pairs, also after a fault. */
class FeedScaleTest {
    private static final int PAIR_COUNT = 200;
    private static final int RESUMED_PAIR_COUNT = 1000;

    @Test
    void shouldExchangeNoBatchForIdlePairs() {
        ScriptedRun run = startRun(PAIR_COUNT);
        List<AtomicInteger> batchCounts = run.cluster.catalog.getMembers(Role.FEED).stream()
                .map(feed -> run.countSends(feed, OutcomeBatchDecoder.TEMPLATE_ID))
                .toList();

        run.world.runFor(3 * SECOND);

        assertThat(batchCounts).allMatch(count -> count.get() == 0);
        assertServesWholeStream(
                run, run.cluster.catalog.getFeeds(ScriptedRun.PAIR_ID).get(1));
    }

    @ParameterizedTest
    @CsvSource({"KILL, 0", "KILL, 1", "POWER_LOSS, 1"})
    void shouldCopyAGapFromTheOtherFeedBeforeThatOneFails(NodeFault fault, int feedPosition) {
        ScriptedRun run = startRun(1);
        List<Member> feeds = run.cluster.catalog.getFeeds(ScriptedRun.PAIR_ID);
        Member feed = feeds.get(feedPosition);
        AtomicInteger replayCount = run.countSends(feed, ListCheckpointsDecoder.TEMPLATE_ID);
        AtomicInteger copyCount = run.countSends(feed, ReadStoredOutcomesDecoder.TEMPLATE_ID);
        run.injectFault(feed, fault, 3 * SECOND);
        for (int batch = 0; batch < 50; batch++) {
            run.sendOrders(100);
            run.world.runFor(50 * MILLISECOND);
        }
        run.world.runFor(3 * SECOND);

        run.injectFault(feeds.get(1 - feedPosition), NodeFault.KILL, 3 * SECOND);

        assertServesWholeStream(run, feed);
        assertThat(replayCount).hasValue(0);
        assertThat(copyCount.get()).isBetween(1, 10);
        run.verifyRecovery();
    }

    @Test
    void shouldCompareFewStreamsAtOnceAfterAPauseOrAReplicaRestart() {
        ScriptedRun run = startRun(PAIR_COUNT);
        Member feed = run.cluster.getMember(Role.FEED, 0);
        Set<Integer> comparedPairIds = new TreeSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (sender.getHost().getName().equals(feed.host())
                    && Messages.getTemplateId(buffer, offset) == JournalReadDecoder.TEMPLATE_ID) {
                comparedPairIds.add(Messages.wrapMessage(new JournalReadDecoder(), buffer, offset)
                        .pairId());
            }
        });

        run.injectFault(feed, NodeFault.PAUSE, 600 * MILLISECOND);
        run.world.runFor(2 * SECOND);
        assertThat(comparedPairIds).hasSizeBetween(1, 3);
        comparedPairIds.clear();

        run.injectFault(run.journals.get(0), NodeFault.KILL, 100 * MILLISECOND);
        run.world.runUntil(() -> !comparedPairIds.isEmpty(), 5 * SECOND);
        assertThat(comparedPairIds).hasSizeBetween(1, 64);
        run.world.runFor(100 * MILLISECOND);
        assertThat(comparedPairIds).hasSize(PAIR_COUNT + 1);
    }

    /**
     * The owners restart too, and each frame takes a feed 100 microseconds. In the longer pause the gateway's links to the feeds
     * time out, and a read that times out during that reconnect goes to the owners. That would hide a slow feed, so the cases with
     * readsOnlyFeeds assert that none does.
     */
    @ParameterizedTest
    @CsvSource({"2400, 1000, true", "4000, 1000, false", "4000, 1900, true"})
    void shouldResumeASessionOfManyPairsSoonAfterBothFeedsContinue(
            long pauseMillis, long ownerDowntimeMillis, boolean readsOnlyFeeds) {
        ScriptedRun run = startRun(RESUMED_PAIR_COUNT);
        Trader trader = new CommandFlow(run, 0).trader;
        List<Member> feeds = run.cluster.catalog.getMembers(Role.FEED);
        sendToEveryPair(trader);
        run.world.runFor(2 * SECOND);
        long ackCount = trader.getAckCount();
        sendToEveryPair(trader);
        run.world.runUntil(() -> trader.getAckCount() > ackCount, SECOND);

        run.injectFault(run.cluster.getMember(Role.GATEWAY, 0), NodeFault.KILL, 100 * SECOND);
        feeds.forEach(feed -> run.injectFault(feed, NodeFault.PAUSE, pauseMillis * MILLISECOND));
        run.cluster
                .catalog
                .getMembers(Role.PARTITION)
                .forEach(owner -> run.injectFault(owner, NodeFault.KILL, ownerDowntimeMillis * MILLISECOND));
        Set<String> readHosts = new HashSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == ReadSessionOutcomesDecoder.TEMPLATE_ID) {
                readHosts.add(receiver.getHost().getName());
            }
        });
        run.world.runFor((pauseMillis + 1) * MILLISECOND);
        assertThat(trader.canSend()).isFalse();
        feeds.forEach(feed -> run.cluster.getProcess(feed).setCpuCost(frameCount -> frameCount * 100_000L));

        assertThat(run.world.runUntil(trader::canSend, 2 * SECOND)).isTrue();
        List<String> feedHosts = feeds.stream().map(Member::host).toList();
        assertThat(readHosts).containsAll(feedHosts);
        if (readsOnlyFeeds) {
            assertThat(readHosts).isSubsetOf(feedHosts);
        }
    }

    private static void sendToEveryPair(Trader trader) {
        for (int pairId = 1; pairId <= RESUMED_PAIR_COUNT; pairId++) {
            trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1));
        }
    }

    private static void assertServesWholeStream(ScriptedRun run, Member feed) {
        AtomicInteger outcomeCount = new AtomicInteger();
        run.world.startProcess("subscriber", environment -> new OutcomeSubscriber(
                        new ClientContext(environment, ClientSettings.createDefault()),
                        List.of(feed.getClientAddress()),
                        run.simulation.workload.createPrivilegedKey(),
                        ScriptedRun.PAIR_ID,
                        1,
                        (pairId, partitionId, epoch, outcome) -> outcomeCount.incrementAndGet())
                .start());
        run.world.runFor(SECOND);
        assertThat(outcomeCount.longValue())
                .isEqualTo(run.simulation.monitor.getLastOutcomeSequence(ScriptedRun.PAIR_ID));
    }

    private static ScriptedRun startRun(int pairCount) {
        Catalog catalog = FeedRelayTest.createPlan().catalog();
        List<PairDefinition> pairs = new ArrayList<>(catalog.pairs());
        for (int pairId = 2; pairId <= pairCount; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, pairId % 3));
        }
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(catalog.withPairs(pairs), "{}"));
        run.world.runFor(2 * SECOND);
        return run;
    }
}
