package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trading and takeovers while some links have a constant delay. Each case also runs with a harmless delay. */
class SlowLinkTest {
    private static final long MAX_LATENCY_MILLIS = 2_000;

    @Test
    void shouldServeDistantGatewayWithAFastQuorum() {
        assertThat(measureLatencyWithSlowQuorum(0)).isLessThan(MAX_LATENCY_MILLIS);
    }

    @Test
    void shouldServeDistantGatewayWithASlowQuorum() {
        long latencyMillis = measureLatencyWithSlowQuorum(60);
        checkPromise(latencyMillis < MAX_LATENCY_MILLIS, "latencyMillis=" + latencyMillis);
    }

    @Test
    void shouldCatchUpFromAFastFeed() {
        assertThat(measureLatencyAfterGatewayCut(10)).isLessThan(MAX_LATENCY_MILLIS);
    }

    @Test
    void shouldCatchUpWhileTheFeedIsSlowerThanTheRetention() {
        long latencyMillis = measureLatencyAfterGatewayCut(300);
        checkPromise(latencyMillis < MAX_LATENCY_MILLIS, "latencyMillis=" + latencyMillis);
    }

    @Test
    void shouldTradeWhileTheFeedTrailsByMoreThanTheRetainedOutcomeCount() {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("partition: {max_retained_outcome_count: 128}"));
        assertThat(measureLatencyAfterGatewayCut(run, 300)).isLessThan(5_000);
    }

    @Test
    void shouldOrderOneTakeoverWithAFastJournal() {
        assertThat(findMaxSuccessorCount(40)).isOne();
    }

    @Test
    void shouldOrderOneTakeoverWithASlowJournal() {
        int successorCount = findMaxSuccessorCount(100);
        checkPromise(successorCount == 1, "successorCount=" + successorCount);
    }

    /** Each duplicate takes the capacity of a new command. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldNotQueueCommandsTwiceOnASlowOwnerWithAFullQueue(long seed) {
        ScriptedRun run = new ScriptedRun(
                seed, TestPlans.createPlan("partition: {max_queued_entry_count: 48, max_unapplied_entry_count: 4}"));
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.PAUSE, 100 * SECOND));
        run.cluster.getProcess(run.source).setRoundDelayNanos(50 * MILLISECOND);
        long expectedAckCount = run.trader.getAckCount() + 150;

        for (int count = 0; count < 150; count++) {
            run.trader.sendCommand(CommandFlow.UNKNOWN_ORDER_CANCEL);
            run.world.runFor(10 * MILLISECOND);
        }

        run.waitUntilAckCount(expectedAckCount);
        run.cluster.getProcess(run.source).setRoundDelayNanos(0);
        assertThat(run.verifyRecovery().duplicateEntryCount()).isLessThan(10);
    }

    private static long measureLatencyWithSlowQuorum(int delayMillis) {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("partition: {max_queued_entry_count: 48}"));
        CommandFlow nearFlow = new CommandFlow(run, 0);
        CommandFlow distantFlow = new CommandFlow(run, 1);
        delayLinks(run, run.cluster.getMember(Role.GATEWAY, 1), Role.PARTITION, 30);
        nearFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 10, 5 * MILLISECOND);
        distantFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 10, 5 * MILLISECOND);
        run.world.runFor(SECOND);

        run.world.getNetwork().cut(run.source.host(), run.journals.get(0).host());
        run.world
                .getNetwork()
                .setLinkDelayNanos(run.source.host(), run.journals.get(1).host(), delayMillis * MILLISECOND);
        return distantFlow.measureMaxLatencyMillis(8 * SECOND);
    }

    private static long measureLatencyAfterGatewayCut(int feedDelayMillis) {
        return measureLatencyAfterGatewayCut(new ScriptedRun(1), feedDelayMillis);
    }

    private static long measureLatencyAfterGatewayCut(ScriptedRun run, int feedDelayMillis) {
        CommandFlow busyFlow = new CommandFlow(run, 0);
        CommandFlow laggingFlow = new CommandFlow(run, 1);
        Member feed = run.cluster.getMember(Role.FEED, 0);
        delayLinks(run, feed, Role.GATEWAY, feedDelayMillis);
        delayLinks(run, feed, Role.PARTITION, feedDelayMillis);
        busyFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 5, 10 * MILLISECOND);
        run.world.runFor(SECOND);
        run.injectFault(run.cluster.getMember(Role.GATEWAY, 1), NodeFault.CUT, 5 * SECOND, List.of(run.source));
        run.world.runFor(7 * SECOND);

        laggingFlow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 50 * MILLISECOND);
        long latencyMillis = laggingFlow.measureMaxLatencyMillis(8 * SECOND);
        assertThat(busyFlow.trader.getLongestResultNanos()).isLessThan(50 * MILLISECOND);
        return latencyMillis;
    }

    /** The result depends on the phase of the successor's journal probe, so the kill times cover one probe cycle. */
    private static int findMaxSuccessorCount(int journalDelayMillis) {
        return IntStream.range(0, 6)
                .map(index -> countSuccessorsAfterOwnerKill(journalDelayMillis, 3_000 + 50 * index))
                .max()
                .orElseThrow();
    }

    private static int countSuccessorsAfterOwnerKill(int journalDelayMillis, int killDelayMillis) {
        Catalog catalog = ClusterPlan.createFixed().catalog();
        List<Member> members = new ArrayList<>(catalog.members());
        for (int index = 3; index < 8; index++) {
            members.add(new Member(Role.PARTITION, index, "partition-" + index, ClusterPlan.PORT, false));
        }
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(catalog.withMembers(members), "{}"));
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 50 * MILLISECOND);
        for (Member partition : run.cluster.catalog.getMembers(Role.PARTITION)) {
            // Unequal delays keep the partitions' probes out of phase.
            long delayNanos = (journalDelayMillis + 3L * partition.index()) * MILLISECOND;
            for (Member journal : run.journals.subList(1, 3)) {
                run.world.getNetwork().setLinkDelayNanos(partition.host(), journal.host(), delayNanos);
            }
        }
        run.world.runFor(killDelayMillis * MILLISECOND);
        assertThat(run.cluster.findOwner(PAIR_ID)).isEqualTo(run.source);

        Set<String> successors = new TreeSet<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID
                    && Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset)
                                    .pairId()
                            == PAIR_ID) {
                successors.add(receiver.getHost().getName());
            }
        });
        run.injectFault(run.source, NodeFault.KILL, 100 * SECOND);
        run.world.runFor(5 * SECOND);
        assertThat(successors).isNotEmpty();
        return successors.size();
    }

    private static void delayLinks(ScriptedRun run, Member member, Role peerRole, int delayMillis) {
        for (Member peer : run.cluster.catalog.getMembers(peerRole)) {
            run.world.getNetwork().setLinkDelayNanos(member.host(), peer.host(), delayMillis * MILLISECOND);
        }
    }
}
