package io.beacon.simulation;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pair surges just as its partition loses most of its CPU time. */
class EvacuationTest {
    private static final ClusterPlan PLAN = TestPlans.createPlan("""
            partition: {slice_work_units: 16, round_work_units: 16, checkpoint_entry_count: 1048576}
            coordinator: {recovery_target_millis: 0, max_standby_count_per_partition: 64}
            """);

    @ParameterizedTest
    @CsvSource({"14, 17, 40", "20, 25, 70"})
    void shouldRespondWithinTheBoundUntilThePairHasLeft(long pauseMillis, long intervalMillis, long boundMillis) {
        List<Long> p99Millis = new ArrayList<>();
        for (long seed = 1; seed <= 12; seed++) {
            ScriptedRun run = new ScriptedRun(seed, PLAN);
            List<CommandFlow> flows = List.of(new CommandFlow(run, 0), new CommandFlow(run, 1));
            flows.forEach(flow -> flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 1, MILLISECOND));
            run.world.runFor(3 * SECOND + seed * MILLISECOND);

            long startNanos = run.world.getMonotonicNanos();
            run.cluster.getProcess(run.source).setRoundDelayNanos(100 * MICROSECOND);
            run.pausePeriodically(run.source, pauseMillis * MILLISECOND, intervalMillis * MILLISECOND);
            flows.forEach(flow -> flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 20, MILLISECOND));
            run.world.runFor(400 * MILLISECOND);

            p99Millis.add(flows.get(0).computePercentileMillis(99, startNanos, startNanos + 300 * MILLISECOND));
        }

        assertThat(p99Millis).allMatch(millis -> millis < boundMillis);
    }

    @Test
    void shouldRespondWithinTheBoundUntilAPairWithoutAStandbyHasLeft() {
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan("""
                partition: {slice_work_units: 16, round_work_units: 16, checkpoint_entry_count: 1048576}
                coordinator: {max_standby_count_per_partition: 0}
                """));
        run.cluster.catalog.getMembers(Role.PARTITION).stream()
                .map(run.cluster::getProcess)
                .forEach(process -> process.setRoundDelayNanos(100 * MICROSECOND));
        List<CommandFlow> flows = List.of(new CommandFlow(run, 0), new CommandFlow(run, 1));
        flows.forEach(flow -> flow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 8, MILLISECOND));
        run.world.runFor(3 * SECOND);

        run.pausePeriodically(run.source, 20 * MILLISECOND, 25 * MILLISECOND);
        flows.forEach(flow -> flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 12, MILLISECOND));
        long startNanos = run.world.getMonotonicNanos();
        run.world.runFor(SECOND);

        assertThat(run.cluster.findOwner(ScriptedRun.PAIR_ID)).isNotNull().isNotEqualTo(run.source);
        long p99Millis = flows.get(0).computePercentileMillis(99, startNanos, startNanos + SECOND);
        checkPromise(p99Millis < 50, "p99Millis=" + p99Millis);
    }

    @Test
    void shouldEvacuateMorePairsThanTheMoveBudgetOnceTheSlownessLasts() {
        int pairCount = 30;
        List<PairDefinition> pairs = new ArrayList<>(List.of(PairDefinition.createSessionRegistry(2)));
        for (int pairId = 1; pairId <= pairCount; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 0));
        }
        ScriptedRun run = new ScriptedRun(1, TestPlans.createPlan(PLAN.catalog().withPairs(pairs), "partition: {}"));
        List<CommandFlow> flows = List.of(new CommandFlow(run, 0), new CommandFlow(run, 1));
        for (int pairId = 1; pairId <= pairCount; pairId++) {
            Trader.Command cancel = Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1);
            flows.forEach(flow -> flow.sendPeriodically(cancel, 1, 7 * MILLISECOND));
        }
        run.world.runFor(3 * SECOND);

        run.pausePeriodically(run.source, 20 * MILLISECOND, 21 * MILLISECOND);
        run.world.runFor(SECOND);

        assertThat(flows.get(0).measureMaxLatencyMillis(500 * MILLISECOND)).isLessThan(15);
    }
}
