package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Catalog;
import io.beacon.cluster.PairDefinition;
import io.beacon.cluster.Role;
import io.beacon.coordinator.api.AdminService;
import io.beacon.protocol.Epochs;
import io.beacon.protocol.Messages;
import io.beacon.protocol.codec.PartitionLoadDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Three partitions with 200 pairs each. All times are simulated. */
class ManyPairsFailoverTest {
    private static final int PAIR_COUNT = 600;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());

    @Test
    void shouldReportOnlyThePairsThatHaveChanged() {
        run.world.runFor(3 * SECOND);
        List<Integer> reportedPairIds = new ArrayList<>();
        run.world.getNetwork().addSendObserver((sender, receiver, buffer, offset, length) -> {
            if (Messages.getTemplateId(buffer, offset) == PartitionLoadDecoder.TEMPLATE_ID) {
                Messages.wrapMessage(new PartitionLoadDecoder(), buffer, offset)
                        .pairs()
                        .forEach(row -> reportedPairIds.add(row.pairId()));
            }
        });

        run.sendOrders(1);
        run.world.runFor(SECOND);

        assertThat(reportedPairIds).containsOnly(ScriptedRun.PAIR_ID);
    }

    @Test
    void shouldShowEveryOwnerToRestartedCoordinators() {
        run.cluster
                .catalog
                .getMembers(Role.COORDINATOR)
                .forEach(member -> run.injectFault(member, NodeFault.KILL, SECOND));
        run.world.runFor(2 * SECOND);

        run.simulation.waitUntilReady();

        assertThat(countTakeovers()).isZero();
    }

    private int countTakeovers() {
        return run.cluster.callAdmin(AdminService::getStatus).pairs().stream()
                .mapToInt(pair -> Epochs.getTerm(pair.epoch()) - 1)
                .sum();
    }

    private static ClusterPlan createPlan() {
        Catalog fixed = ClusterPlan.createFixed().catalog();
        List<PairDefinition> pairs = new ArrayList<>(fixed.pairs());
        for (int pairId = 2; pairId <= PAIR_COUNT; pairId++) {
            pairs.add(PairDefinition.createDefault(pairId, "PAIR-" + pairId, 0, (pairId - 1) % 3));
        }
        return TestPlans.createPlan(fixed.withPairs(pairs), "coordinator: {recovery_target_millis: 0}");
    }
}
