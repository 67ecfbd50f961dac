package io.beacon.simulation;

import static io.beacon.simulation.Choices.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Member;
import io.beacon.cluster.Role;
import io.beacon.protocol.codec.StoreCheckpointDecoder;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pair that needs a standby, and a checkpoint every few hundred entries. */
class StandbyCheckpointTest {
    private final ScriptedRun run = new ScriptedRun(
            1,
            TestPlans.createPlan(
                    "{coordinator: {checkpoint_load_bytes_per_second: 1000}, partition: {checkpoint_entry_count: 400}}"));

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
}
