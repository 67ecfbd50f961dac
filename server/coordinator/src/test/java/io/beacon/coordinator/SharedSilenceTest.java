package io.beacon.coordinator;

import static io.beacon.simulatedruntime.BrokenPromiseException.checkPromise;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A pair's owner and standby fall silent together, which a hanging pair and a network cut both cause. */
class SharedSilenceTest {
    private static final int PAIR_ID = 1;
    private static final int PARTITION_COUNT = 5;

    private final ScriptedCluster cluster = new ScriptedCluster(31);
    private final Set<Integer> silentIds = new HashSet<>();

    SharedSilenceTest() {
        cluster.settings = CoordinatorSettings.createDefault();
        ScriptedCluster.startCluster(cluster);
    }

    @Test
    void shouldStopAHangingPairWhileAnotherPartitionIsPaused() {
        cluster.runMillis(5_000);
        int otherId = IntStream.range(0, PARTITION_COUNT)
                .filter(id -> !hasCopy(id))
                .findFirst()
                .orElseThrow();
        runOnApply(id -> {
            if (silentIds.isEmpty()) {
                cluster.getProcess("partition-" + otherId).pause();
            }
            silentIds.add(id);
            cluster.getPartition(id).takeoversStall = true;
            cluster.getProcess("partition-" + id).pause();
        });

        cluster.runMillis(1_500);
        cluster.getProcess("partition-" + otherId).resume();
        cluster.runMillis(20_000);

        checkPromise(silentIds.size() < PARTITION_COUNT, "silentIds=" + silentIds);
        assertThat(cluster.getOwnerIds(0, 2, 3, 4, 5, 6, 7, 8, 9))
                .doesNotContain(-1)
                .doesNotContainAnyElementsOf(silentIds);
    }

    @Test
    void shouldNotQuarantineAHealthyPairAfterNetworkCuts() {
        cluster.callAdmin(admin -> admin.migratePair(4, 3));
        cluster.callAdmin(admin -> admin.migratePair(7, 4));
        cluster.runMillis(5_000);
        IntStream.range(0, PARTITION_COUNT).filter(this::hasCopy).forEach(silentIds::add);
        silentIds.forEach(this::isolatePartition);
        runOnApply(id -> {
            if (silentIds.size() < 3 && silentIds.add(id)) {
                cluster.getPartition(id).takeoversStall = true;
                cluster.world.schedule(100_000_000, () -> isolatePartition(id));
            }
        });

        for (int millis = 0; millis < 5_000; millis += 50) {
            cluster.runMillis(50);
            String problems = cluster.getStatus().problems().toString();
            checkPromise(!problems.contains("quarantined"), "problems=" + problems);
        }
        assertThat(silentIds).hasSize(3);
    }

    private boolean hasCopy(int partitionId) {
        return cluster.getPartition(partitionId).getRole(PAIR_ID) != null;
    }

    private void isolatePartition(int partitionId) {
        cluster.world.getNetwork().isolate("partition-" + partitionId);
    }

    private void runOnApply(IntConsumer action) {
        cluster.getLog(PAIR_ID).onApply = partition -> IntStream.range(0, PARTITION_COUNT)
                .filter(id -> cluster.getPartition(id) == partition)
                .forEach(action);
    }
}
