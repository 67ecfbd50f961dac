package io.beacon.simulation;

import static io.beacon.simulation.Choices.MICROSECOND;
import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.EntryType;
import io.beacon.protocol.codec.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys replay long logs on a partition whose own pair uses half of its matcher. Times are simulated. */
class StandbyReplayTest {
    private static final int LAST_PAIR_ID = 9;
    private static final int LOG_ENTRY_COUNT = 3_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void shouldRefuseNoOrderOfAnOwnedPairWhileStandbysReplay(long seed) {
        ScriptedRun run = new ScriptedRun(seed, createPlan());
        run.cluster.callAdmin(admin -> admin.setPolicyEnabled(false));
        writeLogs(run);
        run.cluster.getProcess(run.source).setRoundDelayNanos(400 * MICROSECOND);
        CommandFlow flow = new CommandFlow(run, 0);
        flow.sendPeriodically(CommandFlow.UNFILLED_ORDER, 20, MILLISECOND);
        run.world.runFor(200 * MILLISECOND);
        int initialPairCount = run.cluster.getHostedPairCount(run.source);

        Member standbyHost = run.cluster.getMember(Role.PARTITION, 2);
        run.injectFault(standbyHost, NodeFault.KILL, 10 * SECOND);
        long latencyMillis = flow.measureMaxLatencyMillis(3 * SECOND);

        assertThat(run.cluster.getHostedPairCount(run.source)).isGreaterThan(initialPairCount + 2);
        assertThat(flow.trader.getRefusalCount()).isZero();
        assertThat(latencyMillis).isLessThan(20);
    }

    private static void writeLogs(ScriptedRun run) {
        for (int batchIndex = 0; batchIndex < LOG_ENTRY_COUNT / 10; batchIndex++) {
            for (int pairId = 2; pairId <= LAST_PAIR_ID; pairId++) {
                for (int commandIndex = 0; commandIndex < 10; commandIndex++) {
                    run.trader.sendCommand(Trader.Command.createWithoutOrder(pairId, EntryType.CANCEL, Side.NONE, 1));
                }
            }
            run.world.runFor(10 * MILLISECOND);
        }
    }

    /** Partition 0 owns pair 1, and partition 1 the other trading pairs. */
    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs =
                new ArrayList<>(List.of(PairDefinition.createSessionRegistry(1), fixed.findPair(ScriptedRun.PAIR_ID)));
        for (int pairId = 2; pairId <= LAST_PAIR_ID; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, 1));
        }
        return TestPlans.createPlan(fixed.withPairs(pairs), """
                partition: {slice_work_units: 16, round_work_units: 16, checkpoint_entry_count: 1048576}
                coordinator: {recovery_target_millis: 0, max_standby_count_per_partition: 64}
                """);
    }
}
