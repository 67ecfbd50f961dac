package io.beacon.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.beacon.coordinator.admin.AdminMessages.AddPairRequest;
import io.beacon.protocol.Records;
import org.junit.jupiter.api.Test;

class PairAdditionsTest {
    @Test
    void shouldNotRespondWhileTheRegistryOwnerLacksThePair() {
        ScriptedCluster cluster = ScriptedCluster.startCluster(1);
        int ownerId = cluster.getOwnerId(Records.SESSION_REGISTRY_PAIR_ID);
        cluster.getProcess("partition-" + ownerId).pause();

        cluster.completeRequest(admin -> admin.addPair(new AddPairRequest("NEW", null, null, null, null)));

        assertThat(cluster.getOwnerId(Records.SESSION_REGISTRY_PAIR_ID)).isNotIn(ownerId, -1);
    }
}
