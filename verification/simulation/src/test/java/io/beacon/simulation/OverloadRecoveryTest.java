package io.beacon.simulation;

import static io.beacon.simulation.Choices.MILLISECOND;
import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.Member;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.admin.ClusterStatus.PairStatus;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.TakeOverPairDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many pairs, of which few trade, on partitions that need CPU time for each pair and frame. All times are simulated. */
class OverloadRecoveryTest {
    private static final int PAIR_COUNT = 300;
    private static final int ACTIVE_PAIR_COUNT = 9;
    private static final long PAIR_NANOS = 10_000;
    private static final long FRAME_NANOS = 5_000;
    private static final int MAX_OVERLOAD_MOVE_COUNT = 20;

    private ScriptedRun run;
    private CommandFlow flow;

    @ParameterizedTest
    @ValueSource(ints = {20, 100, 150, 300})
    void shouldTakeNoPairFromABusyPartitionAndRecoverWhenItsOverloadEnds(int slowdownFactor) {
        startTrading(ACTIVE_PAIR_COUNT);

        verifyRecoveryFromOverload(List.of(run.source), slowdownFactor);

        assertThat(listTakenOverPairIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 100, 300})
    void shouldTakeNoPairOverAndRecoverWhenTheOverloadOfAllPartitionsEnds(int slowdownFactor) {
        startTrading(ACTIVE_PAIR_COUNT);

        verifyRecoveryFromOverload(run.cluster.catalog.getMembers(Role.PARTITION), slowdownFactor);

        assertThat(listTakenOverPairIds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void shouldTakeNoPairFromAPartitionThatIsBusyWithItsStart(long seed) {
        Simulation simulation = new Simulation(seed, choices -> createPlan());
        SimulatedCluster cluster = simulation.cluster;
        simulation.injector.superviseMembers();
        setCpuCost(cluster, cluster.getMember(Role.PARTITION, 0), 300);

        simulation.world.runFor(20 * SECOND);

        assertThat(cluster.callAdmin(AdminService::getStatus).pairs())
                .allMatch(pair -> pair.ownerPartitionId() >= 0 && Epochs.getTerm(pair.epoch()) == 1);
    }

    @Test
    void shouldTakeOnlyPairsWithWaitingCommandsFromAPausedPartition() {
        startTrading(ACTIVE_PAIR_COUNT);

        run.injectFault(run.source, NodeFault.PAUSE, 250 * MILLISECOND);
        run.world.runFor(SECOND);

        assertThat(listTakenOverPairIds()).containsExactly(1, 4, 7);
    }

    @Test
    void shouldTakeEachPairFromAThrottledPartitionOnceAndTheBusiestFirst() {
        startTrading(PAIR_COUNT);
        int busiestPairId = PAIR_COUNT - 2;
        sendPeriodically(List.of(busiestPairId));
        run.world.runFor(2 * SECOND);

        List<Integer> orderedPairIds = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == TakeOverPairDecoder.TEMPLATE_ID) {
                orderedPairIds.add(Messages.wrapMessage(new TakeOverPairDecoder(), buffer, offset)
                        .pairId());
            }
        });

        run.cluster.getProcess(run.source).setRoundDelayNanos(15 * MILLISECOND);
        for (int pairId = 1; pairId <= PAIR_COUNT; pairId += 3) {
            run.simulation.workload.sendBurst(List.of(pairId), 1);
        }
        run.world.runFor(3 * SECOND);

        assertThat(orderedPairIds)
                .startsWith(busiestPairId)
                .doesNotHaveDuplicates()
                .allMatch(pairId -> pairId % 3 == 1);
        assertThat(run.cluster.callAdmin(AdminService::getStatus).pairs())
                .noneMatch(pair -> pair.ownerPartitionId() == run.source.index());
    }

    private void verifyRecoveryFromOverload(List<Member> partitions, int slowdownFactor) {
        long normalLatencyMillis = flow.measureMaxLatencyMillis(SECOND);

        partitions.forEach(partition -> setCpuCost(run.cluster, partition, slowdownFactor));
        assertThat(flow.measureMaxLatencyMillis(8 * SECOND)).isGreaterThan(5 * normalLatencyMillis);
        partitions.forEach(partition -> setCpuCost(run.cluster, partition, 1));
        run.world.runFor(3 * SECOND);

        assertThat(flow.measureMaxLatencyMillis(SECOND)).isLessThanOrEqualTo(2 * normalLatencyMillis);
        assertThat(run.simulation.findClusterProblem()).isNull();
        assertThat(run.cluster.callAdmin(AdminService::getMigrations))
                .hasSizeLessThanOrEqualTo(MAX_OVERLOAD_MOVE_COUNT);
    }

    private void startTrading(int activePairCount) {
        run = new ScriptedRun(1, createPlan());
        run.cluster.catalog.getMembers(Role.PARTITION).forEach(partition -> setCpuCost(run.cluster, partition, 1));
        for (int gatewayIndex = 0; gatewayIndex < 2; gatewayIndex++) {
            flow = new CommandFlow(run, gatewayIndex);
            flow.sendPeriodically(CommandFlow.UNKNOWN_ORDER_CANCEL, 1, 20 * MILLISECOND);
        }
        sendPeriodically(IntStream.rangeClosed(1, activePairCount).boxed().toList());
        run.world.runFor(3 * SECOND);
    }

    private void sendPeriodically(List<Integer> pairIds) {
        run.simulation.workload.sendBurst(pairIds, 1);
        run.world.schedule(2 * MILLISECOND, () -> sendPeriodically(pairIds));
    }

    private List<Integer> listTakenOverPairIds() {
        return run.cluster.callAdmin(AdminService::getStatus).pairs().stream()
                .filter(pair -> Epochs.getTerm(pair.epoch()) > 1)
                .map(PairStatus::pairId)
                .toList();
    }

    private static void setCpuCost(SimulatedCluster cluster, Member partition, int slowdownFactor) {
        cluster.getProcess(partition)
                .setCpuCost(frameCount -> slowdownFactor
                        * (cluster.getHostedPairCount(partition) * PAIR_NANOS + frameCount * FRAME_NANOS));
    }

    /** Partition 0 owns the pairs 1, 4, 7 and so on. */
    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
        }
        return TestPlans.createPlan(fixed.withPairs(pairs), "coordinator: {recovery_target_millis: 0}");
    }
}
