package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.coordinator.CoordinatorSettings;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pair that needs a standby, and a checkpoint every few hundred entries. */
class StandbyCheckpointTest {
    private static final long CHECKPOINT_LOAD_BYTES_PER_SECOND = 1000;

    private final ScriptedRun run = new ScriptedRun(1, createPlan());

    @BeforeEach
    void startLoad() {
        run.simulation.workload.startSending(500);
        run.world.runFor(3 * SECOND);
    }

    @Test
    void shouldStoreCheckpointsOnlyFromTheStandby() {
        AtomicInteger ownerStoreCount = countStores(run.source);
        AtomicInteger firstStoreCount = countStores(run.target);
        AtomicInteger secondStoreCount = countStores(run.cluster.getMember(Role.PARTITION, 2));

        run.world.runFor(5 * SECOND);

        assertThat(ownerStoreCount).hasValue(0);
        assertThat(firstStoreCount.get() + secondStoreCount.get()).isPositive();
        run.verifyRecovery();
    }

    @Test
    void shouldStoreCheckpointsFromTheOwnerWhileNoCoordinatorDelegatesThem() {
        AtomicInteger ownerStoreCount = countStores(run.source);
        for (Member coordinator : run.cluster.catalog.getMembers(Role.COORDINATOR)) {
            run.injectFault(coordinator, NodeFault.PAUSE, 100 * SECOND);
        }

        run.world.runFor(5 * SECOND);

        assertThat(ownerStoreCount).hasPositiveValue();
        run.verifyRecovery();
    }

    private AtomicInteger countStores(Member partition) {
        return run.countSends(partition, StoreCheckpointDecoder.TEMPLATE_ID);
    }

    private static ClusterPlan createPlan() {
        ClusterPlan plan = ClusterPlan.createFixed();
        CoordinatorSettings defaults = plan.coordinator();
        return new ClusterPlan(
                plan.catalog(),
                plan.partition(),
                plan.journal(),
                plan.journalClient(),
                plan.checkpoint(),
                plan.gateway(),
                plan.feed(),
                new CoordinatorSettings(
                        defaults.heartbeatTimeoutMillis(),
                        defaults.maxHeartbeatTimeoutMillis(),
                        defaults.reconnectGraceMillis(),
                        defaults.placementTimeoutMillis(),
                        defaults.handoffTimeoutMillis(),
                        defaults.takeoverTimeoutMillis(),
                        defaults.commitStallTimeoutMillis(),
                        defaults.recoveryTargetMillis(),
                        CHECKPOINT_LOAD_BYTES_PER_SECOND,
                        defaults.replayEntriesPerSecond(),
                        defaults.maxStandbyCountPerPartition(),
                        defaults.migrationHistoryCount(),
                        defaults.zookeeperConnectString(),
                        defaults.zookeeperRootPath(),
                        defaults.zookeeperSessionTimeoutMillis(),
                        defaults.policy()));
    }
}
