package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.cluster.Role;
import io.beacon.cluster.YamlFiles;
import io.beacon.protocol.codec.PairRole;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The placement of standbys, against scripted partitions. All durations are simulated time. */
class StandbyTest {
    private static final List<Integer> SMALL_PAIR_IDS = List.of(2, 3, 4);

    @Test
    void shouldKeepAStandbyWhereThePairWouldMoveNextAndPreferItForTakeover() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(14);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();
        assertThat(standbyId).isIn(3, 4);
        assertThat(cluster.getStatus().findPair(2).standbyPartitionId()).isEqualTo(-1);

        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(standbyId);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isIn(1, 2);
    }

    @Test
    void shouldKeepAStandbyForASmallPairWithExpensiveCommands() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(14);

        cluster.getLog(1).replayWorkCount = 1_000_000;
        cluster.runMillis(1_000);

        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isNotNegative();
    }

    @Test
    void shouldKeepNoStandbyIfTheyAreDisabled() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(23);
        cluster.settings = YamlFiles.applyOverrides(
                cluster.settings,
                YamlFiles.parseTree("max_standby_count_per_partition: 0", "test"),
                "test",
                "coordinator");
        cluster.restartMembers(Role.COORDINATOR);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(5_000);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(-1);

        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(1_000);
        assertThat(cluster.getOwnerId(1)).isEqualTo(3);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(-1);
    }

    @Test
    void shouldMakeOnlySparesReserveMemoryForTheLargestPair() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(22);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.getLog(2).sizeBytes = 900_000_000;
        cluster.runMillis(1_000);

        assertThat(cluster.getPartition(3).reservedBytes).isEqualTo(900_000_000);
        assertThat(cluster.getPartition(1).reservedBytes).isZero();
    }

    @Test
    void shouldMoveAStandbyOffAnOverloadedPartition() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(15);
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 3)));
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();

        cluster.getLog(3 * standbyId + 2).commandsPerSecond = 1_200_000;
        cluster.runMillis(2_000);

        assertThat(cluster.getPartition(standbyId).getRole(1)).isNull();
        int nextStandbyId = cluster.getStatus().findPair(1).standbyPartitionId();
        assertThat(nextStandbyId).isIn(0, 1, 2);
        assertThat(cluster.getPartition(nextStandbyId).getRole(1)).isEqualTo(PairRole.STANDBY);
    }

    @Test
    void shouldPlaceNoSmallStandbyOnTheSpareOfAHotPair() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(15);
        cluster.runMillis(1_000);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.waitUntil("the move", () -> cluster.getOwnerId(1) == 3);
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.getLog(5).commandsPerSecond = 1_200_000;
        cluster.getLog(8).commandsPerSecond = 1_200_000;
        cluster.runMillis(2_000);

        cluster.getLog(2).replayWorkCount = 1_000_000;
        cluster.getLog(3).replayWorkCount = 1_000_000;
        cluster.runMillis(2_000);

        assertThat(cluster.getStatus().findPair(2).standbyPartitionId()).isEqualTo(4);
        assertThat(cluster.getStatus().findPair(3).standbyPartitionId()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"1500, 0", "0, 3500"})
    void shouldKeepASmallStandbyWhileALargeStandbyUsesItsPartitionsTime(long loadMillis, long commandNanos) {
        ScriptedCluster cluster = ScriptedCluster.startCluster(15);
        cluster.completeRequest(admin -> admin.setPolicyEnabled(false));
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 3)));
        IntStream.rangeClosed(2, ScriptedCluster.PAIR_COUNT)
                .forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 3_000);
        SMALL_PAIR_IDS.forEach(pairId -> cluster.getLog(pairId).replayWorkCount = 1_000_000);
        cluster.runMillis(2_000);
        List<Integer> initialHostIds = listSmallStandbyHostIds(cluster);
        assertThat(initialHostIds).contains(0, 1, 2);

        IntStream.range(0, 3).mapToObj(cluster::getPartition).forEach(partition -> {
            partition.standbyLoadMillis = loadMillis;
            partition.standbyCommandNanos = commandNanos;
        });
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(5_000);

        assertThat(listSmallStandbyHostIds(cluster)).isEqualTo(initialHostIds);
    }

    @Test
    void shouldMoveAStandbyOffAPartitionWithALastingDelayButNotAfterASpike() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(24);
        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, 3)));
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        ScriptedPartition host =
                cluster.getPartition(cluster.getStatus().findPair(1).standbyPartitionId());

        host.queueDelayMillis = 10;
        cluster.runMillis(300);
        host.queueDelayMillis = 0;
        cluster.runMillis(3_000);
        assertThat(host.getRole(1)).isEqualTo(PairRole.STANDBY);

        host.queueDelayMillis = 10;
        cluster.runMillis(1_500);
        assertThat(host.getRole(1)).isNull();
        int nextStandbyId = cluster.getStatus().findPair(1).standbyPartitionId();
        assertThat(nextStandbyId).isIn(0, 1, 2);
        assertThat(cluster.getPartition(nextStandbyId).getRole(1)).isEqualTo(PairRole.STANDBY);
    }

    @Test
    void shouldFinishLoadingTheSuccessorOfADrainingStandbyAlthoughThatOverloadsItsPartition() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(21);
        IntStream.rangeClosed(2, ScriptedCluster.PAIR_COUNT)
                .forEach(pairId -> cluster.getLog(pairId).commandsPerSecond = 3_000);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(2_000);
        assertThat(cluster.getPartition(0).getRole(1)).isEqualTo(PairRole.STANDBY);
        IntStream.rangeClosed(1, 4)
                .mapToObj(cluster::getPartition)
                .forEach(partition -> partition.standbyLoadMillis = 2_000);

        cluster.completeRequest(admin -> admin.setDraining(0, true));
        cluster.runMillis(5_000);

        assertThat(cluster.getStatus().isDrained(0)).isTrue();
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isPositive();
    }

    @Test
    void shouldRetainAMigrationsSourceOnlyIfThePairHasNoOtherStandby() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(21);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();

        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.runMillis(250);
        assertThat(cluster.getOwnerId(1)).isEqualTo(standbyId);
        assertThat(cluster.getPartition(0).getRole(1)).isEqualTo(PairRole.STANDBY);

        cluster.waitUntilFinished(cluster.callAdmin(admin -> admin.migratePair(1, null)));
        assertThat(cluster.getOwnerId(1)).isEqualTo(7 - standbyId);
        assertThat(cluster.getPartition(standbyId).getRole(1)).isNull();
        cluster.runMillis(5_000);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isZero();
    }

    @Test
    void shouldRetainTheStandbyThatTookAHotPairOverWhenThePairMovesOn() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(21);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.waitUntil("the first move", () -> cluster.getOwnerId(1) == 3);

        cluster.getProcess("partition-3").kill();
        cluster.waitUntil("the second move", () -> cluster.getOwnerId(1) == 4);
        assertThat(cluster.getPartition(0).getRole(1)).isEqualTo(PairRole.STANDBY);
        cluster.runMillis(5_000);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isZero();
    }

    private static List<Integer> listSmallStandbyHostIds(ScriptedCluster cluster) {
        return SMALL_PAIR_IDS.stream()
                .map(pairId -> cluster.getStatus().findPair(pairId).standbyPartitionId())
                .toList();
    }
}
