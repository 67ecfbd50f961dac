package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.YamlFiles;
import io.beacon.protocol.codec.PairRole;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The default, in which every pair has a standby. All durations are simulated time. */
class SmallStandbyTest {
    private final ScriptedCluster cluster = new ScriptedCluster(41);

    @Test
    void shouldSpreadTheStandbysOverTheSharedPartitionsAndTakeOverThere() {
        startCluster("{}");
        List<Integer> standbyIds = listStandbyIds(3);
        assertThat(listStandbyIds(9)).containsOnly(0, 1, 2);
        assertThat(standbyIds).containsOnly(1, 2);

        cluster.getProcess("partition-0").kill();
        cluster.runMillis(3_000);

        assertThat(cluster.getOwnerIds(1, 2, 3)).isEqualTo(standbyIds);
        assertThat(listStandbyIds(9)).containsOnly(1, 2);
    }

    @Test
    void shouldMoveTheStandbyOfAGrowingPairToASpare() {
        startCluster("{}");

        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(2_000);

        assertThat(listStandbyIds(1).get(0)).isIn(3, 4);
    }

    @Test
    void shouldEvictASmallStandbyForALargeOne() {
        startCluster("max_standby_count_per_partition: 1");
        int pairId = listStandbyIds(9).indexOf(-1) + 1;

        cluster.getLog(pairId).sizeBytes = 200_000_000;
        cluster.runMillis(2_000);

        assertThat(cluster.getPartition(listStandbyIds(9).get(pairId - 1)).copies)
                .containsOnlyKeys(pairId);
    }

    @Test
    void shouldKeepTwoCopiesOfALargePairThatLeavesASaturatedSource() {
        startCluster("{}");
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(3_000);

        cluster.getPartition(0).capacityPerSecond = 100_000;
        cluster.getLog(1).commandsPerSecond = 200_000;
        for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis++) {
            cluster.runMillis(1);
            assertThat(IntStream.range(0, 5)
                            .filter(id -> cluster.getPartition(id).getRole(1) != null))
                    .hasSizeGreaterThan(1);
        }

        assertThat(cluster.getPartition(0).getRole(1)).isNotEqualTo(PairRole.OWNER);
    }

    private void startCluster(String settings) {
        cluster.settings = YamlFiles.applyOverrides(
                CoordinatorSettings.createDefault(), YamlFiles.parseTree(settings, "test"), "test", "coordinator");
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.waitUntilReady();
        cluster.runMillis(4_000);
    }

    private List<Integer> listStandbyIds(int lastPairId) {
        return IntStream.rangeClosed(1, lastPairId)
                .mapToObj(pairId -> cluster.getStatus().findPair(pairId).standbyPartitionId())
                .toList();
    }
}
