package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstPlacementTest {
    @Test
    void shouldReassignASlowFirstTakeoverOnlyAfterThePlacementTimeout() {
        ScriptedCluster cluster = new ScriptedCluster(51);
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.getPartition(1).takeoversStall = true;

        cluster.runMillis(10_000);
        assertThat(cluster.getOwnerIds(1, 4, 7)).containsExactly(0, -1, 2);

        cluster.runMillis(22_000);
        assertThat(cluster.getOwnerId(4)).isIn(0, 2);
    }

    @Test
    void shouldWaitForTheHomePartitionWhileOthersAreStillStarting() {
        ScriptedCluster cluster = new ScriptedCluster(52);
        cluster.fileCatalog.members().forEach(cluster::startMember);
        cluster.getPartition(1).notReadyReason = "starting";
        cluster.getPartition(2).notReadyReason = "starting";

        cluster.runMillis(25_000);
        cluster.getPartition(2).notReadyReason = null;
        cluster.runMillis(15_000);
        cluster.getPartition(1).notReadyReason = null;
        cluster.waitUntilReady();

        assertThat(cluster.getOwnerIds(1, 4, 7)).containsExactly(0, 1, 2);
    }
}
