package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static io.beacon.simulation.ScriptedRun.PAIR_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every quorum of a journal group has the same sync latency, so no partition commits faster than another. */
class SlowJournalDisksTest {
    private static final int SECOND_PAIR_ID = 2;
    private static final long DETECTION_MILLIS = 200;

    @Test
    void shouldOrderNoTakeoverWhileTwoSyncsAreShorterThanTheCommitStallTimeout() {
        assertThat(countTakeoverOrders(150)).isZero();
    }

    @Test
    void shouldOrderNoTakeoverWhileAllReplicasSyncSlowly() {
        assertThat(countTakeoverOrders(330)).isZero();
    }

    @Test
    void shouldCompleteADrainWhileTwoSyncsAreShorterThanTheHandoffTimeout() {
        assertThat(listAbortReasonsOfDrain(150)).containsExactly("NONE");
    }

    @Test
    void shouldNotSealAPairWhileTwoSyncsExceedTheHandoffTimeout() {
        assertThat(listAbortReasonsOfDrain(250)).isNotEmpty().doesNotContain("HANDOFF_UNCONFIRMED");
    }

    /** With syncMillis=950, the fence and the commit together exceed takeover_timeout_millis. */
    @ParameterizedTest
    @ValueSource(ints = {300, 950})
    void shouldReplaceAKilledOwnerWithinFourSyncs(int syncMillis) {
        ScriptedRun run = startTrading();
        setSyncLatency(run, syncMillis);
        run.world.runFor(5 * SECOND);

        assertThat(measureTakeoverMillis(run)).isLessThan(4L * syncMillis + DETECTION_MILLIS);
    }

    @Test
    void shouldReplaceAKilledOwnerWithinFourSyncsIfTheQuorumNeedsTheOnlySlowReplica() {
        int syncMillis = 700;
        ScriptedRun run = startTrading();
        run.cluster
                .getDisk(run.journals.get(1))
                .setSyncLatencyNanos(syncMillis * MILLISECOND, syncMillis * MILLISECOND);
        run.world.runFor(5 * SECOND);
        run.injectFault(run.journals.get(0), NodeFault.KILL, 60 * SECOND);

        assertThat(measureTakeoverMillis(run)).isLessThan(4L * syncMillis + DETECTION_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 700, 800})
    void shouldKeepAHealthyOwnerWhileIdlePairsAreTakenOver(int syncMillis) {
        List<PairDefinition> pairs = new ArrayList<>(List.of(
                PairDefinition.createSessionRegistry(2), PairDefinition.createDefault(PAIR_ID, "PAIR-1", 0, 0)));
        for (int pairId = 2; pairId <= 12; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 1));
        }
        ScriptedRun run = new ScriptedRun(
                1, TestPlans.createPlan(ClusterPlan.createFixed().catalog().withPairs(pairs), "{}"));
        new CommandFlow(run, 0).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);
        run.world.runFor(3 * SECOND);
        setSyncLatency(run, syncMillis);
        run.world.runFor(3 * SECOND);

        run.injectFault(run.target, NodeFault.KILL, 60 * SECOND);

        assertThat(run.world.runUntil(
                        () -> !run.simulation.monitor.getOwnerHost(PAIR_ID).equals(run.source.host()), 10 * SECOND))
                .isFalse();
        assertThat(run.cluster.findOwner(SECOND_PAIR_ID)).isNotNull().isNotEqualTo(run.target);
    }

    /** Kills the owner, and returns the time until its successor publishes an outcome. */
    private static long measureTakeoverMillis(ScriptedRun run) {
        assertThat(run.simulation.monitor.getOwnerHost(PAIR_ID)).isEqualTo(run.source.host());
        long startNanos = run.world.getMonotonicNanos();
        run.injectFault(run.source, NodeFault.KILL, 60 * SECOND);
        assertThat(run.world.runUntil(
                        () -> !run.simulation.monitor.getOwnerHost(PAIR_ID).equals(run.source.host()), 30 * SECOND))
                .isTrue();
        return (run.world.getMonotonicNanos() - startNanos) / MILLISECOND;
    }

    private static int countTakeoverOrders(int syncMillis) {
        ScriptedRun run = startTrading();
        List<AtomicInteger> orderCounts = run.cluster.catalog.getMembers(Role.COORDINATOR).stream()
                .map(coordinator -> run.countSends(coordinator, TakeOverPairDecoder.TEMPLATE_ID))
                .toList();
        setSyncLatency(run, syncMillis);
        run.world.runFor(20 * SECOND);
        return orderCounts.stream().mapToInt(AtomicInteger::get).sum();
    }

    private static List<String> listAbortReasonsOfDrain(int syncMillis) {
        ScriptedRun run = startTrading();
        setSyncLatency(run, syncMillis);
        run.world.runFor(4 * SECOND);
        var unused = run.cluster.callAdmin(admin -> admin.setDraining(run.source.index(), true));
        run.world.runFor(20 * SECOND);
        return run.cluster.callAdmin(AdminService::getMigrations).stream()
                .map(migration -> migration.progress().abortReason())
                .toList();
    }

    private static ScriptedRun startTrading() {
        List<PairDefinition> pairs = List.of(
                PairDefinition.createSessionRegistry(2),
                PairDefinition.createDefault(PAIR_ID, "PAIR-1", 0, 0),
                PairDefinition.createDefault(SECOND_PAIR_ID, "PAIR-2", 0, 1));
        ScriptedRun run = new ScriptedRun(
                1, TestPlans.createPlan(ClusterPlan.createFixed().catalog().withPairs(pairs), "{}"));
        assertThat(run.cluster.findOwner(SECOND_PAIR_ID)).isEqualTo(run.target);
        new CommandFlow(run, 0).sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, 20 * MILLISECOND);
        new CommandFlow(run, 1)
                .sendPeriodically(
                        Trader.Command.createWithoutOrder(SECOND_PAIR_ID, EntryType.CANCEL, Side.NONE, 1),
                        1,
                        20 * MILLISECOND);
        run.world.runFor(3 * SECOND);
        return run;
    }

    private static void setSyncLatency(ScriptedRun run, int syncMillis) {
        for (Member journal : run.journals) {
            run.cluster.getDisk(journal).setSyncLatencyNanos(syncMillis * MILLISECOND, (syncMillis + 2) * MILLISECOND);
        }
    }
}
