package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.protocol.codec.PairRole;
import org.junit.jupiter.api.Test;

/** The placement of standbys, against scripted partitions. All durations are simulated time. */
class StandbyTest {
    @Test
    void shouldKeepAStandbyOffTheSparesAndPreferItForTakeover() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(14);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();
        assertThat(standbyId).isIn(1, 2);
        assertThat(cluster.getStatus().findPair(2).standbyPartitionId()).isEqualTo(-1);

        cluster.getProcess("partition-0").kill();
        cluster.runMillis(1_000);

        assertThat(cluster.getOwnerId(1)).isEqualTo(standbyId);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(3 - standbyId);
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
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();

        cluster.getLog(3 * standbyId + 1).commandsPerSecond = 1_200_000;
        cluster.runMillis(2_000);

        assertThat(cluster.getPartition(standbyId).getRole(1)).isNull();
        assertThat(cluster.getPartition(3 - standbyId).getRole(1)).isEqualTo(PairRole.STANDBY);
    }

    @Test
    void shouldRetainAMigrationsSourceOnlyIfThePairHasNoOtherStandby() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(21);
        cluster.getLog(1).sizeBytes = 200_000_000;
        cluster.runMillis(1_000);
        int standbyId = cluster.getStatus().findPair(1).standbyPartitionId();

        cluster.getLog(1).commandsPerSecond = 200_000;
        cluster.waitUntil("the first move", () -> cluster.getOwnerId(1) == 3);
        assertThat(cluster.getPartition(0).getRole(1)).isNull();

        cluster.getProcess("partition-3").kill();
        cluster.waitUntil("the second move", () -> cluster.getOwnerId(1) == 4);
        assertThat(cluster.getPartition(standbyId).getRole(1)).isEqualTo(PairRole.STANDBY);
        cluster.runMillis(5_000);
        assertThat(cluster.getStatus().findPair(1).standbyPartitionId()).isEqualTo(standbyId);
    }
}
