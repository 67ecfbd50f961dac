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
}
